//! A large upload travels in parts, in any order and to any nodes.
//!
//! BLAKE3 is a tree, and a part is one of its subtrees. So a part comes with the hashes beside its path
//! to the root, and a node checks it against the upload's own hash without seeing any other.

use crate::{Error, Result, Upload};
use blake3::hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root};
use ebbtide_store::Hash;
use std::ops::Range;

pub const PART_BYTES: u64 = 16 << 20;
/// Begins the refusal of a part whose proof fails.
pub const NOT_THE_PART: &str = "these bytes are not part";

impl Upload {
    pub fn parts(self) -> u64 {
        self.len.div_ceil(PART_BYTES).max(1)
    }

    pub fn is_large(self) -> bool {
        self.len > PART_BYTES
    }

    /// Refuses any bytes but that part of this upload.
    pub fn check_part(self, part: u64, bytes: &[u8], proof: &[Hash]) -> Result<()> {
        let climb = || {
            let (mut hash, mut proof) = (leaf(part, bytes), proof.iter().copied());
            let (mut index, mut count) = (part, self.parts());
            loop {
                if index ^ 1 < count {
                    let other = proof.next()?;
                    let pair = if index % 2 == 0 { [hash, other] } else { [other, hash] };
                    if count == 2 {
                        return Some(root(&pair));
                    }
                    hash = parent(&pair);
                }
                (index, count) = (index / 2, count.div_ceil(2));
            }
        };
        let whole = || if self.is_large() { climb() } else { Some(Hash::of(bytes)) };
        let fits = part < self.parts() && range(self.len, part).len() == bytes.len();
        if fits && whole() == Some(self.hash) {
            return Ok(());
        }
        Err(Error::Rejected(format!("{NOT_THE_PART} {part} of upload {}", self.hash)))
    }
}

/// The bytes of one part of an upload of this length.
pub fn range(len: u64, part: u64) -> Range<usize> {
    (part * PART_BYTES) as usize..len.min((part + 1) * PART_BYTES) as usize
}

/// The hash of one of several parts.
pub fn leaf(part: u64, bytes: &[u8]) -> Hash {
    let mut hasher = blake3::Hasher::new();
    Hash(hasher.set_input_offset(part * PART_BYTES).update(bytes).finalize_non_root())
}

fn parent(children: &[Hash]) -> Hash {
    match children {
        [left, right] => Hash(merge_subtrees_non_root(&left.0, &right.0, Mode::Hash)),
        last => last[0],
    }
}

fn root(children: &[Hash]) -> Hash {
    Hash(merge_subtrees_root(&children[0].0, &children[1].0, Mode::Hash).into())
}

/// An upload's hash, with all that proves its parts.
#[derive(Debug)]
pub struct Digest {
    pub upload: Upload,
    /// From the leaves to the root's two children. An upload of one part has none.
    levels: Vec<Vec<Hash>>,
}

impl Digest {
    pub fn of_one_part(bytes: &[u8]) -> Self {
        Self { upload: Upload::of(bytes), levels: Vec::new() }
    }

    /// Takes the [`leaf`] of each of two or more parts.
    pub fn new(len: u64, leaves: Vec<Hash>) -> Self {
        let above = |all: &Vec<Hash>| (all.len() > 2).then(|| all.chunks(2).map(parent).collect());
        let levels = Vec::from_iter(std::iter::successors(Some(leaves), above));
        Self { upload: Upload { hash: root(&levels[levels.len() - 1]), len }, levels }
    }

    pub fn proof(&self, part: u64) -> Vec<Hash> {
        let levels = self.levels.iter().enumerate();
        levels.filter_map(|(height, all)| all.get((part as usize >> height) ^ 1).copied()).collect()
    }
}

#[test]
fn only_a_true_part_in_its_own_place_passes() {
    let all = Vec::from_iter((0..6 * PART_BYTES).map(|i| (i % 251) as u8));
    for len in [PART_BYTES + 1, 3 * PART_BYTES, 5 * PART_BYTES - 7, 6 * PART_BYTES] {
        let (upload, bytes) = (Upload::of(&all[..len as usize]), |part| &all[range(len, part)]);
        let digest = Digest::new(len, (0..upload.parts()).map(|n| leaf(n, bytes(n))).collect());
        assert_eq!(digest.upload, upload);
        for part in 0..upload.parts() {
            let (own, proof) = (bytes(part), digest.proof(part));
            upload.check_part(part, own, &proof).unwrap();
            assert!(upload.check_part(part ^ 1, own, &proof).is_err());
            assert!(upload.check_part(part, own, &proof[1..]).is_err());
            assert!(upload.check_part(part, &[&[255], &own[1..]].concat(), &proof).is_err());
        }
        let shorter = Upload { len: 2 * PART_BYTES, ..upload };
        assert!(shorter.check_part(1, bytes(1), &digest.proof(1)).is_err());
    }
}
