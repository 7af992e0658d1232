//! Limits on what a process may map, whether or not it uses that, as batch systems set them.

use rustix::process::{Resource, getrlimit};

/// The lesser of `ulimit -v` and `ulimit -d`.
pub fn limit() -> Option<u64> {
    [Resource::As, Resource::Data].into_iter().filter_map(|kind| getrlimit(kind).current).min()
}

/// Left alone, the C library maps a heap of 64 MiB for every thread. Under a limit, that would
/// leave arrays no room. A process calls this before it starts its threads.
pub fn economise() {
    if limit().is_some() {
        // SAFETY: it only changes which heap a thread allocates from.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, 2) };
    }
}
