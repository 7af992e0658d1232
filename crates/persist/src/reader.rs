//! Reading an older layout as if it described itself. Serde then does the rest: fields and variants
//! go by name, `#[serde(default)]` fills what is new, and `#[serde(rename)]` keeps an old name.

use crate::schema::{Layout, Shape};
use postcard::de_flavors::Flavor;
use serde::de::value::{Error, StrDeserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Error as _, Visitor};
use serde::{Deserialize, Deserializer, forward_to_deserialize_any};

type Result<T> = std::result::Result<T, Error>;

pub struct Reader<'de, F: Flavor<'de>> {
    layout: &'de Layout,
    /// With `None`, any field may be unknown.
    retired: Option<&'de [&'de str]>,
    input: postcard::Deserializer<'de, F>,
    /// The struct and the field that were last begun.
    place: (&'de str, &'de str),
}

impl<'de, F: Flavor<'de> + 'de> Reader<'de, F> {
    pub fn new(layout: &'de Layout, retired: Option<&'de [&'de str]>, input: F) -> Self {
        Self { layout, retired, input: postcard::Deserializer::from_flavor(input), place: ("", "") }
    }

    pub fn read<T: DeserializeOwned>(mut self, root: &str) -> Result<T> {
        let shape = &self.layout[root];
        T::deserialize(self.value(shape))
    }

    fn value(&mut self, shape: &'de Shape) -> Value<'_, 'de, F> {
        let (name, shape) = match shape {
            Shape::Named(name) => (&**name, &self.layout[name]),
            shape => ("", shape),
        };
        Value { reader: self, name, shape, is_skipped: false }
    }

    fn take<T: Deserialize<'de>>(&mut self) -> Result<T> {
        T::deserialize(&mut self.input).map_err(Error::custom)
    }
}

/// The next value of the input.
struct Value<'a, 'de, F: Flavor<'de>> {
    reader: &'a mut Reader<'de, F>,
    name: &'de str,
    shape: &'de Shape,
    /// Whether it is part of a retired field.
    is_skipped: bool,
}

impl<'de, F: Flavor<'de> + 'de> Value<'_, 'de, F> {
    fn part(&mut self, shape: &'de Shape) -> Value<'_, 'de, F> {
        Value { is_skipped: self.is_skipped, ..self.reader.value(shape) }
    }

    /// Visits `len` elements, whose shapes go round and round.
    fn visit_seq<V: Visitor<'de>>(
        self,
        shapes: &'de [Shape],
        len: usize,
        visitor: V,
    ) -> Result<V::Value> {
        let mut elements = Elements { whole: self, shapes: shapes.iter().cycle().take(len) };
        let value = visitor.visit_seq(&mut elements)?;
        elements.shapes.next().map_or(Ok(value), |_| Err(Error::custom("a tuple has shrunk")))
    }
}

impl<'de, F: Flavor<'de> + 'de> Deserializer<'de> for Value<'_, 'de, F> {
    type Error = Error;

