//! A stored result has each array's elements side by side, as little-endian doubles. So it can be written
//! around them and read without them, and nobody need hold it whole.

use super::Saved;
use crate::Result;
use crate::stored::SCHEMA;
use bytes::Bytes;
use ebbtide_contract::{Source, Tensor};
use serde::{Serialize, Serializer};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

/// The bytes that come before an array's elements, and how many bytes those take. The last has none.
pub type Frame = (Bytes, u64);

impl Saved<Vec<usize>> {
    /// The stored form of a result with arrays of these shapes.
    pub fn frames(self) -> Vec<Frame> {
        let frames = Frames(RefCell::new(vec![Default::default()]));
        let with_holes = self.map(|shape| Hole(shape, &frames));
        postcard::to_io(&(SCHEMA.version(), with_holes), &frames).expect("memory can be written");
        frames.0.take().into_iter().map(|(bytes, len)| (bytes.into(), len)).collect()
    }
}

struct Frames(RefCell<Vec<(Vec<u8>, u64)>>);

impl Write for &Frames {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.borrow_mut().last_mut().expect("one is open").0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Is encoded as a [`Tensor`] is up to its elements, and then ends the frame.
struct Hole<'a>(Vec<usize>, &'a Frames);

impl Serialize for Hole<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let len = (size_of::<f64>() * self.0.iter().product::<usize>()) as u64;
        let (done, mut frames) = ((&self.0, len).serialize(to), self.1.0.borrow_mut());
        frames.last_mut().expect("one is open").1 = len;
        frames.push(Default::default());
        done
    }
}

/// An array in a file that has no name, and that lasts as long as it is held.
#[derive(Clone, Debug)]
pub struct OnDisk {
    pub shape: Vec<usize>,
    pub file: Arc<File>,
    pub offset: u64,
}

/// Those of a result's arrays that have not been loaded.
#[derive(Clone, Debug, Default)]
pub struct Unloaded {
    pub gradient: BTreeMap<Arc<str>, OnDisk>,
    pub outputs: BTreeMap<Arc<str>, OnDisk>,
}

impl Source for OnDisk {
    fn read(&self, start: usize, into: &mut [f64]) -> io::Result<()> {
        let offset = self.offset + (start * size_of::<f64>()) as u64;
        self.file.read_exact_at(bytemuck::cast_slice_mut(into), offset)
    }
}

impl OnDisk {
    /// For each, its shape, and the path and offset at which this user's processes can read it meanwhile.
    pub fn places(all: &BTreeMap<Arc<str>, Self>) -> BTreeMap<&str, (&[usize], String, u64)> {
        let path = |it: &Self| format!("/proc/{}/fd/{}", std::process::id(), it.file.as_raw_fd());
        all.iter().map(|(name, it)| (&**name, (&it.shape[..], path(it), it.offset))).collect()
    }

    pub fn elements(&self) -> usize {
        self.shape.iter().product()
    }

    pub fn load(&self) -> io::Result<Tensor> {
        let mut elements = vec![0.0; self.elements()];
        self.read(0, &mut elements).map(|()| Tensor { shape: self.shape.clone(), elements })
    }

    /// Hands over all its elements, a few at a time.
    pub fn scan(&self, mut take: impl FnMut(&[f64]) -> io::Result<()>) -> io::Result<()> {
        let (mut some, len) = (vec![0.0; 1 << 16], self.elements());
        (0..len).step_by(some.len()).try_for_each(|start| {
            some.truncate(len - start);
            self.read(start, &mut some).and_then(|()| take(&some))
        })
    }
}

impl Saved<OnDisk> {
    /// Loads the arrays that have at most so many elements.
    pub fn load(mut self, most: usize) -> io::Result<Saved> {
        let mut hasher = self.outcome.begin_checksum();
        for gradient in self.outcome.gradients.values() {
            gradient.scan(|some| hasher.write_all(bytemuck::cast_slice(some)))?;
        }
        let [gradient, outputs] = [&mut self.outcome.gradients, &mut self.outcome.outputs]
            .map(|all| all.extract_if(.., |_, array| array.elements() > most).collect());
        let small = self.outcome.arrays().map(OnDisk::load).collect::<io::Result<Vec<_>>>()?;
        let (mut small, checksum) = (small.into_iter(), hasher.finalize().to_hex().to_string());
        let unloaded = Some((Unloaded { gradient, outputs }, checksum));
        Ok(Saved { unloaded, ..self.map(|_| small.next().expect("each was loaded")) })
    }
}
