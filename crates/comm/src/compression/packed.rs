//! Arrays that are stored for a while, packed as a payload with no past is: by their layers alone.
//! Only the same build can read them.

use crate::items::{put, take, take_bytes};
use ebbtide_compression::{History, Recipe};
use ebbtide_ir::Array;
use ebbtide_persist::damaged;
use serde::{Deserialize, Serialize, Serializer};
use std::io::{self, Read, Write};
use std::ops::RangeInclusive;

/// Packing takes four times an array's memory, outside any budget, so a longer one stays plain.
const PACKED_LENS: RangeInclusive<usize> = super::LEAST_ELEMENTS..=1 << 17;

#[derive(Serialize, Deserialize)]
enum Stored<'a> {
    /// Its elements follow. No memory is taken for them unless the length has its complement.
    Plain { len: usize, complement: usize },
    Packed {
        len: usize,
        recipe: Recipe,
        #[serde(serialize_with = "at_once")]
        bytes: &'a [u8],
    },
}

fn at_once<S: Serializer>(bytes: &[u8], to: S) -> Result<S::Ok, S::Error> {
    to.serialize_bytes(bytes)
}

pub fn write(arrays: &[Array], out: &mut dyn Write) -> io::Result<()> {
    put(&arrays.len(), out)?;
    arrays.iter().try_for_each(|array| write_one(array, out))
}

pub fn read(from: &mut dyn Read) -> io::Result<Vec<Array>> {
    (0..take::<usize>(from)?).map(|_| read_one(from)).collect()
}

fn write_one(array: &Array, out: &mut dyn Write) -> io::Result<()> {
    let len = array.len();
    if !PACKED_LENS.contains(&len) {
        put(&Stored::Plain { len, complement: !len }, out)?;
        return out.write_all(array.as_bytes());
    }
    let (mut history, mut bytes) = (History::default(), Vec::new());
    let recipe = history.resized(len).recipe_for(array);
    history.pack(recipe, array[..].into(), &mut bytes);
    put(&Stored::Packed { len, recipe, bytes: &bytes }, out)
}

fn read_one(from: &mut dyn Read) -> io::Result<Array> {
    let array = match postcard::from_bytes(&take_bytes(from)?).map_err(damaged)? {
        Stored::Plain { len, complement } if complement == !len => {
            let mut array = Array::scratch(len);
            from.read_exact(bytemuck::cast_slice_mut(array.make_mut()))?;
            Some(array)
        }
        Stored::Packed { len, recipe, bytes } if PACKED_LENS.contains(&len) => {
            History::default().unpack(len, recipe, bytes)
        }
        _ => None,
    };
    array.ok_or_else(|| damaged("an array cannot be unpacked"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Dice;

    /// Checks every bit, and gives the stored bytes.
    fn store(elements: &[f64]) -> Vec<u8> {
        let mut bytes = Vec::new();
        write(&[elements.into(), Array::scalar(1.0)], &mut bytes).unwrap();
        let arrays = read(&mut &bytes[..]).unwrap();
        assert_eq!(arrays[0].as_bytes(), bytemuck::cast_slice::<_, u8>(elements));
        assert_eq!(*arrays[1], [1.0]);
        bytes
    }

    fn field(layers: usize, columns: usize) -> Vec<f64> {
        let cell = |i: usize| ((i % columns).pow(2) as f64 + 0.01 * (i / columns) as f64).sin();
        (0..layers * columns).map(cell).collect()
    }

    #[test]
    fn any_bits_come_back() {
        let odd = [f64::NAN, -f64::NAN, f64::INFINITY, f64::MAX, f64::MIN, 5e-324, -0.0, 0.0];
        for seed in 0..300 {
            let mut dice = Dice::new(seed, 0);
            let mut elements = field(dice.below(20) as usize, dice.below(70) as usize);
            let rarity = 1 << dice.below(12);
            for element in &mut elements {
                match dice.below(rarity) {
                    0 => *element = f64::from_bits(dice.below(u64::MAX) >> dice.below(64)),
                    1 => *element = odd[dice.below(8) as usize],
                    _ => {}
                }
            }
            store(&elements);
        }
    }

    #[test]
    fn smooth_layers_and_zeros_shrink_unless_the_array_is_long() {
        assert!(store(&field(32, 40)).len() < 32 * 40 * 4);
        let most = *PACKED_LENS.end();
        assert!(store(&vec![0.0; most]).len() < most / 4);
        assert!(store(&vec![0.0; most + 1]).len() > 8 * most);
    }

    #[test]
    fn damage_is_an_error_or_other_numbers_but_no_panic() {
        let bytes = store(&field(6, 20));
        for at in 0..bytes.len() {
            assert!(read(&mut &bytes[..at]).is_err());
            for byte in [0, 1, 127, 255] {
                let damaged = [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
                _ = read(&mut &damaged[..]);
            }
        }
    }
}
