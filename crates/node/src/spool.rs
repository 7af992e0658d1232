//! A result on its way from the merger to the store. Its chunks are named by its hash, so none can be
//! stored before all are made. A large one waits on disk, in blocks whose checksums stay in memory.

use crate::{Host, ScratchFile};
use bytes::Bytes;
use ebbtide_protocol::{At, Error, Frame, Result};
use ebbtide_store::{CHUNK_BYTES, Hash, blocking};
use std::ops::Range;
use twox_hash::XxHash3_64;

const BLOCK_BYTES: usize = 128 << 10;
const PLACE: &str = "the scratch space for the result";

#[derive(Default)]
pub struct Spool {
    file: Option<Box<dyn ScratchFile>>,
    held_bytes: u64,
    written_bytes: u64,
    /// Each with the place at which it ends.
    pieces: Vec<(u64, Piece)>,
}

enum Piece {
    Held(Bytes),
    Written { offset: u64, len: usize, checksum: u64 },
}

impl Piece {
    fn len(&self) -> u64 {
        match self {
            Self::Held(bytes) => bytes.len() as u64,
            Self::Written { len, .. } => *len as u64,
        }
    }
}

impl Spool {
    pub fn len(&self) -> u64 {
        self.pieces.last().map_or(0, |(end, _)| *end)
    }

    fn push(&mut self, piece: Piece) {
        self.pieces.push((self.len() + piece.len(), piece));
    }

    /// Takes the next elements, which are all of one array.
    pub fn add(&mut self, host: &dyn Host, bytes: Bytes) -> Result<()> {
        if self.held_bytes + bytes.len() as u64 <= host.spool_bytes() {
            self.held_bytes += bytes.len() as u64;
            self.push(Piece::Held(bytes));
            return Ok(());
        }
        let file = self.file.take().map_or_else(|| host.scratch_file(), Ok)?;
        blocking(|| {
            self.file.insert(file).write_at(self.written_bytes, &bytes).at(PLACE)?;
            for block in bytes.chunks(BLOCK_BYTES) {
                let (offset, len) = (self.written_bytes, block.len());
                self.push(Piece::Written { offset, len, checksum: XxHash3_64::oneshot(block) });
                self.written_bytes += len as u64;
            }
            Ok(())
        })
    }

    /// Puts the rest of the result around the arrays. Tells whether those have their lengths.
    #[must_use]
    pub fn frame(&mut self, frames: Vec<Frame>) -> bool {
        let mut pieces = std::mem::take(&mut self.pieces).into_iter();
        let fits = frames.into_iter().all(|(frame, len)| {
            self.push(Piece::Held(frame));
            let end = self.len() + len;
            while self.len() < end
                && let Some((_, piece)) = pieces.next()
            {
                self.push(piece);
            }
            self.len() == end
        });
        fits && pieces.next().is_none()
    }

    pub fn read(&self, wanted: Range<usize>) -> Result<Bytes> {
        let (mut all, mut block) = (Vec::with_capacity(wanted.len()), Vec::new());
        let first = self.pieces.partition_point(|(end, _)| *end <= wanted.start as u64);
        for (end, piece) in &self.pieces[first..] {
            let start = (end - piece.len()) as usize;
            if start >= wanted.end {
                break;
            }
            let bytes = match *piece {
                Piece::Held(ref bytes) => &bytes[..],
                Piece::Written { offset, len, checksum } => {
                    block.resize(len, 0);
                    let file = self.file.as_ref().expect("it has been written");
                    blocking(|| file.read_at(offset, &mut block)).at(PLACE)?;
                    if XxHash3_64::oneshot(&block) != checksum {
                        return Err(Error::Unavailable(format!("{PLACE} is damaged")));
                    }
                    &block
                }
            };
            all.extend_from_slice(
                &bytes[wanted.start.saturating_sub(start)..bytes.len().min(wanted.end - start)],
            );
        }
        Ok(all.into())
    }

    pub async fn hash(&self) -> Result<Hash> {
        let (mut hasher, len) = (blake3::Hasher::new(), self.len() as usize);
        for start in (0..len).step_by(CHUNK_BYTES) {
            hasher.update(&self.read(start..len.min(start + CHUNK_BYTES))?);
            if start > 0 {
                tokio::task::yield_now().await;
            }
        }
        Ok(Hash(hasher.finalize().into()))
    }
}
