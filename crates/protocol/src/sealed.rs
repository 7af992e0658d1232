//! Ebbtide's own files: a line that names the kind and version, a checksum, and the value.

use ebbtide_persist::audit::Audit;
use ebbtide_persist::{NewFields, Schema, damaged, schema, unknown};
use ebbtide_store::Hash;
use serde::{Serialize, de::DeserializeOwned};
use std::borrow::Cow;
use std::io::{self, Read, Write};

/// A program is uploaded as it is saved.
pub static PROGRAM: Format = Format {
    kind: "program",
    schema: schema!("formats/program.jsonl", "Reference.delicate_lines", "Reference.fallbacks"),
    deflated_from: Some(11),
};

const DEFLATE_LEVEL: u8 = 1;

/// A kind of file. The newest version is written, and all are read.
pub struct Format {
    pub kind: &'static str,
    pub schema: Schema,
    /// The first version whose value is deflated.
    pub deflated_from: Option<u32>,
}

impl Format {
    pub fn write(&self, value: &impl Serialize, mut to: impl Write) -> io::Result<()> {
        to.write_all(&self.encode(value))?;
        to.flush()
    }

    pub fn encode(&self, value: &impl Serialize) -> Vec<u8> {
        let body =
            |start| postcard::to_extend(value, start).expect("every type here can be encoded");
        self.seal(self.schema.version(), body)
    }

    /// The last release's version, if that is not this one's.
    pub fn older_version(&self) -> Option<u32> {
        self.schema.last_release().filter(|&version| version < self.schema.version())
    }

    /// A file of this build as the last release has it, unless that would lose something.
    pub fn for_last_release(&self, file: &[u8]) -> io::Result<Vec<u8>> {
        let (older, (_, body)) = (self.older_version(), self.open(file)?);
        let Some(version) = older else { return Ok(file.into()) };
        let body = self.schema.write_older(version, self.kind, &body, NewFields::Refused)?;
        Ok(self.seal(version, |start| [start, body].concat()))
    }

    fn seal(&self, version: u32, add_body: impl FnOnce(Vec<u8>) -> Vec<u8>) -> Vec<u8> {
        let header = format!("ebbtide {} {version}\n", self.kind);
        let mut bytes = add_body([header.as_bytes(), &[0; size_of::<Hash>()]].concat());
        if self.is_deflated(version) {
            // Unlike zlib's, these bytes do not depend on the processor, so nor does a job's id.
            let plain = bytes.split_off(header.len() + size_of::<Hash>());
            bytes.extend(miniz_oxide::deflate::compress_to_vec(&plain, DEFLATE_LEVEL));
        }
        let (checksum, body) = bytes[header.len()..].split_at_mut(size_of::<Hash>());
        checksum.copy_from_slice(&Hash::of(body).0);
        bytes
    }

    pub fn read<T: DeserializeOwned>(&self, mut from: impl Read) -> io::Result<T> {
        let mut bytes = Vec::new();
        from.read_to_end(&mut bytes)?;
        self.decode(&bytes)
    }

    pub fn decode<T: DeserializeOwned>(&self, bytes: &[u8]) -> io::Result<T> {
        let (version, body) = self.open(bytes)?;
        self.schema.decode(version, self.kind, &body)
    }

    fn open<'a>(&self, bytes: &'a [u8]) -> io::Result<(u32, Cow<'a, [u8]>)> {
        let kind = self.kind;
        let other = || damaged(format!("it is not a {kind} saved by Ebbtide"));
        let (version, sealed) = self.split(bytes).ok_or_else(other)?;
        let body =
            verified(sealed).map_err(|why| damaged(format!("the {kind} is damaged: {why}")))?;
        if !self.is_deflated(version) {
            return Ok((version, body.into()));
        }
        let most = crate::limits::BLOB_BYTES as usize;
        let plain = miniz_oxide::inflate::decompress_to_vec_with_limit(body, most);
        let plain = plain.map_err(|why| unknown(format!("the {kind} is malformed: {why}")))?;
        Ok((version, plain.into()))
    }

    /// Nothing is known of a later version than this build's.
    fn is_deflated(&self, version: u32) -> bool {
        self.deflated_from.is_some_and(|first| (first..=self.schema.version()).contains(&version))
    }

    /// For the test that holds `T` to the schema.
    pub fn audit<T: DeserializeOwned>(&self) -> Audit<'_> {
        Audit::new(&self.schema).root::<T>(self.kind)
    }

    fn split<'a>(&self, bytes: &'a [u8]) -> Option<(u32, &'a [u8])> {
        let rest = bytes.strip_prefix(format!("ebbtide {} ", self.kind).as_bytes())?;
        let end = rest.iter().position(|&byte| byte == b'\n')?;
        Some((str::from_utf8(&rest[..end]).ok()?.parse().ok()?, &rest[end + 1..]))
    }
}

pub fn checksummed(bytes: &[u8]) -> Vec<u8> {
    [&Hash::of(bytes).0[..], bytes].concat()
}

/// What follows the checksum.
pub fn verified(checksummed: &[u8]) -> io::Result<&[u8]> {
    match checksummed.split_first_chunk() {
        Some((&hash, bytes)) if Hash::of(bytes) == Hash(hash) => Ok(bytes),
        _ => Err(damaged("its checksum is wrong")),
    }
}

#[test]
fn programs_agree_with_their_schema() {
    PROGRAM.audit::<ebbtide_ir::ClassedProgram>().assert_passes(env!("CARGO_MANIFEST_DIR"));
}
