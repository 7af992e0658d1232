//! A number that the workers of one node share, through a file that each of them maps.

use ebbtide_runtime::SharedCount;
use memmap2::MmapRaw;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;

pub struct MappedCount(MmapRaw);

impl MappedCount {
    /// An empty file holds 0.
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        file.set_len(size_of::<AtomicU64>() as u64)?;
        MmapRaw::map_raw(&file).map(Self)
    }
}

impl SharedCount for MappedCount {
    fn get(&self) -> &AtomicU64 {
        // SAFETY: the mapping is aligned and as long as the number, and is used in no other way.
        unsafe { AtomicU64::from_ptr(self.0.as_mut_ptr().cast()) }
    }
}
