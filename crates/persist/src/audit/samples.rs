//! Values as an older version would have written them.

use super::TEXT;
use crate::schema::{Layout, Shape};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// The variants that no sample has had, of each enum that has been met.
pub type Unused<'a> = BTreeMap<&'a str, BTreeSet<usize>>;

/// Encoded values, which between them have every field and variant that the root can have.
pub fn covering<'a>(layout: &'a Layout, root: &str, unused: &mut Unused<'a>) -> Vec<Vec<u8>> {
    let (dice, within, bytes) = (fastrand::Rng::with_seed(0), vec![], vec![]);
    let mut writer = Writer { layout, dice, unused, within, bytes };
    let mut samples = Vec::new();
    while samples.is_empty() || writer.unused.values().any(|variants| !variants.is_empty()) {
        writer.write(&layout[root], false);
        samples.push(std::mem::take(&mut writer.bytes));
    }
    samples
}

struct Writer<'a, 'b> {
    layout: &'a Layout,
    dice: fastrand::Rng,
    unused: &'b mut Unused<'a>,
    within: Vec<&'a str>,
    bytes: Vec<u8>,
}

impl<'a> Writer<'a, '_> {
    /// A type within itself is `least`: it has no elements, so that it ends.
    fn write(&mut self, shape: &'a Shape, least: bool) {
        match shape {
            Shape::Unit => {}
            Shape::Bool | Shape::Byte | Shape::Unsigned | Shape::Signed | Shape::Bytes => {
                self.put(0)
            }
            Shape::Float => self.put(0.0),
            Shape::Text => self.put(TEXT),
            Shape::Option(_) | Shape::List(_) | Shape::Map(..) if least => self.put(0),
            Shape::Option(element) | Shape::List(element) => {
                self.put(1u8);
                self.write(element, least);
            }
            Shape::Map(key, value) => {
                self.put(1u8);
                self.write(key, least);
                self.write(value, least);
            }
            Shape::Array(len, element) => (0..*len).for_each(|_| self.write(element, least)),
            Shape::Tuple(shapes) => shapes.iter().for_each(|shape| self.write(shape, least)),
            Shape::Struct(fields) => fields.iter().for_each(|(_, shape)| self.write(shape, least)),
            Shape::Enum(variants) => {
                let index = if least { 0 } else { self.choose(variants.len()) };
                self.put(index);
                self.write(&variants[index].1, least);
            }
            Shape::Named(name) => {
                let least = least || self.within.contains(&&**name);
                self.within.push(name);
                self.write(&self.layout[name], least);
                self.within.pop();
            }
        }
    }

    fn choose(&mut self, count: usize) -> usize {
        let name = self.within.last().expect("every enum has a name");
        let unused = self.unused.entry(name).or_insert_with(|| (0..count).collect());
        unused.pop_first().unwrap_or_else(|| self.dice.usize(..count))
    }

    fn put(&mut self, value: impl Serialize) {
        postcard::to_io(&value, &mut self.bytes).expect("memory can be written");
    }
}
