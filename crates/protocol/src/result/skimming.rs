//! Finds the arrays of a stored result without reading them. A map of the file would do, but a batch
//! system's limit on memory counts all that is mapped.

use super::{OnDisk, Saved};
use crate::stored::{Roots, SCHEMA, Stored};
use crate::{At, Error, Result};
use postcard::Error::DeserializeUnexpectedEnd as Short;
use postcard::de_flavors::Flavor;
use serde::{Deserialize, Deserializer};
use std::cell::Cell;
use std::fs::File;
use std::io::{BufReader, Read, Seek};
use std::sync::Arc;

thread_local! {
    /// Whether the next bytes are an array's elements. Serde gives a field no other way to say so.
    static SKIPS: Cell<bool> = const { Cell::new(false) };
}

/// A `Tensor`, with the offset of its elements in their place.
#[derive(Deserialize)]
#[serde(rename = "Tensor")]
pub struct Placed {
    pub shape: Vec<usize>,
    #[serde(rename = "elements", deserialize_with = "offset")]
    pub offset: u64,
}

fn offset<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    SKIPS.set(true);
    let bytes = <&[u8]>::deserialize(from);
    SKIPS.set(false);
    Ok(u64::from_le_bytes(bytes?.try_into().map_err(serde::de::Error::custom)?))
}

/// Memory that is lent out for as long as the decoding lasts, in pages that double.
#[derive(Default)]
struct Page {
    bytes: Vec<u8>,
    next: Option<Box<Page>>,
}

struct Skimmer<'de, R> {
    file: R,
    at: u64,
    len: u64,
    free: &'de mut [u8],
    lent: usize,
    unused: Option<&'de mut Page>,
}

impl<'de, R> Skimmer<'de, R> {
    fn lend(&mut self, len: usize) -> &'de mut [u8] {
        self.lent += len;
        if self.free.len() < len {
            let Page { bytes, next } = self.unused.take().expect("each page adds another");
            bytes.resize(self.lent, 0);
            (self.free, self.unused) = (bytes, Some(&mut **next.insert(Box::default())));
        }
        self.free.split_off_mut(..len).expect("the page has room")
    }
}

impl<'de, R: Read + Seek + 'de> Flavor<'de> for Skimmer<'de, R> {
    type Remainder = Self;
    type Source = ();

    fn pop(&mut self) -> postcard::Result<u8> {
        let mut byte = [0];
        self.file.read_exact(&mut byte).or(Err(Short))?;
        self.at += 1;
        Ok(byte[0])
    }

    fn try_take_n(&mut self, len: usize) -> postcard::Result<&'de [u8]> {
        let start = self.at;
        self.at = start.checked_add(len as u64).filter(|&end| end <= self.len).ok_or(Short)?;
        let bytes = self.lend(if SKIPS.get() { size_of_val(&start) } else { len });
        let read = if SKIPS.get() {
            bytes.copy_from_slice(&start.to_le_bytes());
            self.file.seek_relative(len as i64)
        } else {
            self.file.read_exact(bytes)
        };
        read.map(|()| &*bytes).or(Err(Short))
    }

    fn finalize(self) -> postcard::Result<Self> {
        Ok(self)
    }
}

impl Saved<Placed> {
    /// Of a stored result of any release, which has `len` bytes from here on.
    pub fn skim(file: impl Read + Seek, len: u64) -> Result<Self> {
        let mut page = Page::default();
        let input = Skimmer { file, at: 0, len, free: &mut [], lent: 0, unused: Some(&mut page) };
        let mut input = postcard::Deserializer::from_flavor(input);
        let version = u32::deserialize(&mut input).map_err(Error::rejected)?;
        let (root, rest) =
            (<Saved as Stored<Roots>>::NAME, input.finalize().map_err(Error::rejected)?);
        SCHEMA.decode_from(version, root, rest).map_err(Error::rejected)
    }
}

impl Saved<OnDisk> {
    /// Opens a stored result of any release, whose checksum was right.
    pub fn open(mut file: File) -> Result<Self> {
        let len = file.rewind().and_then(|()| file.metadata()).at("a result's file")?.len();
        let (saved, file) = (Saved::skim(BufReader::new(&file), len)?, Arc::new(file));
        Ok(saved.map(|Placed { shape, offset }| OnDisk { offset, shape, file: file.clone() }))
    }
}
