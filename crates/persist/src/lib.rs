//! What everything that Ebbtide stores has in common.
//!
//! Values are stored in postcard's encoding, which has no names or types in it. A [`Schema`] records
//! how they were laid out in each version, so that older ones are read by the names of their fields
//! and variants, and can be written in the same way. An [`audit`] fails when a type no longer agrees with its schema.
//!
//! A [`Verdict`] says what an error of a disk, or of a schema, means for the data.

pub mod audit;
mod reader;
mod schema;
mod verdict;
mod writer;

pub use schema::Schema;
pub use verdict::{Verdict, damaged, is_full, read, unknown};
pub use writer::NewFields;
