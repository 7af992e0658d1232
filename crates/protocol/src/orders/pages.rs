//! A node's copy of an input, which its workers share. A streamed input is read from it for hours,
//! and the disk may change it meanwhile, so every page ends in a checksum.

use twox_hash::XxHash3_64;

/// Small, since a rank reads its tile in short rows.
pub const PAGE_BYTES: usize = 1 << 10;
pub const STORED_PAGE_BYTES: usize = PAGE_BYTES + size_of::<u64>();

/// What is stored for the part of an input that begins at byte `start`, which must begin a page.
pub fn paginate(start: usize, bytes: &[u8]) -> Vec<u8> {
    assert!(start.is_multiple_of(PAGE_BYTES), "only an input's last page may be short");
    let mut stored = vec![0; bytes.len().div_ceil(PAGE_BYTES) * STORED_PAGE_BYTES];
    let pages = bytes.chunks(PAGE_BYTES).zip(stored.chunks_mut(STORED_PAGE_BYTES));
    for (number, (bytes, stored)) in (start / PAGE_BYTES..).zip(pages) {
        let (page, end) = stored.split_at_mut(PAGE_BYTES);
        page[..bytes.len()].copy_from_slice(bytes);
        end.copy_from_slice(&page_checksum(number, page));
    }
    stored
}

/// Where in the file that part goes.
pub fn place_of(start: usize) -> u64 {
    (start / PAGE_BYTES * STORED_PAGE_BYTES) as u64
}

/// It takes in the page's number, so that no other page will do.
pub fn page_checksum(number: usize, page: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(number as u64, page).to_le_bytes()
}
