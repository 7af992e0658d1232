//! The kept payloads of one worker, as they lie on its volume.
//!
//! A *page* holds some neighbouring steps, each as one part for every rank. Pages are appended. When
//! a block's last page is written, so is an index of all the whole blocks, and the head of the
//! volume then points to that. A later epoch's worker with the same ranks starts from that index.

use super::Blocks;
use crate::{Allotment, Volume};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use twox_hash::XxHash3_64;

const VERSION: u32 = 2;
/// Room for an encoded [`Extent`].
const HEAD_BYTES: usize = 32;
/// A damaged head must not make the worker allocate without bound.
const MOST_INDEX_BYTES: usize = 256 << 20;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Extent {
    offset: u64,
    len: usize,
    checksum: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Index {
    blocks: Blocks,
    /// By their first steps.
    pages: BTreeMap<u64, Extent>,
}

pub(super) struct Log {
    allotment: Allotment,
    identity: [u8; 32],
    index: Index,
    /// Where the last index ends, and where the next page goes.
    sealed_end: u64,
    end: u64,
    /// The pages of the block that is being written, and the one that is being filled.
    unsealed: Vec<(u64, Extent)>,
    filling: (u64, Vec<u8>),
    /// The page that was last read, with its parts by step.
    opened: Option<(Extent, Vec<(u64, Bytes)>)>,
    expected: Option<Extent>,
}

impl Log {
    /// Whatever the volume holds under another identity or version is dropped.
    pub fn open(volume: Arc<dyn Volume>, identity: [u8; 32], most_bytes: Option<u64>) -> Self {
        let (index, end) = read_index(&*volume, identity).unwrap_or_else(|| {
            volume.clear();
            (Index::default(), HEAD_BYTES as u64)
        });
        Self {
            allotment: Allotment::new(volume, most_bytes, end - HEAD_BYTES as u64),
            identity,
            index,
            sealed_end: end,
            end,
            unsealed: Vec::new(),
            filling: Default::default(),
            opened: None,
            expected: None,
        }
    }

    pub fn blocks(&self) -> Blocks {
        self.index.blocks
    }

    /// Adds a step to the block that is being written. A page ends once it has `page_bytes`.
    pub fn append(&mut self, step: u64, parts: &[Vec<u8>], page_bytes: usize) -> io::Result<()> {
        let (first, page) = &mut self.filling;
        if page.is_empty() {
            *first = step;
        }
        let len: usize = parts.iter().map(|part| 2 * size_of::<u64>() + part.len()).sum();
        page.reserve_exact(len.max(page_bytes.saturating_sub(page.len())));
        for part in parts {
            page.extend([step, part.len() as u64].map(u64::to_le_bytes).as_flattened());
            page.extend_from_slice(part);
        }
        if page.len() >= page_bytes { self.end_page() } else { Ok(()) }
    }

    /// Notes that the steps since the last seal are the whole of a block.
    pub fn seal(&mut self, block: usize) -> io::Result<()> {
        self.end_page()?;
        self.index.blocks |= 1 << block;
        self.index.pages.extend(self.unsealed.drain(..));
        // Without its index on disk, a block still serves this epoch.
        self.sealed_end = self.end;
        let index = postcard::to_stdvec(&(VERSION, self.identity, &self.index));
        let extent = self.write(&index.map_err(io::Error::other)?)?;
        self.sealed_end = self.end;
        let mut head = [0; HEAD_BYTES];
        postcard::to_slice(&extent, &mut head).map_err(io::Error::other)?;
        self.allotment.write(0, &head)
    }

    /// Forgets the steps since the last seal.
    pub fn abandon(&mut self) {
        (self.end, self.filling) = (self.sealed_end, Default::default());
        self.unsealed.clear();
    }

    /// Forgets everything if the disk is nearly full, and says whether it did.
    pub fn give_way(&mut self) -> bool {
        self.allotment.give_way();
        if self.allotment.has_given_way() {
            self.index = Index::default();
        }
        self.allotment.has_given_way()
    }

    pub fn expect(&mut self, step: u64) {
        if let Some(page) = self.page(step)
            && self.expected.replace(page) != Some(page)
        {
            self.allotment.volume.expect(page.offset, page.len as u64);
        }
    }

    /// Each rank's part of a step, and the length of the page that they keep in memory.
    pub fn read(&mut self, step: u64) -> io::Result<(Vec<Bytes>, usize)> {
        if self.allotment.has_given_way() {
            return Err(io::Error::other("their space was needed"));
        }
        let Some(page) = self.page(step) else { return Ok(Default::default()) };
        self.opened.take_if(|(opened, _)| *opened != page);
        let (_, parts) = match &mut self.opened {
            Some(opened) => opened,
            none => none.insert((page, split(read(&*self.allotment.volume, page)?.into()))),
        };
        let parts = parts[parts.partition_point(|(of, _)| *of < step)..].iter();
        let parts = parts.take_while(|(of, _)| *of == step).map(|(_, part)| part.clone());
        Ok((parts.collect(), page.len))
    }

    fn page(&self, step: u64) -> Option<Extent> {
        self.index.pages.range(..=step).next_back().map(|(_, page)| *page)
    }

    fn end_page(&mut self) -> io::Result<()> {
        let (first, mut page) = std::mem::take(&mut self.filling);
        if !page.is_empty() {
            let extent = self.write(&page)?;
            self.unsealed.push((first, extent));
        }
        page.clear();
        self.filling.1 = page;
        Ok(())
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<Extent> {
        let (offset, len) = (self.end, bytes.len() as u64);
        self.allotment.write(offset, bytes)?;
        self.end += len;
        Ok(Extent { offset, len: bytes.len(), checksum: XxHash3_64::oneshot(bytes) })
    }
}

/// The index, and where it ends.
fn read_index(volume: &dyn Volume, identity: [u8; 32]) -> Option<(Index, u64)> {
    let mut head = [0; HEAD_BYTES];
    volume.read(0, &mut head).ok()?;
    let extent = postcard::from_bytes(&head).ok().filter(|e: &Extent| e.len <= MOST_INDEX_BYTES)?;
    let bytes = read(volume, extent).ok()?;
    let (label, index) = postcard::take_from_bytes::<(u32, [u8; 32])>(&bytes).ok()?;
    let index = (label == (VERSION, identity)).then(|| postcard::from_bytes(index).ok())??;
    Some((index, extent.offset + extent.len as u64))
}

fn read(volume: &dyn Volume, extent: Extent) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; extent.len];
    volume.read(extent.offset, &mut bytes)?;
    match XxHash3_64::oneshot(&bytes) == extent.checksum {
        true => Ok(bytes),
        false => Err(io::Error::other("the disk gave back other bytes than were written")),
    }
}

fn split(mut page: Bytes) -> Vec<(u64, Bytes)> {
    let part = || {
        let (step, len) = (page.try_get_u64_le().ok()?, page.get_u64_le());
        Some((step, page.split_to(len as usize)))
    };
    std::iter::from_fn(part).collect()
}
