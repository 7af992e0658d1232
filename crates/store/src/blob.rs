//! The names of blobs and their chunks, and the form in which a chunk is kept and sent.

use crate::Sections;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::fmt;
use std::str::FromStr;

pub const CHUNK_BYTES: usize = 2 << 20;

/// Starts every chunk. The digit is the version of the format.
const MAGIC: &[u8; 8] = b"ebbchnk3";

/// A BLAKE3 hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hash(pub [u8; 32]);

impl Hash {
    pub fn of(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

impl fmt::Display for Hash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&blake3::Hash::from(self.0).to_hex())
    }
}

impl FromStr for Hash {
    type Err = blake3::HexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Ok(Self(blake3::Hash::from_hex(text)?.into()))
    }
}

/// Hexadecimal in JSON. Elsewhere that would double what most of the ledger is made of.
impl Serialize for Hash {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            self.0.serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Hash {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if !deserializer.is_human_readable() {
            return Deserialize::deserialize(deserializer).map(Self);
        }
        String::deserialize(deserializer)?.parse().map_err(de::Error::custom)
    }
}

/// Blobs that are kept or deleted together. Whoever hands out groups never revives one that it has
/// declared dead, so deleting a group cannot race with a writer of the same bytes: that writer has
/// another group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Group {
    pub lease: u64,
    pub serial: u64,
}

/// The serials of logs.
const LOGS: std::ops::Range<u64> = 1 << 63..u64::MAX;

impl Group {
    /// Whether the second copy of a blob with a [`Home`] is on the next neighbour but one. Two nodes
    /// that have both copies of a blob in such a group have both of none in the other groups.
    pub fn skips_a_neighbour(self) -> bool {
        self.may_be_a_checkpoint() && self.serial.is_multiple_of(4)
    }

    pub(crate) fn may_be_a_checkpoint(self) -> bool {
        (1..LOGS.start).contains(&self.serial)
    }

    /// A group that is [appended](crate::Store::append) to, with the number of its first piece.
    pub fn log(lease: u64, first_piece: u64) -> Self {
        Self { lease, serial: LOGS.start + first_piece }
    }

    pub fn is_log(self) -> bool {
        LOGS.contains(&self.serial)
    }

    pub(crate) fn first_piece(self) -> u64 {
        self.serial - LOGS.start
    }

    pub fn folder(self) -> String {
        match self.is_log() {
            true => format!("log.{:x}.{:x}", self.lease, self.first_piece()),
            false => format!("{:x}-{:x}", self.lease, self.serial),
        }
    }

    pub(crate) fn from_folder(name: &str) -> Option<Self> {
        let number = |text| u64::from_str_radix(text, 16).ok();
        if let Some(name) = name.strip_prefix("log.") {
            let (lease, first) = name.split_once('.')?;
            let serial = LOGS.start.checked_add(number(first)?)?;
            return Some(Self { lease: number(lease)?, serial }).filter(|group| group.is_log());
        }
        let (lease, serial) = name.split_once('-')?;
        Some(Self { lease: number(lease)?, serial: number(serial)? })
    }
}

/// A label holds one with no version, so its layout can never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    pub group: Group,
    pub hash: Hash,
    pub len: u64,
    /// With `None`, its chunks are scattered over all the nodes.
    pub home: Option<Home>,
}

/// A point on the ring of nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Home(u64);

impl Home {
    /// A hash, because machines with like names tend to share a rack.
    pub(crate) fn of(node: &str) -> Self {
        let hash = Hash::of(node.as_bytes());
        Self(u64::from_be_bytes(std::array::from_fn(|i| hash.0[i])))
    }
}

impl Blob {
    /// Where the blob's label of this name is kept.
    pub fn label(self, name: Hash) -> ChunkId {
        ChunkId::label(self.group, name)
    }

