//! A volume that keeps little in the system's cache, on machines where fresh pages are dear.
//!
//! A virtual machine's host may have to supply each page that the cache grows by, which takes ten times
//! as long as filling it. Pages that the cache has just given up cost nothing. See `journal/fresh-pages.md`.

use crate::{Volume, lock};
use ebbtide_contract::PacedFile;
use rustix::fs::Advice;
use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::sync::{Arc, Mutex, mpsc};

/// The cache has pages of up to half of this, and gives up only whole ones.
const CHUNK_BYTES: u64 = 4 << 20;
/// A chunk leaves the cache once so many others have been used after it. The disk has it by then.
const HELD_CHUNKS: usize = 64;
/// Of the processor's time for a byte, over a whole probe. With cheap pages it is about 0.5.
const DEAR_NS: f64 = 1.5;
const PROBE_BYTES: u64 = 32 << 20;

#[derive(Debug)]
pub struct Recycled {
    file: PacedFile,
    state: Mutex<State>,
}

#[derive(Debug)]
enum State {
    /// The bytes and the nanoseconds of the latest writes.
    Probing([u64; 2]),
    /// With a thread that releases chunks, since that may wait for the disk.
    Recycling(Chunks, mpsc::Sender<u64>),
}

/// By their numbers, with the one that was used last at the back.
#[derive(Debug, Default)]
struct Chunks(VecDeque<u64>);

impl Chunks {
    /// Gives one to release.
    fn touch(&mut self, chunk: u64) -> Option<u64> {
        self.0.retain(|&other| other != chunk);
        self.0.push_back(chunk);
        (self.0.len() > HELD_CHUNKS).then(|| self.0.pop_front())?
    }
}

impl Recycled {
    pub fn new(file: File) -> Self {
        Self { file: PacedFile::new(file), state: State::Probing([0; 2]).into() }
    }

    fn touch(&self, offset: u64, len: u64) {
        if let State::Recycling(chunks, releases) = &mut *lock(&self.state) {
            let due = chunks_of(offset, len).flat_map(|chunk| chunks.touch(chunk));
            due.for_each(|chunk| _ = releases.send(chunk));
        }
    }

    fn probe(&self, len: u64, took_ns: u64) {
        let state = &mut *lock(&self.state);
        let State::Probing([bytes, ns]) = state else { return };
        (*bytes, *ns) = (*bytes + len, *ns + took_ns);
        if *bytes >= PROBE_BYTES {
            let is_dear = *ns as f64 > DEAR_NS * *bytes as f64;
            *state = is_dear.then(|| self.recycling()).flatten().unwrap_or(State::Probing([0; 2]));
        }
    }

    fn recycling(&self) -> Option<State> {
        let ((releases, due), file) = (mpsc::channel(), Arc::downgrade(self.file.file()));
        let release = move |chunk: u64| {
            let (offset, len) = (chunk * CHUNK_BYTES, NonZero::new(CHUNK_BYTES));
            _ = file.upgrade().map(|it| rustix::fs::fadvise(it, offset, len, Advice::DontNeed));
        };
        let thread = std::thread::Builder::new().name("recycling".into());
        thread.spawn(move || due.into_iter().for_each(release)).ok()?;
        Some(State::Recycling(Chunks::default(), releases))
    }
}

impl Volume for Recycled {
    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (before, len) = (own_ns(), bytes.len() as u64);
        self.file.write_at(offset, bytes)?;
        self.probe(len, own_ns() - before);
        self.touch(offset, len);
        Ok(())
    }

    fn read(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.touch(offset, bytes.len() as u64);
        Volume::read(&**self.file.file(), offset, bytes)
    }

    fn expect(&self, offset: u64, len: u64) {
        // These stay until they have been read.
        if let State::Recycling(chunks, _) = &mut *lock(&self.state) {
            chunks.0.retain(|chunk| !chunks_of(offset, len).contains(chunk));
        }
        self.file.file().expect(offset, len);
    }

    fn clear(&self) {
        self.file.file().clear();
    }

    fn free_bytes(&self) -> u64 {
        self.file.file().free_bytes()
    }

    fn keeps_up(&self) -> bool {
        self.file.keeps_up()
    }

    fn held_bytes(&self) -> u64 {
        self.file.file().held_bytes()
    }
}

fn chunks_of(offset: u64, len: u64) -> Range<u64> {
    offset / CHUNK_BYTES..offset.saturating_add(len).div_ceil(CHUNK_BYTES)
}

/// This thread's, so that neither a slow disk nor a crowded core passes for dear pages.
fn own_ns() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only the time.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

#[test]
fn a_chunk_is_released_when_it_is_long_unused() {
    let (mut chunks, mut released) = (Chunks::default(), Vec::new());
    for chunk in 1..=100 {
        released.extend(chunks.touch(chunk).into_iter().chain(chunks.touch(0)));
    }
    assert_eq!(released, Vec::from_iter(1..=37));
}
