//! The layouts that a stored format has had.

use crate::reader::Reader;
use crate::unknown;
use postcard::de_flavors::{Flavor, Slice};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::sync::OnceLock;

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
        Self { path, text, retired, layouts: OnceLock::new() }
    }

    /// The one that is written.
    pub fn version(&self) -> u32 {
        let last = self.text.lines().next_back().and_then(|line| line[1..].split_once(','));
        last.and_then(|(version, _)| version.parse().ok()).unwrap_or(0)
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
        let Some(layout) = self.layouts().get(&version).filter(|all| all.contains_key(root)) else {
            let by = if version > newest { "a newer" } else { "an unknown" };
            return Err(unknown(format!(
                "the {root} is in format {version}, of {by} version of Ebbtide; \
                 this one reads formats up to {newest}"
            )));
        };
        Reader::new(layout, self.retired, input).read(root).map_err(|why| malformed(&why))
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
