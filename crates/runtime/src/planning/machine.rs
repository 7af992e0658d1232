//! What this machine has free.

use ebbtide_comm::Volume;
use std::path::Path;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// What the disk of a folder has free.
pub fn free_disk(folder: &Path) -> u64 {
    std::fs::File::open(folder).map_or(0, |folder| folder.free_bytes())
}

/// Four fifths of what this machine has free, or of what this process's control groups leave it.
pub fn spare_memory() -> u64 {
    let me = sysinfo::Pid::from_u32(std::process::id());
    let mut system = System::new().expect("Linux is supported");
    system.refresh_memory();
    let bare = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[me]), false, bare);
    // The process's own group with those above it, and the root that a container shows.
    let groups = [system.process(me).and_then(|me| me.cgroup_limits()), system.cgroup_limits()];
    // Cached files count against a group too, but give way.
    let allowed = groups.into_iter().flatten().map(|it| it.total_memory.saturating_sub(it.rss));
    allowed.fold(system.available_memory(), u64::min) / 5 * 4
}