    fn deserialize_any<V: Visitor<'de>>(mut self, visitor: V) -> Result<V::Value> {
        use std::slice::from_ref;
        match self.shape {
            Shape::Unit => visitor.visit_unit(),
            Shape::Bool => visitor.visit_bool(self.reader.take()?),
            Shape::Byte => visitor.visit_u8(self.reader.take()?),
            Shape::Unsigned => match self.reader.take::<u128>()? {
                wide if wide > u64::MAX.into() => visitor.visit_u128(wide),
                narrow => visitor.visit_u64(narrow as u64),
            },
            Shape::Signed => visitor.visit_i64(self.reader.take()?),
            Shape::Float => visitor.visit_f64(self.reader.take()?),
            Shape::Text => visitor.visit_borrowed_str(self.reader.take()?),
            Shape::Bytes => visitor.visit_borrowed_bytes(self.reader.take()?),
            Shape::Option(shape) => match self.reader.take()? {
                true => visitor.visit_some(self.part(shape)),
                false => visitor.visit_none(),
            },
            Shape::List(shape) => {
                let len = self.reader.take()?;
                self.visit_seq(from_ref(shape), len, visitor)
            }
            Shape::Array(len, shape) => self.visit_seq(from_ref(shape), *len, visitor),
            Shape::Tuple(shapes) => self.visit_seq(shapes, shapes.len(), visitor),
            Shape::Map(key, value) => {
                let left = self.reader.take()?;
                visitor.visit_map(Entries { whole: self, key, value, left })
            }
            Shape::Struct(fields) => visitor.visit_map(Fields { whole: self, fields }),
            Shape::Enum(_) => visitor.visit_enum(self),
            Shape::Named(_) => unreachable!("names are looked up as a value begins"),
        }
    }

    /// A value may have become optional.
    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.shape {
            Shape::Option(_) => self.deserialize_any(visitor),
            _ => visitor.visit_some(self),
        }
    }

    /// As in postcard, a reader may leave the end of a value unread.
    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        Self { is_skipped: true, ..self }.deserialize_any(de::IgnoredAny)?;
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let place = format!("{}.{}", self.reader.place.0, self.reader.place.1);
        if !self.is_skipped && self.reader.retired.is_some_and(|all| !all.contains(&&*place)) {
            return Err(Error::custom(format!("`{place}` is gone, but has not been retired")));
        }
        Self { is_skipped: true, ..self }.deserialize_any(visitor)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    forward_to_deserialize_any! {
        bool i8 i16 i32 i64 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf unit_struct
        seq tuple tuple_struct map struct enum identifier
    }
}

struct Elements<'a, 'de, F: Flavor<'de>, I> {
    whole: Value<'a, 'de, F>,
    shapes: I,
}

impl<'de, F: Flavor<'de> + 'de, I: Iterator<Item = &'de Shape>> de::SeqAccess<'de>
    for Elements<'_, 'de, F, I>
{
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.shapes.next().map(|shape| seed.deserialize(self.whole.part(shape))).transpose()
    }
}

struct Entries<'a, 'de, F: Flavor<'de>> {
    whole: Value<'a, 'de, F>,
    key: &'de Shape,
    value: &'de Shape,
    left: usize,
}

impl<'de, F: Flavor<'de> + 'de> de::MapAccess<'de> for Entries<'_, 'de, F> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(self.whole.part(self.key)).map(Some)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.whole.part(self.value))
    }
}

struct Fields<'a, 'de, F: Flavor<'de>> {
    whole: Value<'a, 'de, F>,
    fields: &'de [(String, Shape)],
}

impl<'de, F: Flavor<'de> + 'de> de::MapAccess<'de> for Fields<'_, 'de, F> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.fields
            .first()
            .map(|(name, _)| seed.deserialize(StrDeserializer::new(name)))
            .transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        let (name, shape) = self.fields.split_off_first().expect("its name has been read");
        self.whole.reader.place = (self.whole.name, name);
        seed.deserialize(self.whole.part(shape))
    }
}

impl<'a, 'de, F: Flavor<'de> + 'de> de::EnumAccess<'de> for Value<'a, 'de, F> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        let Shape::Enum(variants) = self.shape else { unreachable!("only enums are so visited") };
        let variant = variants.get(self.reader.take::<usize>()?);
        let (name, shape) = variant.ok_or_else(|| Error::custom("there is no such variant"))?;
        let contents = Self { is_skipped: self.is_skipped, ..self.reader.value(shape) };
        let owner = if contents.name.is_empty() { name } else { contents.name };
        Ok((seed.deserialize(StrDeserializer::new(name))?, Self { name: owner, ..contents }))
    }
}

/// A variant may have gained fields with defaults, even if it had none or one.
impl<'de, F: Flavor<'de> + 'de> de::VariantAccess<'de> for Value<'_, 'de, F> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        let is_empty = self.is_skipped || *self.shape == Shape::Unit;
        if is_empty { <()>::deserialize(self) } else { Err(Error::custom("a variant is emptied")) }
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        match self.shape {
            Shape::Tuple(_) => self.deserialize_any(visitor),
            Shape::Unit => self.visit_seq(&[], 0, visitor),
            lone => self.visit_seq(std::slice::from_ref(lone), 1, visitor),
        }
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value> {
        match self.shape {
            Shape::Unit => visitor.visit_map(Fields { whole: self, fields: &[] }),
            _ => self.deserialize_any(visitor),
        }
    }
}
