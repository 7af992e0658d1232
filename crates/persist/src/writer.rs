//! Laying a value out as an older version would have, for a reader that knows no newer one.

use crate::schema::{Layout, Shape};
use postcard::de_flavors::Slice;
use serde::{Deserialize, Serialize};

type Result<T = ()> = std::result::Result<T, String>;

/// What becomes of a field that the older version lacks.
#[derive(Clone, Copy, PartialEq)]
pub enum NewFields {
    Dropped,
    /// Only one that is empty or zero is dropped.
    Refused,
}

pub struct Writer<'a> {
    pub new: &'a Layout,
    pub old: &'a Layout,
    pub new_fields: NewFields,
    pub input: postcard::Deserializer<'a, Slice<'a>>,
}

impl<'a> Writer<'a> {
    /// Takes a value of the shape `new`, and writes it in the shape `old`.
    pub fn copy(&mut self, new: &'a Shape, old: &'a Shape, out: &mut Vec<u8>) -> Result {
        use Shape::*;
        match (new, old) {
            (Named(name), _) => self.copy(&self.new[name], old, out),
            (_, Named(name)) => self.copy(new, &self.old[name], out),
            (Unit, Unit) => Ok(()),
            (Bool, Bool) | (Byte, Byte) => self.pass::<u8>(out).map(drop),
            (Unsigned, Unsigned) | (Signed, Signed) => self.pass::<u128>(out).map(drop),
            (Unsigned, Byte) => put(u8::try_from(self.take::<u64>()?).map_err(text)?, out),
            (Float, Float) => self.pass::<f64>(out).map(drop),
            (Text, Text) | (Bytes, Bytes) => {
                let bytes = self.take::<&[u8]>()?;
                put(bytes.len(), out).map(|()| out.extend(bytes))
            }
            (Option(new), Option(old)) | (List(new), List(old)) => {
                (0..self.pass::<u64>(out)?).try_for_each(|_| self.copy(new, old, out))
            }
            (Option(new), _) => match self.take()? {
                true => self.copy(new, old, out),
                false => Err("a value is missing".into()),
            },
            (Map(new_key, new), Map(old_key, old)) => (0..self.pass::<u64>(out)?)
                .try_for_each(|_| self.copy(new_key, old_key, out).and(self.copy(new, old, out))),
            (Array(len, new), Array(old_len, old)) if len == old_len => {
                (0..*len).try_for_each(|_| self.copy(new, old, out))
            }
            (Struct(new), Struct(old)) => self.fields(new, old, out),
            (Struct(new), Unit) => self.fields(new, &[], out),
            (Tuple(new), Tuple(old)) => self.elements(new, old, out),
            (Tuple(new), Unit) => self.elements(new, &[], out),
            (Tuple(new), lone) => self.elements(new, std::slice::from_ref(lone), out),
            (Enum(new), Enum(old)) => {
                let (name, new) = new.get(self.take::<usize>()?).ok_or("no variant is there")?;
                let index = old.iter().position(|(older, _)| older == name);
                let index = index.ok_or_else(|| format!("it has no `{name}`"))?;
                put(index, out).and(self.copy(new, &old[index].1, out))
            }
            _ => Err(format!("{old:?} has become {new:?}")),
        }
    }

    fn fields(
        &mut self,
        new: &'a [(String, Shape)],
        old: &'a [(String, Shape)],
        out: &mut Vec<u8>,
    ) -> Result {
        let mut written = vec![None; old.len()];
        for (name, shape) in new {
            match old.iter().position(|(older, _)| older == name) {
                Some(at) => self.copy(shape, &old[at].1, written[at].insert(Vec::new()))?,
                None => self.skip(name, shape)?,
            }
        }
        for (bytes, (name, shape)) in written.into_iter().zip(old) {
            let none = matches!(shape, Shape::Option(_)).then(|| vec![0]);
            out.extend(bytes.or(none).ok_or_else(|| format!("it needs `{name}`"))?);
        }
        Ok(())
    }

    fn elements(&mut self, new: &'a [Shape], old: &'a [Shape], out: &mut Vec<u8>) -> Result {
        let (kept, added) = new.split_at_checked(old.len()).ok_or("a tuple has shrunk")?;
        kept.iter().zip(old).try_for_each(|(new, old)| self.copy(new, old, out))?;
        added.iter().try_for_each(|shape| self.skip("a tuple's element", shape))
    }

    fn skip(&mut self, name: &str, shape: &'a Shape) -> Result {
        let (old, mut bytes) = (std::mem::replace(&mut self.old, self.new), Vec::new());
        self.copy(shape, shape, &mut bytes)?;
        self.old = old;
        let is_lost = self.new_fields == NewFields::Refused && bytes.iter().any(|&byte| byte != 0);
        if is_lost { Err(format!("it has no `{name}`")) } else { Ok(()) }
    }

    fn take<T: Deserialize<'a>>(&mut self) -> Result<T> {
        T::deserialize(&mut self.input).map_err(text)
    }

    fn pass<T: Copy + Serialize + Deserialize<'a>>(&mut self, out: &mut Vec<u8>) -> Result<T> {
        let value = self.take()?;
        put(value, out).map(|()| value)
    }
}

fn put(value: impl Serialize, out: &mut Vec<u8>) -> Result {
    postcard::to_io(&value, out).map(drop).map_err(text)
}

fn text(error: impl ToString) -> String {
    error.to_string()
}
