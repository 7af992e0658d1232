//! The layouts that a stored format has had.

use crate::reader::Reader;
use crate::unknown;
use crate::writer::{NewFields, Writer};
use postcard::de_flavors::{Flavor, Slice};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::sync::{Mutex, OnceLock};

/// How a value is laid out. Integers wider than a byte are all written alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Shape {
    Unit,
    Bool,
    Byte,
    Unsigned,
    Signed,
    Float,
    Text,
    Bytes,
    Option(Box<Shape>),
    List(Box<Shape>),
    Map(Box<Shape>, Box<Shape>),
    Array(usize, Box<Shape>),
    Tuple(Vec<Shape>),
    Struct(Vec<(String, Shape)>),
    Enum(Vec<(String, Shape)>),
    #[serde(untagged)]
    Named(String),
}

/// One version's structs and enums, and the *roots*, which are the values that are stored whole.
pub type Layout = BTreeMap<String, Shape>;

/// A line of a schema's file: from this version on, this name has this shape.
pub type Line = (u32, String, Shape);

pub struct Schema {
    /// Within its crate.
    pub(crate) path: &'static str,
    text: &'static str,
    /// Fields that older versions stored and that are no longer wanted, as `Struct.field`. Any other
    /// that a type lacks is an error, so that a new name cannot lose a value.
    retired: &'static [&'static str],
    layouts: OnceLock<BTreeMap<u32, Layout>>,
    /// What has been [learnt](Self::learn) of later versions.
    later: Mutex<Option<&'static Schema>>,
}

/// The [`Schema`] in a file of the calling crate, with any fields that have been retired.
#[macro_export]
macro_rules! schema {
    ($path:literal $(, $retired:literal)*) => {
        $crate::Schema::new(
            $path,
            include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/", $path)),
            &[$($retired),*],
        )
    };
}

impl Schema {
    pub const fn new(
        path: &'static str,
        text: &'static str,
        retired: &'static [&'static str],
    ) -> Self {
        Self { path, text, retired, layouts: OnceLock::new(), later: Mutex::new(None) }
    }

    /// That of this build's types.
    pub fn version(&self) -> u32 {
        let last = self.text.lines().next_back().and_then(|line| line[1..].split_once(','));
        last.and_then(|(version, _)| version.parse().ok()).unwrap_or(0)
    }

    /// That of the last release before this one, if the schema has a line that marks it.
    pub fn last_release(&self) -> Option<u32> {
        let marked = |line: &str| {
            let (version, rest) = line[1..].split_once(",\"release ")?;
            let release = rest.split_once('"')?.0;
            version.parse().ok().filter(|_| release != env!("CARGO_PKG_VERSION"))
        };
        self.text.lines().rev().find_map(marked)
    }

    pub fn text(&self) -> &'static str {
        self.text
    }

    /// Takes in a later build's [`text`](Self::text). Its values can then be read, without the fields
    /// that this build lacks.
    pub fn learn(&self, text: String) -> io::Result<()> {
        text.lines().try_for_each(|line| serde_json::from_str::<Line>(line).map(drop))?;
        *self.later.lock().unwrap() = Some(Box::leak(Self::new("", text.leak(), &[]).into()));
        Ok(())
    }

    pub fn reads(&self, version: u32) -> bool {
        version <= self.later.lock().unwrap().unwrap_or(self).version().max(self.version())
    }

    /// Lays a `root` of this build out as an older `version` has it. A new variant is refused.
    pub fn write_older(
        &self,
        version: u32,
        root: &str,
        bytes: &[u8],
        new_fields: NewFields,
    ) -> io::Result<Vec<u8>> {
        let unfit = |why: &str| unknown(format!("format {version} cannot hold the {root}: {why}"));
        let layout = |version| self.layouts().get(&version).filter(|all| all.contains_key(root));
        let (new, old) = layout(self.version()).zip(layout(version)).ok_or(unfit("it is new"))?;
        let (input, mut out) = (postcard::Deserializer::from_bytes(bytes), Vec::new());
        let copied = Writer { new, old, new_fields, input }.copy(&new[root], &old[root], &mut out);
        copied.map(|()| out).map_err(|why| unfit(&why))
    }

    /// Reads a `root` whose checksum was right, so that no error here is damage.
    pub fn decode<T: DeserializeOwned>(
        &self,
        version: u32,
        root: &str,
        bytes: &[u8],
    ) -> io::Result<T> {
        self.decode_from(version, root, Slice::new(bytes))
    }

    /// The same for bytes that are not all in memory.
    pub fn decode_from<'de, T: DeserializeOwned>(
        &'de self,
        version: u32,
        root: &str,
        input: impl Flavor<'de> + 'de,
    ) -> io::Result<T> {
        let malformed = |why: &dyn std::fmt::Display| {
            unknown(format!("the {root} is malformed for format {version}: {why}"))
        };
        let newest = self.version();
        if version == newest {
            return T::deserialize(&mut postcard::Deserializer::from_flavor(input))
                .map_err(|why| malformed(&why));
        }
        let later = self.later.lock().unwrap().filter(|_| version > newest);
        let layout = later.unwrap_or(self).layouts().get(&version);
        let Some(layout) = layout.filter(|all| all.contains_key(root)) else {
            let by = if version > newest { "a newer" } else { "an unknown" };
            return Err(unknown(format!(
                "the {root} is in format {version}, of {by} version of Ebbtide; \
                 this one reads formats up to {newest}"
            )));
        };
        let retired = later.is_none().then_some(self.retired);
        Reader::new(layout, retired, input).read(root).map_err(|why| malformed(&why))
    }

    pub(crate) fn layouts(&self) -> &BTreeMap<u32, Layout> {
        self.layouts.get_or_init(|| {
            let mut layouts = BTreeMap::<u32, Layout>::new();
            for line in self.text.lines() {
                let (version, name, shape): Line =
                    serde_json::from_str(line).expect("the audit wrote it");
                if !layouts.contains_key(&version) {
                    let before = layouts.values().next_back().cloned().unwrap_or_default();
                    layouts.insert(version, before);
                }
                layouts.entry(version).or_default().insert(name, shape);
            }
            layouts
        })
    }
}
