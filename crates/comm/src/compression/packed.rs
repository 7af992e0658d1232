//! Arrays that are stored for a while, packed as a payload with no past is: by their layers alone.

use super::bits;
use super::history::{History, Recipe};
use ebbtide_ir::Array;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::RangeInclusive;

/// Packing takes four times an array's memory, outside any budget, so a longer one stays plain.
const PACKED_LENS: RangeInclusive<usize> = super::LEAST_ELEMENTS..=1 << 17;

/// They are serialized in fewer bytes, with no loss. Only the same build can read them.
pub struct Packed(pub Vec<Array>);

#[derive(Serialize, Deserialize)]
enum Stored<'a> {
    Plain(Array),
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

/// Packs one array when its turn comes.
struct Packer<'a>(&'a Array);

impl Serialize for Packer<'_> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let (array, len) = (self.0, self.0.len());
        if !PACKED_LENS.contains(&len) {
            return Stored::Plain(array.clone()).serialize(to);
        }
        let (mut history, mut bytes) = (History::default(), Vec::new());
        let recipe = history.resized(len).recipe_for(array);
        let mut words = bytemuck::cast_slice(array).to_vec();
        history.advance(recipe, &mut words, |word, predicted| {
            std::mem::replace(word, bits::difference(*word, predicted))
        });
        bits::pack(&words, &mut bytes);
        Stored::Packed { len, recipe, bytes: &bytes }.serialize(to)
    }
}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.0.iter().map(Packer))
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let arrays = Vec::<Stored>::deserialize(from)?.into_iter().map(Stored::unpack);
        let arrays = arrays.collect::<Option<_>>();
        arrays.map(Self).ok_or_else(|| D::Error::custom("an array cannot be unpacked"))
    }
}

impl Stored<'_> {
    fn unpack(self) -> Option<Array> {
        match self {
            Self::Plain(array) => Some(array),
            Self::Packed { len, recipe, bytes } => {
                PACKED_LENS.contains(&len).then(|| History::default().unpack(len, recipe, bytes))?
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Dice;

    /// Checks every bit, and gives the stored bytes.
    fn store(elements: &[f64]) -> Vec<u8> {
        let bytes =
            postcard::to_stdvec(&Packed(vec![elements.into(), Array::scalar(1.0)])).unwrap();
        let Packed(arrays) = postcard::from_bytes(&bytes).unwrap();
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
            assert!(postcard::from_bytes::<Packed>(&bytes[..at]).is_err());
            for byte in [0, 1, 127, 255] {
                let damaged = [&bytes[..at], &[byte], &bytes[at + 1..]].concat();
                _ = postcard::from_bytes::<Packed>(&damaged);
            }
        }
    }
}
