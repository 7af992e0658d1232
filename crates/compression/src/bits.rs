//! Small differences in few bits.

/// This many words share a width, and so take that many bytes after the one that gives it.
const GROUP: usize = 8;
/// A wider word might not fit in one load, so it takes all its 64 bits.
const WIDEST: u32 = 56;

/// How many doubles lie between the two, with the direction in the lowest bit.
#[inline]
pub fn difference(element: u64, predicted: u64) -> u64 {
    let signed = ordered(element).wrapping_sub(ordered(predicted)) as i64;
    (signed << 1 ^ signed >> 63) as u64
}

#[inline]
pub fn restore(difference: u64, predicted: u64) -> u64 {
    let signed = difference >> 1 ^ (difference & 1).wrapping_neg();
    ordered(ordered(predicted).wrapping_add(signed))
}

/// Makes the two zeros neighbours. It is its own inverse.
#[inline]
fn ordered(bits: u64) -> u64 {
    bits ^ (bits as i64 >> 63) as u64 >> 1
}

pub fn width(word: u64) -> u32 {
    u64::BITS - word.leading_zeros()
}

pub fn pack(words: &[u64], bytes: &mut Vec<u8>) {
    let (groups, rest) = words.as_chunks::<GROUP>();
    let mut at = bytes.len();
    bytes.resize(at + size_of_val(words) + groups.len() + 8, 0);
    for group in groups {
        let width = width(group.iter().fold(0, |all, word| all | word));
        let width = if width > WIDEST { u64::BITS } else { width };
        let out = bytes[at..].first_chunk_mut::<{ 1 + 8 * GROUP + 8 }>().expect("room was made");
        out[0] = width as u8;
        if width > WIDEST {
            out[1..][..8 * GROUP].copy_from_slice(bytemuck::cast_slice(group));
        } else {
            let mut held = 0;
            for (bit, word) in (0..).map(|i| i * width).zip(group) {
                held |= word << (bit % 8);
                out[1 + bit as usize / 8..][..8].copy_from_slice(&held.to_le_bytes());
                held >>= (bit % 8 + width) / 8 * 8;
            }
        }
        at += 1 + width as usize;
    }
    bytes.truncate(at);
    bytes.extend_from_slice(bytemuck::cast_slice(rest));
}

/// `None` unless `bytes` hold exactly as many words.
pub fn unpack(mut bytes: &[u8], words: &mut [u64]) -> Option<()> {
    let (groups, rest) = words.as_chunks_mut::<GROUP>();
    let mut padded = [0; 8 * GROUP];
    for group in groups {
        let width = usize::from(*bytes.split_off_first()?);
        let ahead = bytes.first_chunk();
        let own = bytes.split_off(..width)?;
        if width > WIDEST as usize {
            copy(own, group)?;
            continue;
        }
        let own: &[u8; 8 * GROUP] = ahead.unwrap_or_else(|| {
            padded[..width].copy_from_slice(own);
            &padded
        });
        for (bit, word) in (0..).map(|i| i * width).zip(group) {
            let loaded = u64::from_le_bytes(*own[bit / 8..].first_chunk()?);
            *word = loaded >> (bit % 8) & ((1 << width) - 1);
        }
    }
    copy(bytes, rest)
}

fn copy(bytes: &[u8], words: &mut [u64]) -> Option<()> {
    (bytes.len() == size_of_val(words))
        .then(|| bytemuck::cast_slice_mut(words).copy_from_slice(bytes))
}