    /// The bytes of a label that names it.
    pub(crate) fn as_label(self) -> Bytes {
        postcard::to_stdvec(&self).expect("a blob's name can be encoded").into()
    }

    pub fn chunk(self, index: u64) -> ChunkId {
        ChunkId { group: self.group, name: self.hash, index, home: self.home }
    }

    pub fn chunk_len(self, index: u64) -> usize {
        CHUNK_BYTES.min((self.len as usize).saturating_sub(index as usize * CHUNK_BYTES))
    }

    /// An empty blob has one chunk too.
    pub fn chunks(self) -> impl Iterator<Item = ChunkId> {
        let count = self.len.div_ceil(CHUNK_BYTES as u64).max(1);
        (0..count).map(move |index| self.chunk(index))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChunkId {
    pub group: Group,
    /// The hash of the chunk's blob, or the name of a label.
    pub name: Hash,
    pub index: u64,
    pub home: Option<Home>,
}

impl ChunkId {
    pub(crate) fn label(group: Group, name: Hash) -> Self {
        Self { group, name, index: 0, home: None }
    }

    pub(crate) fn path(self) -> String {
        let home = self.home.map_or(String::new(), |home| format!("-{:x}", home.0));
        format!("{}/{}-{}{home}", self.group.folder(), self.name, self.index)
    }

    pub(crate) fn from_file(group: Group, file: &str) -> Option<Self> {
        let mut parts = file.splitn(3, '-');
        let (name, index) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let home = parts.next().map(|home| u64::from_str_radix(home, 16)).transpose().ok()?;
        Some(Self { group, name, index, home: home.map(Home) })
    }

    /// The checksum covers the name too, so a whole chunk in the wrong place counts as damaged. It
    /// is made from the payload's hash, so that a blob of one chunk is hashed only once.
    fn checksum(self, hash: Hash) -> [u8; 32] {
        let key = blake3::hash(self.path().as_bytes());
        blake3::keyed_hash(key.as_bytes(), &hash.0).into()
    }

    pub(crate) fn seal(self, payload: Bytes, hash: Hash) -> Sealed {
        Sealed { checksum: self.checksum(hash), payload }
    }

    /// Some sections of a sound chunk, end to end. They are sealed under a name of their own, so
    /// that they can never pass for the chunk.
    pub(crate) fn excerpt(self, Sealed { payload, .. }: &Sealed, some: Sections) -> (Self, Sealed) {
        let bytes = Vec::from_iter(some.runs(payload.len()).map(|run| &payload[run])).concat();
        let name = Hash::of(&[&self.name.0[..], &some.0.to_le_bytes()].concat());
        let (id, hash) = (Self { name, ..self }, Hash::of(&bytes));
        (id, id.seal(bytes.into(), hash))
    }

    /// Gives the payload's hash, unless the chunk is damaged.
    pub(crate) fn verify(self, sealed: &Sealed) -> Option<Hash> {
        let hash = Hash::of(&sealed.payload);
        (sealed.checksum == self.checksum(hash)).then_some(hash)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sealed {
    checksum: [u8; 32],
    pub(crate) payload: Bytes,
}

impl Sealed {
    /// The parts of its file.
    pub(crate) fn stored(&self) -> [&[u8]; 3] {
        [MAGIC, &self.checksum, &self.payload]
    }

    pub(crate) fn from_stored(file: Bytes) -> Option<Self> {
        let (&checksum, payload) = file.strip_prefix(MAGIC)?.split_first_chunk()?;
        Some(Self { checksum, payload: file.slice_ref(payload) })
    }
}

#[test]
fn labels_keep_their_layout() {
    let (group, hash) = (Group { lease: 1, serial: 2 }, Hash([7; 32]));
    let label = postcard::to_stdvec(&Blob { group, hash, len: 3, home: Some(Home(4)) }).unwrap();
    assert_eq!(label, [&[1, 2][..], &[7; 32], &[3, 1, 4]].concat());
}
