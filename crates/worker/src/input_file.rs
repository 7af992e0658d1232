//! Reading a node's copy of an input, and checking its pages.

use super::{PAGE_BYTES, STORED_PAGE_BYTES, page_checksum};
use ebbtide_comm::Volume;
use ebbtide_protocol::{InputSpec, Slabs};
use ebbtide_runtime::{Input, Source};
use rayon::prelude::*;
use std::io;
use std::sync::Arc;

/// Bounds what a read needs besides the array that it fills.
const PAGES_AT_ONCE: usize = 16;
/// A block reads a whole field at once, while its other threads wait. Each can take so much of it.
const SHARE_ELEMENTS: usize = 1 << 20;

struct InputFile<V>(V, Slabs);

pub fn open_input(input: &InputSpec, file: impl Volume + 'static) -> Input {
    Input { shape: input.shape.clone(), source: Arc::new(InputFile(file, input.slabs())) }
}

impl<V: Volume> Source for InputFile<V> {
    fn read(&self, start: usize, into: &mut [f64]) -> io::Result<()> {
        if into.len() >= 2 * SHARE_ELEMENTS {
            let shares = into.par_chunks_mut(SHARE_ELEMENTS).enumerate();
            return shares.try_for_each(|(nth, own)| self.read(start + nth * SHARE_ELEMENTS, own));
        }
        let mut done = 0;
        while done < into.len() {
            let (place, together) = self.1.locate(start + done);
            let end = into.len().min(done + together);
            self.read_run(place, &mut into[done..end])?;
            done = end;
        }
        Ok(())
    }
}

impl<V: Volume> InputFile<V> {
    fn read_run(&self, place: usize, mut into: &mut [f64]) -> io::Result<()> {
        let (precision, width) = (self.1.precision, self.1.precision.bytes());
        let (mut at, end, mut stored) = (place * width, (place + into.len()) * width, Vec::new());
        while at < end {
            let first = at / PAGE_BYTES;
            let count = PAGES_AT_ONCE.min(end.div_ceil(PAGE_BYTES) - first);
            stored.resize(count * STORED_PAGE_BYTES, 0);
            self.0.read((first * STORED_PAGE_BYTES) as u64, &mut stored)?;
            for (number, stored) in (first..).zip(stored.chunks(STORED_PAGE_BYTES)) {
                let (page, expected) = stored.split_at(PAGE_BYTES);
                if page_checksum(number, page) != expected {
                    return Err(io::Error::other("the node's copy of it is damaged"));
                }
                let bytes = &page[at % PAGE_BYTES..];
                let some;
                (some, into) = into.split_at_mut((end - at).min(bytes.len()) / width);
                precision.widen(bytes, some);
                at += some.len() * width;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::paginate;
    use ebbtide_comm::testing::MemoryVolume;

    fn stored(elements: &[f64]) -> InputFile<MemoryVolume> {
        let (head, tail) = bytemuck::cast_slice(elements).split_at(2 * PAGE_BYTES);
        let volume = MemoryVolume::default();
        volume.write(0, &[paginate(0, head), paginate(head.len(), tail)].concat()).unwrap();
        InputFile(volume, Slabs::new(&[elements.len()], None))
    }

    #[test]
    fn any_run_reads_back() {
        let elements: Vec<_> = (0..5000).map(f64::from).collect();
        let file = stored(&elements);
        for run in [0..0, 7..7, 0..5000, 1..2, 127..129, 128..256, 100..4321, 4999..5000] {
            let mut found = vec![-1.0; run.len()];
            file.read(run.start, &mut found).unwrap();
            assert_eq!(found, elements[run]);
        }
    }

    #[test]
    fn no_flipped_bit_or_misplaced_page_is_read() {
        let file = stored(&Vec::from_iter((0..300).map(f64::from)));
        let is_read = || file.read(0, &mut [0.0; 300]).is_ok();
        for at in 0..3 * STORED_PAGE_BYTES {
            file.0.bytes()[at] ^= 1;
            assert!(!is_read(), "{at}");
            file.0.bytes()[at] ^= 1;
        }
        assert!(is_read());
        file.0.bytes().rotate_left(STORED_PAGE_BYTES);
        assert!(!is_read());
    }
}
