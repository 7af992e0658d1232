//! An input that is read a slab at a time, so that its client never holds it whole.

use crate::digests;
use crate::memo::Hashed;
use blake3::Hasher;
use ebbtide_protocol::parts::{self, Digest, PART_BYTES};
use ebbtide_protocol::{Error, Precision, Result, Slabs, limits};
use ebbtide_runtime::Source;
use ebbtide_store::Hash;
use rayon::prelude::*;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::{fmt, io};

/// A source is asked for about so many elements at once: whole records, unless one is longer.
const ELEMENTS_AT_ONCE: usize = 1 << 22;

/// A large input. It is read once to be hashed, and again as far as the cluster lacks it.
#[derive(Clone)]
pub struct Stream {
    pub shape: Vec<usize>,
    /// A job is refused if this cannot hold every element exactly.
    pub precision: Precision,
    /// To submit a job, only the thread that does so reads it.
    pub source: Arc<dyn Source>,
    /// With one, its hash is remembered between runs.
    pub version: Option<Version>,
}

#[derive(Clone, Debug, PartialEq, serde::Deserialize)]
pub struct Version {
    /// Where it is from, such as a file's path and an array's name.
    pub origin: String,
    /// It must be another whenever an element is.
    pub stamp: String,
}

impl fmt::Debug for Stream {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "Stream {:?} of {:?}", self.shape, self.precision)
    }
}

/// A source with the hash that it first had.
struct Pinned {
    first: Arc<dyn Source>,
    hashed: OnceLock<Arc<Hashed>>,
    later: Arc<dyn Source>,
}

impl Source for Pinned {
    fn read(&self, start: usize, into: &mut [f64]) -> io::Result<()> {
        if self.hashed.get().is_none() { &self.first } else { &self.later }.read(start, into)
    }

    fn as_any(&self) -> Option<&dyn std::any::Any> {
        Some(self)
    }
}

impl Stream {
    /// The same stream, hashed only once for all its clones. Every job then has the elements of that
    /// first reading, or is refused if the cluster lacks a part that has changed since.
    pub fn pinned(&self) -> Self {
        if self.pin().is_some() { self.clone() } else { self.pinned_with(self.source.clone()) }
    }

    /// The same, with another source for the `later` readings, which the hash vouches for.
    pub fn pinned_with(&self, later: Arc<dyn Source>) -> Self {
        let source = Pinned { first: self.source.clone(), hashed: OnceLock::new(), later };
        Self { source: Arc::new(source), ..self.clone() }
    }

    fn pin(&self) -> Option<&OnceLock<Arc<Hashed>>> {
        self.source.as_any()?.downcast_ref().map(|Pinned { hashed, .. }| hashed)
    }

    pub(crate) fn slabs(&self) -> Slabs {
        Slabs::new(&self.shape, Some(self.precision))
    }

    /// BLAKE3 of its elements as little-endian doubles in row-major order, as a result records it.
    pub fn checksum(&self, name: &str) -> Result<String> {
        Ok(self.hash(name)?.checksum.to_string())
    }

    pub(crate) fn hash(&self, name: &str) -> Result<Arc<Hashed>> {
        if let Some(first) = self.pin().and_then(OnceLock::get) {
            return Ok(first.clone());
        }
        let hashed = Arc::new(self.hash_afresh(name)?);
        Ok(self.pin().map_or(&hashed, |pin| pin.get_or_init(|| hashed.clone())).clone())
    }

    fn hash_afresh(&self, name: &str) -> Result<Hashed> {
        let width = self.precision.bytes() as u64;
        let len = self.shape.iter().fold(width, |n, &len| n.saturating_mul(len as u64));
        limits::check(&format!("bytes in input {name:?}"), len, limits::INPUT_BYTES)?;
        if let Some((checksum, leaves)) = digests::recall(self) {
            return Ok(Hashed { digest: Digest::new(len, leaves), checksum });
        }
        let mut cutter = Cutter { doubles: Some(Hasher::new()), ..Cutter::new(name, self) };
        let checksum = |cutter: Cutter| Hash(cutter.doubles.unwrap_or_default().finalize().into());
        if len <= PART_BYTES {
            return Ok(Hashed {
                digest: Digest::of_one_part(&cutter.part(0)?),
                checksum: checksum(cutter),
            });
        }
        let leaves: Vec<Hash> = std::thread::scope(|scope| {
            let (send, cut) = std::sync::mpsc::sync_channel::<Vec<u8>>(4);
            let hash = move || (0..).zip(cut).map(|(n, bytes)| parts::leaf(n, &bytes)).collect();
            let hashing = scope.spawn(hash);
            for part in 0..len.div_ceil(PART_BYTES) {
                _ = send.send(cutter.part(part)?);
            }
            drop(send);
            Ok::<_, Error>(hashing.join().expect("hashing cannot fail"))
        })?;
        let checksum = checksum(cutter);
        digests::remember(self, checksum, &leaves);
        Ok(Hashed { digest: Digest::new(len, leaves), checksum })
    }
}

