//! Finding a type's layout, by noting what it asks for as it is deserialized.

use super::TEXT;
use crate::schema::{Layout, Shape};
use serde::Deserializer;
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Error as _, Visitor};
use std::any::type_name;
use std::collections::BTreeMap;

type Result<T> = std::result::Result<T, Error>;
type Names = &'static [&'static str];

pub struct Tracer {
    dice: fastrand::Rng,
    /// By the Rust type, since many share a name.
    names: BTreeMap<&'static str, String>,
    structs: Layout,
    enums: BTreeMap<String, Vec<(String, Option<Shape>)>>,
    within: Vec<String>,
    /// Within a type that is within itself, nothing is noted and lists are empty, so that it ends.
    is_least: bool,
    /// That of the value which has just been read.
    shape: Shape,
}

impl Default for Tracer {
    fn default() -> Self {
        let (names, structs, enums, within) = Default::default();
        let dice = fastrand::Rng::with_seed(0);
        Self { dice, names, structs, enums, within, is_least: false, shape: Shape::Unit }
    }
}

impl Tracer {
    /// A value has one variant of each enum, so it takes many to meet them all.
    pub fn trace<T: DeserializeOwned>(&mut self) -> Shape {
        loop {
            if let Err(why) = T::deserialize(&mut *self) {
                panic!("{} cannot be stored: {why}, in {:?}", type_name::<T>(), self.within);
            }
            if self.enums.values().flatten().all(|(_, shape)| shape.is_some()) {
                return self.shape.clone();
            }
        }
    }

    pub fn layout(&self) -> Layout {
        let enums = self.enums.iter().map(|(name, variants)| {
            let traced = variants.iter().cloned().filter_map(|(name, shape)| Some((name, shape?)));
            (name.clone(), Shape::Enum(traced.collect()))
        });
        enums.chain(self.structs.clone()).collect()
    }

    fn named<T>(
        &mut self,
        name: &str,
        read: impl FnOnce(&mut Self, &str) -> Result<T>,
    ) -> Result<T> {
        let namesakes = self.names.values().filter(|n| n.trim_end_matches('\'') == name).count();
        let unique = || format!("{name}{}", "'".repeat(namesakes));
        let name = self.names.entry(type_name::<T>()).or_insert_with(unique).clone();
        let was_least = self.is_least;
        self.is_least |= self.within.contains(&name);
        self.within.push(name.clone());
        let value = read(self, &name)?;
        self.within.pop();
        (self.is_least, self.shape) = (was_least, Shape::Named(name));
        Ok(value)
    }

    /// Lets `visit` read `len` values, and makes one shape of theirs.
    fn parts<T>(
        &mut self,
        len: usize,
        visit: impl FnOnce(&mut Parts) -> Result<T>,
        whole: impl FnOnce(Vec<Shape>) -> Shape,
    ) -> Result<T> {
        let mut parts = Parts { tracer: self, len, shapes: Vec::new() };
        let (value, shapes) = (visit(&mut parts)?, parts.shapes);
        self.shape = if self.is_least { Shape::Unit } else { whole(shapes) };
        Ok(value)
    }

    fn fields<'de, V: Visitor<'de>>(&mut self, names: Names, visitor: V) -> Result<V::Value> {
        let fields = |shapes: Vec<Shape>| {
            // Serde lists aliases among the names, and does not say which they are.
            assert_eq!(shapes.len(), names.len(), "use `rename`, not `alias`, in {names:?}");
            Shape::Struct(names.iter().map(|&name| name.into()).zip(shapes).collect())
        };
        self.parts(names.len(), |parts| visitor.visit_seq(parts), fields)
    }
}

macro_rules! primitives {
    ($($method:ident)+ => $shape:ident, $visit:ident($($value:expr)?)) => {
        primitives!(@each $($method)+ => $shape, $visit, ($($value)?));
    };
    (@each $($method:ident)+ => $shape:ident, $visit:ident, $arguments:tt) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            self.shape = Shape::$shape;
            visitor.$visit $arguments
        }
    )+};
}

