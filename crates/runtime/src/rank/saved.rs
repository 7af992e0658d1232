//! What a rank holds at a boundary, and its stored form, which is written and read as a stream.
//!
//! Each part starts with the build, its rank's fingerprint and a block's shard of the fields. The
//! fixed part then has its arrays.
//! The moving part has all that a snapshot needs first, so that no more need be read for one. The
//! adjoint state, a [`Tally`], what each phase kept and what crossed its start, the record of
//! messages and the ledger's rows on disk follow.

use super::block;
use super::engine::Fields;
use super::ledger::Ledger;
use super::link::{Crossing, Link};
use crate::{Boundary, CheckpointSource, Part, build};
use ebbtide_blocks::{Area, Stored};
use ebbtide_comm::items::{put, take};
use ebbtide_comm::{Disk, SavedRecord};
use ebbtide_ir::{Array, Rank};
use ebbtide_persist::damaged;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::io::{self, Read};

pub struct Saved {
    /// Of the rank's program: no other may resume from this.
    pub fingerprint: [u8; 32],
    pub fixed: Vec<Array>,
    /// The state, and what the step before it kept. A reversal saves none that it can recompute.
    pub values: Option<Vec<Array>>,
    pub crossing: Crossing,
    pub adjoint: Vec<Array>,
    pub tally: Tally,
    /// For each of the tally's phases, what its last step kept, and what crossed its start.
    pub phases: Vec<(Vec<Array>, Crossing)>,
    pub record: SavedRecord,
}

/// How far the rank has come, and what it has added up on the way.
#[derive(Serialize, Deserialize)]
pub struct Tally {
    /// Those of the phases up to the one that is under way.
    pub steps: Vec<u64>,
    /// The steps that have been run, recomputed and reversed.
    pub counts: [u64; 3],
    pub ledger: Ledger,
}

impl Saved {
    pub fn arrays_mut(&mut self) -> impl Iterator<Item = &mut Array> {
        let kept = self.phases.iter_mut().map(|(kept, _)| kept);
        [&mut self.fixed, &mut self.adjoint]
            .into_iter()
            .chain(&mut self.values)
            .chain(kept)
            .flatten()
    }

    /// A block's cells, which may differ from one checkpoint to the next.
    pub fn area(&self) -> Area {
        let kept = self.phases.iter().map(|(kept, _)| kept);
        let mut all =
            [&self.fixed, &self.adjoint].into_iter().chain(&self.values).chain(kept).flatten();
        all.find_map(Array::held::<Stored>).map(Stored::area).unwrap_or_default()
    }

    pub fn write(&self, part: Part, disk: &dyn Disk, out: &mut dyn io::Write) -> io::Result<()> {
        put(&(build(), self.fingerprint), out)?;
        if part == Part::Fixed {
            block::write_shard(&[], self.fixed.iter(), out)?;
            return block::write(&self.fixed, out);
        }
        let kept = self.phases.iter().map(|(kept, _)| kept);
        let others = [&self.adjoint].into_iter().chain(kept).flatten();
        block::write_shard(self.values.as_deref().unwrap_or_default(), others, out)?;
        put(&self.values.is_some(), out)?;
        self.crossing.write(out)?;
        self.values.iter().chain([&self.adjoint]).try_for_each(|each| block::write(each, out))?;
        put(&self.tally, out)?;
        for (kept, start) in &self.phases {
            block::write(kept, out)?;
            start.write(out)?;
        }
        self.record.write(out)?;
        self.tally.ledger.spilled(disk, |entry| put(&entry, out))
    }
}

/// One stored part, of which it holds one piece.
pub struct Reader<'a> {
    source: &'a dyn CheckpointSource,
    of: (Boundary, Rank, Part),
    /// With its number.
    piece: (u32, Vec<u8>),
    /// Those of each piece but the last.
    piece_bytes: usize,
    offset: usize,
    /// A block's, until the lists that they belong to are read.
    pub fields: VecDeque<Array>,
}

impl<'a> Reader<'a> {
    /// All blocks hold the same, apart from their fields, so that is read from the first of the `writers`.
    pub fn open(
        source: &'a dyn CheckpointSource,
        (boundary, writers, part): (Boundary, &[Rank], Part),
        fingerprint: [u8; 32],
        block: Option<&mut dyn Fields>,
        only_state: bool,
    ) -> io::Result<Self> {
        let open = |&rank| {
            let (of, piece) = ((boundary, rank, part), source.read(boundary, rank, part, 0)?);
            let (piece_bytes, fields) = (piece.len().max(1), VecDeque::new());
            let mut reader = Self { source, of, piece_bytes, piece: (0, piece), offset: 0, fields };
            match take::<(u64, [u8; 32])>(&mut reader)? == (build(), fingerprint) {
                true => Ok(reader),
                false => Err(damaged("it was written by another program or another build")),
            }
        };
        let mut readers = writers.iter().map(open).collect::<io::Result<Vec<_>>>()?;
        if readers.is_empty() {
            return Err(damaged("it has no part for this block"));
        }
        let fields = block::read_shards(&mut readers, block, only_state)?;
        Ok(Self { fields, ..readers.swap_remove(0) })
    }

    /// What a moving part starts with.
    pub fn snapshot(&mut self, link: &Link) -> io::Result<(Option<Vec<Array>>, Crossing)> {
        let (has_values, crossing) = (take::<bool>(self)?, link.read_crossing(self)?);
        Ok((has_values.then(|| block::read(self)).transpose()?, crossing))
    }

    /// Whole pieces that it passes over are never fetched.
    pub fn skip(&mut self, bytes: usize) {
        self.offset += bytes;
    }

    pub fn has_more(&mut self) -> io::Result<bool> {
        Ok(!self.rest_of_piece()?.is_empty())
    }

    fn rest_of_piece(&mut self) -> io::Result<&[u8]> {
        let ((boundary, rank, part), number) = (self.of, (self.offset / self.piece_bytes) as u32);
        if self.piece.0 != number {
            self.piece.1 = Vec::new();
            self.piece = (number, self.source.read(boundary, rank, part, number)?);
        }
        Ok(self.piece.1.get(self.offset % self.piece_bytes..).unwrap_or_default())
    }
}

impl Read for Reader<'_> {
    fn read(&mut self, bytes: &mut [u8]) -> io::Result<usize> {
        let count = self.rest_of_piece()?.read(bytes)?;
        self.skip(count);
        Ok(count)
    }
}
