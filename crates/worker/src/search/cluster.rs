//! The cluster, as a search reaches it through its node.

use crate::{Errand, Event, NodeLink, Order, Ran, out_of_turn};
use bytes::Bytes;
use ebbtide_protocol::{At, Error, OnDisk, Result, Saved, Spec, Upload};
use ebbtide_store::Blob;
use std::io::{Seek, Write};
use std::path::Path;
use std::sync::mpsc;

const CHUNKS_AT_ONCE: u64 = 8;

pub struct Cluster<'a> {
    pub link: &'a NodeLink,
    pub orders: &'a mpsc::Receiver<Order>,
    pub scratch: &'a Path,
    /// Of the calibration's own uploads.
    pub blobs: Vec<Blob>,
}

/// A [`Ran`], with its result fetched.
pub struct Answer {
    pub end: Result<Saved>,
    pub after_s: f64,
}

impl Cluster<'_> {
    pub fn upload(&self, upload: Upload) -> Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(upload.len as usize);
        self.read(self.blob(upload).expect("it is the calibration's"), &mut bytes).map(|()| bytes)
    }

    /// `new` holds any of the job's uploads that the calibration lacks. Its outputs may be far larger
    /// than memory, so they pass through the disk, and are loaded only if they `are_wanted`.
    pub fn run(
        &self,
        spec: Spec,
        mut new: Vec<(Upload, Bytes)>,
        are_wanted: bool,
    ) -> Result<Answer> {
        new.retain(|&(upload, _)| self.blob(upload).is_none());
        let Order::Ran(Ran { end, after_s }) = self.ask(Errand::Run(spec.into(), new))? else {
            return Err(out_of_turn());
        };
        let end = match end {
            Ok(blob) => Ok(self.fetch(blob, are_wanted)?),
            Err(failure) => Err(failure),
        };
        Ok(Answer { end, after_s })
    }

    fn fetch(&self, blob: Blob, with_outputs: bool) -> Result<Saved> {
        let place = self.scratch.display();
        let mut file = tempfile::tempfile_in(self.scratch).at(&place)?;
        self.read(blob, &mut file)?;
        let mut saved = Saved::<OnDisk>::open(file.try_clone().at(&place)?);
        saved.iter_mut().for_each(|saved| saved.outcome.outputs.retain(|_, _| with_outputs));
        let saved = saved.and_then(|saved| saved.load(usize::MAX).at(&place));
        let mut hasher = blake3::Hasher::new();
        file.rewind().and_then(|()| hasher.update_reader(&file)).at(&place)?;
        if hasher.finalize() != blob.hash.0 {
            return Err(Error::Unavailable(format!("{place} is damaged")));
        }
        saved
    }

    fn blob(&self, upload: Upload) -> Option<Blob> {
        self.blobs.iter().copied().find(|blob| blob.hash == upload.hash)
    }

    fn read(&self, blob: Blob, to: &mut impl Write) -> Result<()> {
        let count = blob.chunks().count() as u64;
        (0..count).step_by(CHUNKS_AT_ONCE as usize).try_for_each(|first| {
            match self.ask(Errand::Read(blob, first..count.min(first + CHUNKS_AT_ONCE)))? {
                Order::Part(bytes) => to.write_all(&bytes).at(self.scratch.display()),
                _ => Err(out_of_turn()),
            }
        })
    }

    fn ask(&self, errand: Errand) -> Result<Order> {
        self.link.send(&Event::Errand(errand));
        self.orders.recv().map_err(Error::unavailable)
    }
}
