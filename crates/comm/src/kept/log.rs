//! The kept payloads of one worker, as they lie on its volume.
//!
//! A *page* holds some neighbouring steps, each as one part for every rank. Pages are appended. When
//! a block's last page is written, so is an index of all the whole blocks, and the head of the
//! volume then points to that. A later epoch's worker with the same ranks starts from that index.

use super::Blocks;
use crate::{Allotment, Disk, Extent, Index, Volume};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const VERSION: u32 = 3;
/// Room for an encoded [`Extent`].
const HEAD_BYTES: usize = 32;
/// A damaged head must not make the worker allocate without bound.
const MOST_INDEX_BYTES: usize = 1 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
struct Contents {
    blocks: Blocks,
    /// By step.
    pages: Index<Extent>,
}

/// The volume, as a disk that is appended to.
struct Tail {
    allotment: Allotment,
    end: AtomicU64,
}

impl Disk for Tail {
    fn append(&self, bytes: &[u8]) -> io::Result<u64> {
        self.allotment.write(self.end.load(Relaxed), bytes)?;
        Ok(self.end.fetch_add(bytes.len() as u64, Relaxed))
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.allotment.volume.read(offset, bytes)
    }
}

pub(super) struct Log {
    disk: Tail,
    identity: [u8; 32],
    /// With the pages of the block that is being written.
    contents: Contents,
    /// Without those, and where that ends.
    sealed: (Contents, u64),
    /// The page that is being filled, and its steps.
    filling: (Vec<u64>, Vec<u8>),
    /// The page that was last read, with its parts by step.
    opened: Option<(Extent, Vec<(u64, Bytes)>)>,
    expected: Option<Extent>,
}

impl Log {
    pub fn disk_bytes(&self) -> u64 {
        self.disk.end.load(Relaxed)
    }

    /// Whatever the volume holds under another identity or version is dropped.
    pub fn open(
        volume: Arc<dyn Volume>,
        identity: [u8; 32],
        most_bytes: Option<u64>,
        shelf_bytes: u64,
    ) -> Self {
        let tail = |end: u64| Tail {
            allotment: Allotment::new(volume.clone(), most_bytes, end - HEAD_BYTES as u64)
                .beside(shelf_bytes),
            end: end.into(),
        };
        let sealed = read_contents(&tail(HEAD_BYTES as u64), identity).unwrap_or_else(|| {
            volume.clear();
            (Contents::default(), HEAD_BYTES as u64)
        });
        Self {
            disk: tail(sealed.1),
            identity,
            contents: sealed.0.clone(),
            sealed,
            filling: Default::default(),
            opened: None,
            expected: None,
        }
    }

    pub fn blocks(&self) -> Blocks {
        self.contents.blocks
    }

    /// Adds a step to the block that is being written. A page ends once it has `page_bytes`.
    pub fn append(&mut self, step: u64, parts: &[Vec<u8>], page_bytes: usize) -> io::Result<()> {
        let (steps, page) = &mut self.filling;
        steps.push(step);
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
        self.contents.blocks |= 1 << block;
        // Without its index on disk, a block still serves this epoch.
        let extent = Extent::encode(&self.disk, &(VERSION, self.identity, &self.contents));
        self.sealed = (self.contents.clone(), *self.disk.end.get_mut());
        let mut head = [0; HEAD_BYTES];
        postcard::to_slice(&extent?, &mut head).map_err(io::Error::other)?;
        self.disk.allotment.write(0, &head)
    }

    /// Forgets the steps since the last seal.
    pub fn abandon(&mut self) {
        (self.contents, *self.disk.end.get_mut()) = self.sealed.clone();
        self.filling = Default::default();
    }

    /// Forgets everything if the disk is nearly full, and says whether it did.
    pub fn give_way(&mut self) -> bool {
        self.disk.allotment.give_way();
        if self.disk.allotment.has_given_way() {
            (self.contents, self.sealed.0) = Default::default();
        }
        self.disk.allotment.has_given_way()
    }

    pub fn expect(&mut self, step: u64) {
        if let Ok(Some(page)) = self.contents.pages.get(step, &self.disk)
            && self.expected.replace(page) != Some(page)
        {
            self.disk.allotment.volume.expect(page.offset, page.len as u64);
        }
    }

    /// Each rank's part of a step, and the length of the page that they keep in memory.
    pub fn read(&mut self, step: u64) -> io::Result<(Vec<Bytes>, usize)> {
        if self.disk.allotment.has_given_way() {
            return Err(io::Error::other("their space was needed"));
        }
        let Some(page) = self.contents.pages.get(step, &self.disk)? else {
            return Ok(Default::default());
        };
        self.opened.take_if(|(opened, _)| *opened != page);
        let (_, parts) = match &mut self.opened {
            Some(opened) => opened,
            none => none.insert((page, split(page.read(&self.disk)?.into()))),
        };
        let parts = parts[parts.partition_point(|(of, _)| *of < step)..].iter();
        let parts = parts.take_while(|(of, _)| *of == step).map(|(_, part)| part.clone());
        Ok((parts.collect(), page.len))
    }

    fn end_page(&mut self) -> io::Result<()> {
        let (steps, mut page) = std::mem::take(&mut self.filling);
        if !page.is_empty() {
            let extent = Extent::write(&self.disk, &page)?;
            for step in steps {
                self.contents.pages.insert(step, extent, &self.disk)?;
            }
        }
        page.clear();
        self.filling.1 = page;
        Ok(())
    }
}

/// What the last seal wrote, and where that ends.
fn read_contents(disk: &dyn Disk, identity: [u8; 32]) -> Option<(Contents, u64)> {
    let mut head = [0; HEAD_BYTES];
    disk.read(0, &mut head).ok()?;
    let extent = postcard::from_bytes(&head).ok().filter(|e: &Extent| e.len <= MOST_INDEX_BYTES)?;
    let bytes = extent.read(disk).ok()?;
    let (label, rest) = postcard::take_from_bytes::<(u32, [u8; 32])>(&bytes).ok()?;
    let contents = (label == (VERSION, identity)).then(|| postcard::from_bytes(rest).ok())??;
    Some((contents, extent.offset + extent.len as u64))
}

fn split(mut page: Bytes) -> Vec<(u64, Bytes)> {
    let part = || {
        let (step, len) = (page.try_get_u64_le().ok()?, page.get_u64_le());
        Some((step, page.split_to(len as usize)))
    };
    std::iter::from_fn(part).collect()
}
