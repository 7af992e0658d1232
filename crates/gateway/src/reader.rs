//! Reading some of a saved result, with only one of its parts in memory.

use ebbtide_node::Node;
use ebbtide_protocol::http::RESULT_PART_BYTES;
use ebbtide_protocol::{At, Error, JobId, Placed, Result, Saved};
use ebbtide_store::Blob;
use futures::TryStreamExt;
use std::io::{self, Read, Seek, SeekFrom};
use tokio::runtime::Handle;

/// Its reads block.
pub struct Reader<'a> {
    node: &'a Node,
    user: &'a str,
    job: JobId,
    blob: Blob,
    at: u64,
    held: Option<(u64, Vec<u8>)>,
    /// Why a read failed, which a decoder does not pass on.
    failure: Option<Error>,
}

impl<'a> Reader<'a> {
    pub async fn open(node: &'a Node, user: &'a str, job: JobId) -> Result<Self> {
        let blob = node.result_blob(user, job).await?;
        Ok(Self { node, user, job, blob, at: 0, held: None, failure: None })
    }

    pub fn skim(&mut self) -> Result<Saved<Placed>> {
        let len = self.blob.len;
        self.at = 0;
        Saved::skim(&mut *self, len).map_err(|error| self.failure.take().unwrap_or(error))
    }

    pub fn elements(&mut self, array: &Placed, start: usize, into: &mut [f64]) -> Result<()> {
        self.at = array.offset + (start * size_of::<f64>()) as u64;
        let read = self.read_exact(bytemuck::cast_slice_mut(into)).at("a saved result");
        read.map_err(|error| self.failure.take().unwrap_or(error))
    }

    async fn fetch(&self, part: u64) -> Result<Vec<u8>> {
        let &Self { node, user, job, blob, .. } = self;
        let chunks = match blob.len > RESULT_PART_BYTES {
            true => node.part_of_result(user, job, blob, part).await?,
            false => node.result_in_chunks(user, job, blob, true).await?,
        };
        Ok(chunks.try_collect::<Vec<_>>().await?.concat())
    }
}

impl Read for Reader<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let (part, within) = (self.at / RESULT_PART_BYTES, self.at % RESULT_PART_BYTES);
        let bytes = match self.held.take().filter(|&(held, _)| held == part) {
            Some((_, bytes)) => bytes,
            None => Handle::current()
                .block_on(self.fetch(part))
                .map_err(|error| io::Error::other(self.failure.insert(error).to_string()))?,
        };
        let (_, bytes) = self.held.insert((part, bytes));
        let read = bytes.get(within as usize..).unwrap_or_default().read(into)?;
        self.at += read as u64;
        Ok(read)
    }
}

impl Seek for Reader<'_> {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        let (from, by) = match to {
            SeekFrom::Start(at) => (at, 0),
            SeekFrom::Current(by) => (self.at, by),
            SeekFrom::End(by) => (self.blob.len, by),
        };
        self.at = from.checked_add_signed(by).ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.at)
    }
}
