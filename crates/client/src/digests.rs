//! The hashes of streams, kept between runs so that an unchanged file is not read again. Each origin
//! has one small file in the user's cache. Without it, or if it is damaged, the stream is read.

use crate::Stream;
use crate::embedded::cache_dir;
use ebbtide_protocol::sealed::{checksummed, verified};
use ebbtide_protocol::stored::name_of;
use ebbtide_store::Hash;
use std::fs;
use std::path::PathBuf;

/// The file, and what it begins with if it is of this version.
fn entry(Stream { shape, precision, version, .. }: &Stream) -> Option<(PathBuf, Hash)> {
    let (version, release) = (version.as_ref()?, env!("CARGO_PKG_VERSION"));
    let file = cache_dir()?.join("digests").join(name_of(&version.origin).to_string());
    Some((file, name_of(&(release, ebbtide_runtime::build(), &version.stamp, shape, precision))))
}

/// Gives its checksum, and the leaves of its upload.
pub fn recall(stream: &Stream) -> Option<(Hash, Vec<Hash>)> {
    let (file, key) = entry(stream)?;
    let bytes = fs::read(file).ok()?;
    let hashes = verified(&bytes).ok()?.strip_prefix(&key.0)?.as_chunks().0;
    let mut hashes = hashes.iter().copied().map(Hash);
    Some((hashes.next()?, hashes.collect()))
}

pub fn remember(stream: &Stream, checksum: Hash, leaves: &[Hash]) {
    if let Some((file, key)) = entry(stream) {
        let bytes = Vec::from_iter([key, checksum].iter().chain(leaves).flat_map(|hash| hash.0));
        _ = file.parent().map(fs::create_dir_all);
        _ = fs::write(file, checksummed(&bytes));
    }
}
