//! What a cluster keeps on its disks. It all has one version, which its messages share, and every
//! release reads the versions before its own.

use crate::sealed::{checksummed, verified};
use crate::{Error, Result, Saved};
use bytes::Bytes;
use ebbtide_persist::{NewFields, Schema, Verdict, schema, unknown};
use ebbtide_store::{Disk, Hash};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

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

/// Holds the newest version in which the disk has been written.
const FORMAT_FILE: &str = "format";

/// That of the cluster whose node this process is, or 0. It only rises.
static VERSION: AtomicU32 = AtomicU32::new(0);

/// The version in which this process writes and speaks. A node keeps to the last release's until its
/// whole cluster has been upgraded.
pub fn version() -> u32 {
    Some(VERSION.load(SeqCst)).filter(|&it| it > 0).unwrap_or_else(|| SCHEMA.version())
}

/// Whether the cluster has gone on to this build's version, so that all its nodes know what is new.
pub fn is_upgraded() -> bool {
    version() == SCHEMA.version()
}

/// Whether this build can be in one cluster with a build of that version.
pub fn is_spoken(version: u32) -> bool {
    version == SCHEMA.version() || Some(version) == SCHEMA.last_release()
}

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
                audit$(.root::<$type>($name).shared::<$type>($name))*
            }
        }
    };
}

stored_roots! {
    "result": Saved,
    "enrolment": Hash,
}

/// A value that the cluster's version cannot hold is written in the newest, and so is never lost.
pub fn encode<T: Stored<O>, O>(value: &T) -> Bytes {
    let newest = postcard::to_stdvec(&(SCHEMA.version(), value));
    let newest = newest.expect("every type here can be encoded");
    in_older_version(version(), T::NAME, &newest).and_then(io::Result::ok).unwrap_or(newest).into()
}

/// The value without the fields that the cluster's version lacks. It fails for a new variant.
pub fn as_all_know_it<T: Stored<O>, O>(value: T) -> Result<T> {
    if is_upgraded() {
        return Ok(value);
    }
    let newest = postcard::to_stdvec(&(SCHEMA.version(), &value)).expect("it can be encoded");
    let older = in_older_version(version(), T::NAME, &newest).map(|older| parse(&older?));
    older.unwrap_or(Ok(value)).map_err(Error::unavailable)
}

fn in_older_version(version: u32, root: &str, newest: &[u8]) -> Option<io::Result<Vec<u8>>> {
    let (own, body) = postcard::take_from_bytes::<u32>(newest).expect("it was just written");
    let version = Some(version).filter(|&version| version < own)?;
    let head = postcard::to_stdvec(&version).expect("memory can be written");
    Some(SCHEMA.write_older(version, root, body, NewFields::Dropped).map(|it| [head, it].concat()))
}

/// The version of an encoded value, given its first bytes.
pub fn version_of(bytes: &[u8]) -> Option<u32> {
    postcard::from_bytes(bytes).ok()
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

/// The same in a version that this build [speaks](is_spoken). It fails if that cannot hold the value.
pub fn seal_in<T: Stored<O>, O>(version: u32, value: &T) -> io::Result<Vec<u8>> {
    let newest = postcard::to_stdvec(&(SCHEMA.version(), value)).expect("it can be encoded");
    Ok(checksummed(&in_older_version(version, T::NAME, &newest).unwrap_or(Ok(newest))?))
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
    claim_from(disk, SCHEMA.version()).map(drop)
}

/// The same for a node whose cluster may still have nodes of the last release, which can then
/// have the disk again.
pub fn claim_among_others(disk: &dyn Disk) -> io::Result<()> {
    let least = SCHEMA.last_release().unwrap_or(SCHEMA.version()).max(VERSION.load(SeqCst));
    claim_from(disk, least).map(|version| _ = VERSION.fetch_max(version, SeqCst))
}

/// For a node whose cluster has gone on to this build's version. If the disk cannot be marked now,
/// it is at the next start, or when the cluster next speaks after that.
pub fn rise(disk: &dyn Disk) {
    _ = claim(disk);
    VERSION.store(SCHEMA.version(), SeqCst);
}

fn claim_from(disk: &dyn Disk, least: u32) -> io::Result<u32> {
    let ours = SCHEMA.version();
    let file = unless_damaged(ebbtide_persist::read(|| disk.read(FORMAT_FILE)))?;
    let bytes = file.as_ref().and_then(|sealed| verified(sealed).ok());
    match bytes.map(postcard::from_bytes::<u32>).transpose().map_err(unknown)? {
        Some(theirs) if theirs == ours || theirs == least => Ok(theirs),
        Some(theirs) if theirs > ours => Err(unknown(format!(
            "the data is in format {theirs}, of a newer version of Ebbtide; \
             this one reads formats up to {ours}"
        ))),
        theirs => {
            let version = if theirs > Some(least) { ours } else { least };
            let bytes = postcard::to_stdvec(&version).expect("memory can be written");
            disk.write(FORMAT_FILE, &[&checksummed(&bytes)]).map(|()| version)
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
