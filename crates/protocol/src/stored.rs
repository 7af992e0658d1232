//! What a cluster keeps on its disks. It all has one version, apart from the wire's, and every
//! release reads the versions before its own.

use crate::sealed::{checksummed, verified};
use crate::{Error, Result, Saved};
use bytes::Bytes;
use ebbtide_persist::{Schema, Verdict, schema, unknown};
use ebbtide_store::{Disk, Hash};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;

pub static SCHEMA: Schema = schema!(
    "formats/cluster.jsonl",
    "Void.until",
    "Head.moves",
    "History.fork",
    "History.descent",
    "Job.outgrown",
    "Claim.keep_s",
    "Receipt.machines",
    "Receipt.resumed_from",
    "Outgrowth.is_reverse",
    "Outgrowth.bytes",
    "Outgrowth.failure"
);

/// Holds the newest version that has had the disk.
const FORMAT_FILE: &str = "format";

/// A value that is stored whole. `Owner` is the `Roots` of the crate that stores it, which lets that
/// crate store maps and other libraries' types.
pub trait Stored<Owner>: Serialize + DeserializeOwned {
    const NAME: &str;
}

/// Lists what a crate stores. Nothing can be stored that its `Roots::audit` does not see.
#[macro_export]
macro_rules! stored_roots {
    ($($name:literal: $type:ty,)*) => {
        /// The values that this crate stores whole.
        pub struct Roots;

        $(impl $crate::stored::Stored<Roots> for $type {
            const NAME: &str = $name;
        })*

        impl Roots {
            /// For the test that holds them to the schema. Inlined, so that only that compiles it.
            #[inline]
            pub fn audit(audit: ebbtide_persist::audit::Audit) -> ebbtide_persist::audit::Audit {
                audit$(.root::<$type>($name))*
            }
        }
    };
}

stored_roots! {
    "result": Saved,
    "enrolment": Hash,
}

pub fn encode<T: Stored<O>, O>(value: &T) -> Bytes {
    let mut bytes = Vec::new();
    write(value, &mut bytes);
    bytes.into()
}

/// The same, to a writer that cannot fail.
pub fn write<T: Stored<O>, O>(value: &T, to: impl io::Write) {
    postcard::to_io(&(SCHEMA.version(), value), to).expect("every type here can be encoded");
}

/// Of bytes whose checksum was right.
pub fn decode<T: Stored<O>, O>(bytes: &[u8]) -> Result<T> {
    parse(bytes).map_err(Error::rejected)
}

fn parse<T: Stored<O>, O>(bytes: &[u8]) -> io::Result<T> {
    let (version, value) = postcard::take_from_bytes(bytes).map_err(unknown)?;
    SCHEMA.decode(version, T::NAME, value)
}

/// Encodes a value behind its checksum, for a place outside the store.
pub fn seal<O>(value: &impl Stored<O>) -> Vec<u8> {
    checksummed(&encode(value))
}

pub fn unseal<T: Stored<O>, O>(sealed: &[u8]) -> io::Result<T> {
    parse(verified(sealed)?)
}

/// Gives `None` if there is no such file.
pub fn read<T: Stored<O>, O>(disk: &dyn Disk, file: &str) -> io::Result<Option<T>> {
    ebbtide_persist::read(|| disk.read(file))?.map(|sealed| unseal(&sealed)).transpose()
}

/// For a file that can be made again.
pub fn unless_damaged<T>(read: io::Result<Option<T>>) -> io::Result<Option<T>> {
    read.or_else(
        |error| if Verdict::of(&error) == Verdict::Damaged { Ok(None) } else { Err(error) },
    )
}

/// Refuses a disk that a newer release has had, and marks it so that older ones refuse it. This
/// comes before all else, since what a node cannot make sense of it might take for damage.
pub fn claim(disk: &dyn Disk) -> io::Result<()> {
    let ours = SCHEMA.version();
    let file = unless_damaged(ebbtide_persist::read(|| disk.read(FORMAT_FILE)))?;
    let bytes = file.as_ref().and_then(|sealed| verified(sealed).ok());
    match bytes.map(postcard::from_bytes::<u32>).transpose().map_err(unknown)? {
        Some(theirs) if theirs == ours => Ok(()),
        Some(theirs) if theirs > ours => Err(unknown(format!(
            "the data is in format {theirs}, of a newer version of Ebbtide; \
             this one reads formats up to {ours}"
        ))),
        _ => {
            let version = postcard::to_stdvec(&ours).expect("memory can be written");
            disk.write(FORMAT_FILE, &[&checksummed(&version)])
        }
    }
}

/// A hash that names something stored, and so must be the same in every release. Tests pin its uses.
pub fn name_of(value: &impl Serialize) -> Hash {
    Hash::of(&naming(value))
}

/// The bytes that [`name_of`] hashes.
pub fn naming(value: &impl Serialize) -> Vec<u8> {
    /// The first release's names began with this.
    const PREFIX: u8 = 21;
    postcard::to_extend(value, vec![PREFIX]).expect("every type here can be encoded")
}
