//! How a command finds, starts and waits for a node on its own machine.

pub mod durable;
mod folder;
mod launch;
mod mark;
mod presence;
mod tenant;

pub use folder::{BALLAST, ENROLMENT, Folder, has_open};
pub use launch::{Starting, announce, close_inherited_files, start_node};
pub use mark::Mark;
pub use presence::Presence;
pub use tenant::{Host, Tenant, namespace};