impl<'de> Deserializer<'de> for &mut Tracer {
    type Error = Error;

    primitives!(deserialize_unit => Unit, visit_unit());
    primitives!(deserialize_bool => Bool, visit_bool(false));
    primitives!(deserialize_u8 => Byte, visit_u8(0));
    primitives!(deserialize_u16 deserialize_u32 deserialize_u64 deserialize_u128 => Unsigned, visit_u64(0));
    primitives!(deserialize_i16 deserialize_i32 deserialize_i64 => Signed, visit_i64(0));
    primitives!(deserialize_f64 => Float, visit_f64(0.0));
    primitives!(deserialize_str deserialize_string => Text, visit_borrowed_str(TEXT));
    primitives!(deserialize_bytes deserialize_byte_buf => Bytes, visit_borrowed_bytes(&[]));
    serde::forward_to_deserialize_any!(i8 f32 char unit_struct identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::custom(format!("{} has no shape", type_name::<V::Value>())))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let value =
            if self.is_least { visitor.visit_none() } else { visitor.visit_some(&mut *self) };
        self.shape = Shape::Option(self.shape.clone().into());
        value
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let list = |shapes: Vec<Shape>| Shape::List(shapes[0].clone().into());
        self.parts(usize::from(!self.is_least), |parts| visitor.visit_seq(parts), list)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let map =
            |shapes: Vec<Shape>| Shape::Map(shapes[0].clone().into(), shapes[1].clone().into());
        self.parts(2 * usize::from(!self.is_least), |parts| visitor.visit_map(parts), map)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value> {
        let tuple = |shapes: Vec<Shape>| match len > 4 && shapes.iter().all(|s| *s == shapes[0]) {
            true => Shape::Array(len, shapes[0].clone().into()),
            false => Shape::Tuple(shapes),
        };
        self.parts(len, |parts| visitor.visit_seq(parts), tuple)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        fields: Names,
        visitor: V,
    ) -> Result<V::Value> {
        self.named(name, |tracer, name| {
            let value = tracer.fields(fields, visitor)?;
            if !tracer.is_least {
                tracer.structs.insert(name.into(), tracer.shape.clone());
            }
            Ok(value)
        })
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: Names,
        visitor: V,
    ) -> Result<V::Value> {
        self.named(name, |tracer, name| {
            if tracer.is_least {
                return visitor.visit_enum(Variant(tracer, 0));
            }
            let untraced = || variants.iter().map(|&name| (name.into(), None)).collect();
            let known = tracer.enums.entry(name.into()).or_insert_with(untraced);
            let index = known.iter().position(|(_, shape)| shape.is_none());
            let index = index.unwrap_or_else(|| tracer.dice.usize(..variants.len()));
            let value = visitor.visit_enum(Variant(tracer, index as u32))?;
            tracer.enums.entry(name.into()).or_default()[index].1 = Some(tracer.shape.clone());
            Ok(value)
        })
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Parts<'a> {
    tracer: &'a mut Tracer,
    len: usize,
    shapes: Vec<Shape>,
}

impl<'de> de::SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        (self.shapes.len() < self.len)
            .then(|| de::MapAccess::next_value_seed(self, seed))
            .transpose()
    }
}

impl<'de> de::MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        let value = seed.deserialize(&mut *self.tracer)?;
        self.shapes.push(self.tracer.shape.clone());
        Ok(value)
    }
}

struct Variant<'a>(&'a mut Tracer, u32);

impl<'de> de::EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(U32Deserializer::new(self.1))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        self.0.shape = Shape::Unit;
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value> {
        self.0.parts(len, |parts| visitor.visit_seq(parts), Shape::Tuple)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: Names, visitor: V) -> Result<V::Value> {
        self.0.fields(fields, visitor)
    }
}