/// Makes the parts of a stream's upload. In order, they read each slab once.
pub(crate) struct Cutter<'a> {
    name: &'a str,
    source: &'a dyn Source,
    slabs: Slabs,
    elements: Vec<f64>,
    /// The latest slab, and its bytes' places in the upload.
    slab: Vec<u8>,
    places: Range<usize>,
    /// Is given all that is read.
    doubles: Option<Hasher>,
}

impl<'a> Cutter<'a> {
    pub fn new(name: &'a str, stream: &'a Stream) -> Self {
        let (source, slabs, (elements, slab)) =
            (&*stream.source, stream.slabs(), Default::default());
        Self { name, source, slabs, elements, slab, places: 0..0, doubles: None }
    }

    pub fn part(&mut self, part: u64) -> Result<Vec<u8>> {
        let mut wanted = parts::range(self.slabs.bytes(), part);
        let mut bytes = Vec::with_capacity(wanted.len());
        while !wanted.is_empty() {
            if !self.places.contains(&wanted.start) {
                self.load(wanted.start / self.slabs.precision.bytes())?;
            }
            let (first, end) = (self.places.start, wanted.end.min(self.places.end));
            bytes.extend_from_slice(&self.slab[wanted.start - first..end - first]);
            wanted.start = end;
        }
        Ok(bytes)
    }

    fn load(&mut self, element: usize) -> Result<()> {
        let Self { name, slabs: slabs @ Slabs { precision, record, band, .. }, .. } = *self;
        let (slab, width) = (slabs.slab_around(element), precision.bytes());
        self.places = 0..0;
        self.slab.resize(slab.len() * width, 0);
        let at_once = match ELEMENTS_AT_ONCE / record {
            0 if band == record => ELEMENTS_AT_ONCE,
            records => records.max(1) * record,
        };
        for done in (0..slab.len()).step_by(at_once) {
            self.elements.resize(at_once.min(slab.len() - done), 0.0);
            let read = self.source.read(slab.start + done, &mut self.elements);
            read.map_err(|error| unreadable(name, error))?;
            let read = &self.elements;
            self.doubles.iter_mut().for_each(|it| _ = it.update_rayon(bytemuck::cast_slice(read)));
            let is_exact = if band == record {
                precision.narrow(read, &mut self.slab[done * width..])
            } else {
                let bands = self.slab.par_chunks_mut(band * slab.len() / record * width);
                bands.enumerate().all(|(number, stored)| {
                    let cells = number * band..record.min((number + 1) * band);
                    let rows = stored.chunks_mut(cells.len() * width).skip(done / record);
                    let mut pairs = read.chunks(record).zip(rows);
                    pairs.all(|(all, into)| precision.narrow(&all[cells.clone()], into))
                })
            };
            if !is_exact {
                let why = format!("the input `{name}` has a number that its precision cannot hold");
                return Err(Error::Rejected(why));
            }
        }
        self.places = slab.start * width..slab.end * width;
        Ok(())
    }
}

fn unreadable(name: &str, error: io::Error) -> Error {
    let (start, why) = (format!("the input `{name}` cannot be read: "), error.to_string());
    match error.kind() {
        io::ErrorKind::Interrupted => Error::CANCELLED,
        _ => Error::Rejected(format!("{start}{}", why.trim_start_matches(&start))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Counting;

    impl Source for Counting {
        fn read(&self, start: usize, into: &mut [f64]) -> io::Result<()> {
            (start..).zip(into).for_each(|(at, x)| *x = (at % 16_777_213) as f64);
            Ok(())
        }
    }

    #[test]
    fn every_element_is_where_a_worker_looks_for_it() {
        let shapes =
            [&[600, 181, 181][..], &[3, 5_000_001], &[2, 9_000_001], &[7, 5], &[0, 3], &[]];
        for (shape, precision) in shapes
            .into_iter()
            .zip([Precision::Single; 5])
            .chain([(shapes[0], Precision::Double), (shapes[5], Precision::Double)])
        {
            let source = Arc::new(Counting);
            let stream = Stream { shape: shape.into(), precision, source, version: None };
            let Hashed { digest: Digest { upload, .. }, checksum } =
                stream.hash_afresh("x").unwrap();
            let slabs = stream.slabs();
            let mut cutter = Cutter::new("x", &stream);
            let all = Vec::from_iter((0..upload.parts()).map(|n| cutter.part(n).unwrap())).concat();
            assert_eq!(ebbtide_protocol::Upload::of(&all), upload);
            let (mut found, mut at) = (vec![0.0; slabs.elements], 0);
            while at < found.len() {
                let (place, len) = slabs.locate(at);
                precision.widen(&all[place * precision.bytes()..], &mut found[at..at + len]);
                at += len;
            }
            let mut expected = vec![0.0; found.len()];
            Counting.read(0, &mut expected).unwrap();
            assert!(found == expected, "{shape:?}");
            assert_eq!(checksum, Hash::of(bytemuck::cast_slice(&expected)));
        }
    }
}
