//! The cluster, as a search reaches it through its node.

use crate::opaque;
use crate::{Errand, Event, NodeLink, Order, Ran, out_of_turn};
use bytes::Bytes;
use ebbtide_protocol::{At, Error, OnDisk, Result, Saved, Spec, Upload};
use ebbtide_store::{Blob, CHUNK_BYTES};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::cell::Cell;
use std::fs::File;
use std::io::{self, BufWriter, Seek, Write};
use std::path::Path;
use std::sync::mpsc;

const CHUNKS_AT_ONCE: u64 = 8;

pub struct Cluster<'a> {
    pub link: &'a NodeLink,
    pub orders: &'a mpsc::Receiver<Order>,
    pub scratch: &'a Path,
    /// Of the calibration's own uploads.
    pub blobs: Vec<Blob>,
    /// Whether a job has failed only because the search is to pause.
    pub is_pausing: Cell<bool>,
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
        let order = self.ask(Errand::Run(spec.into(), new))?;
        self.is_pausing.set(matches!(order, Order::Pause));
        let Order::Ran(Ran { end, after_s }) = order else { return Err(out_of_turn()) };
        let end = match end {
            Ok(blob) => Ok(self.fetch(blob, are_wanted)?),
            Err(failure) => Err(failure),
        };
        Ok(Answer { end, after_s })
    }

    pub fn keep(&self, state: &impl Serialize) -> Result<()> {
        let node = BufWriter::with_capacity(CHUNK_BYTES, Elements(self.link));
        opaque::encode_to(node, state).at("a search's state")?;
        self.link.send(&Event::Errand(Errand::Keep));
        Ok(())
    }

    /// Fails for a state that another build has kept.
    pub fn recall<State: DeserializeOwned>(&self, blob: Blob) -> Result<State> {
        self.through_disk(blob, |file| {
            // SAFETY: the file has no name, and nothing writes it any more.
            opaque::decode(&unsafe { memmap2::Mmap::map(&file) }.at(self.scratch.display())?)
        })
    }

    fn fetch(&self, blob: Blob, with_outputs: bool) -> Result<Saved> {
        self.through_disk(blob, |file| {
            let mut saved = Saved::<OnDisk>::open(file)?;
            saved.outcome.outputs.retain(|_, _| with_outputs);
            saved.load(usize::MAX).at(self.scratch.display())
        })
    }

    fn through_disk<T>(&self, blob: Blob, load: impl FnOnce(File) -> Result<T>) -> Result<T> {
        let place = self.scratch.display();
        let mut file = tempfile::tempfile_in(self.scratch).at(&place)?;
        self.read(blob, &mut file)?;
        let loaded = load(file.try_clone().at(&place)?);
        let mut hasher = blake3::Hasher::new();
        file.rewind().and_then(|()| hasher.update_reader(&file)).at(&place)?;
        if hasher.finalize() != blob.hash.0 {
            return Err(Error::Unavailable(format!("{place} is damaged")));
        }
        loaded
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

struct Elements<'a>(&'a NodeLink);

impl Write for Elements<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.send(&Event::Elements(Bytes::copy_from_slice(bytes)));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
