//! For tests: holding the types that are stored to their schema.

mod samples;
mod tracer;

use crate::schema::{Layout, Line};
use crate::{NewFields, Schema};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io::Write;
use std::path::Path;
use tracer::Tracer;

// Gains a schema that nobody writes by hand; the gain was not measured. Off, so that a stored type
// cannot change unnoticed. Turn it on once after changing one. See journal/stored-formats.md.
/// With this set, an audit adds a version to a schema whose types have changed.
const RECORD: &str = "EBBTIDE_RECORD_FORMATS";
/// Satisfies the types that parse their text.
const TEXT: &str = "0000000000000000";

/// It is told every root of a schema, and then gives its findings.
pub struct Audit<'a> {
    schema: &'a Schema,
    tracer: Tracer,
    roots: Layout,
    unreadable: Vec<String>,
    /// Of the last release, by all the roots together.
    unused: samples::Unused<'a>,
}

impl<'a> Audit<'a> {
    pub fn new(schema: &'a Schema) -> Self {
        let (tracer, roots, unreadable, unused) = Default::default();
        Self { schema, tracer, roots, unreadable, unused }
    }

    /// Notes the type's layout, and has it read every field and variant of the older versions.
    pub fn root<T: DeserializeOwned>(mut self, root: &str) -> Self {
        self.roots.insert(root.into(), self.tracer.trace::<T>());
        let older = self.schema.layouts().range(..self.schema.version());
        for (&version, layout) in older.filter(|(_, layout)| layout.contains_key(root)) {
            let read = |bytes: Vec<u8>| self.schema.decode::<T>(version, root, &bytes).err();
            let error =
                samples::covering(layout, root, &mut Default::default()).into_iter().find_map(read);
            self.unreadable.extend(error.map(|error| error.to_string()));
        }
        self
    }

    /// For a value that this build and the last release give each other. It must be read whole, and
    /// written again as that release has it.
    pub fn shared<T: Serialize + DeserializeOwned>(mut self, root: &str) -> Self {
        self.roots.insert(root.into(), self.tracer.trace::<T>());
        let schema = self.schema;
        let Some(version) = schema.last_release() else { return self };
        let layout = &schema.layouts()[&version];
        let pass = |bytes: Vec<u8>| {
            let value = schema.decode::<T>(version, root, &bytes)?;
            let bytes = postcard::to_stdvec(&value).expect("memory can be written");
            schema.write_older(version, root, &bytes, NewFields::Dropped)
        };
        if layout.contains_key(root) {
            let samples = samples::covering(layout, root, &mut self.unused);
            let error = samples.into_iter().find_map(|bytes| pass(bytes).err());
            self.unreadable.extend(error.map(|error| error.to_string()));
        }
        self
    }

    /// The lines that the schema lacks, as its next version.
    pub fn additions(&self) -> String {
        let newest = self.schema.layouts().values().next_back();
        let live = self.tracer.layout().into_iter().chain(self.roots.clone());
        let changed =
            live.filter(|(name, shape)| newest.and_then(|all| all.get(name)) != Some(shape));
        let line = |(name, shape)| {
            let line: Line = (self.schema.version() + 1, name, shape);
            serde_json::to_string(&line).expect("memory can be written") + "\n"
        };
        changed.map(line).collect()
    }

    /// Why older versions cannot be read.
    pub fn unreadable(&self) -> &[String] {
        &self.unreadable
    }

    /// Panics unless the newest version is what the types write, and they read all the others.
    pub fn assert_passes(self, crate_folder: &str) {
        let (path, additions) = (Path::new(crate_folder).join(self.schema.path), self.additions());
        if !additions.is_empty() && std::env::var_os(RECORD).is_some() {
            let file = std::fs::File::options().append(true).open(&path);
            file.and_then(|mut file| file.write_all(additions.as_bytes())).unwrap();
            panic!("a version was added to {}; run the test again to check it", path.display());
        }
        assert!(
            additions.is_empty(),
            "A type that is stored or sent has changed. Give any new field #[serde(default)], and run this test \
             with {RECORD}=1 to add this version to {}:\n{additions}",
            path.display()
        );
        assert!(
            self.unreadable.is_empty(),
            "What is stored or sent is lost: {:#?}",
            self.unreadable
        );
    }
}
