//! What this machine has free.

use ebbtide_ir::address_space;
use serde::{Deserialize, Serialize};
use std::path::Path;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System};

/// With less than this free, the store may be refusing work, and a volume gives up all it holds.
pub const SCARCE_BYTES: u64 = 256 << 20;
/// No plan counts on the last of a disk, and no payloads grow into it.
pub const SPARED_BYTES: u64 = 2 * SCARCE_BYTES;
/// What a worker maps beside its ranks' memory: code, stacks, and the unused ends of its heaps.
const OWN_MAPPINGS: u64 = 256 << 20;

/// What a machine has for its workers' files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    /// Its files then take memory that the system cannot give up.
    pub is_in_memory: bool,
}

impl DiskSpace {
    pub fn of(folder: &Path) -> Self {
        const TMPFS: rustix::fs::FsWord = 0x0102_1994;
        let is_in_memory = rustix::fs::statfs(folder).is_ok_and(|it| it.f_type == TMPFS);
        Self { free_bytes: free_disk(folder), is_in_memory }
    }
}

/// What the disk of a folder has free.
pub fn free_disk(folder: &Path) -> u64 {
    rustix::fs::statvfs(folder).map_or(0, |space| space.f_bavail.saturating_mul(space.f_frsize))
}

/// How much of a disk's free space may be taken, with or without a limit from the user.
pub fn disk_room(free_bytes: u64, is_limited: bool) -> u64 {
    free_bytes.saturating_sub(SPARED_BYTES.max(if is_limited { 0 } else { free_bytes / 2 }))
}

/// Four fifths of what this machine has free, or of what this process's limits leave it.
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
    let mine = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let unthrottled = unthrottled(Path::new("/sys/fs/cgroup"), &mine);
    let mappable = address_space::limit().map(|limit| limit.saturating_sub(OWN_MAPPINGS));
    allowed.chain(unthrottled).chain(mappable).fold(system.available_memory(), u64::min) / 5 * 4
}

/// What is left below `memory.high`, beyond which the system all but stops a group's processes.
fn unthrottled(root: &Path, groups: &str) -> Option<u64> {
    let own = Path::new(groups.lines().find_map(|line| line.strip_prefix("0::/"))?);
    let left = |group: &Path| {
        let read = |file| std::fs::read_to_string(root.join(group).join(file)).ok();
        let high: u64 = read("memory.high")?.trim().parse().ok()?;
        let stat = read("memory.stat")?;
        let held = stat.lines().find_map(|line| line.strip_prefix("anon ")?.parse().ok())?;
        Some(high.saturating_sub(held))
    };
    own.ancestors().filter_map(left).min()
}

#[test]
fn the_tightest_soft_limit_of_a_group_and_those_above_it_counts() {
    let root = tempfile::tempdir().unwrap();
    for (group, high, held) in [("", "900", 300), ("slice", "500", 100), ("slice/node", "max", 7)] {
        let folder = root.path().join(group);
        std::fs::create_dir_all(&folder).unwrap();
        std::fs::write(folder.join("memory.high"), format!("{high}\n")).unwrap();
        std::fs::write(folder.join("memory.stat"), format!("anon {held}\nfile 50\n")).unwrap();
    }
    assert_eq!(unthrottled(root.path(), "0::/slice/node\n"), Some(400));
    assert_eq!(unthrottled(root.path(), "0::/\n"), Some(600));
    assert_eq!(unthrottled(root.path(), "4:memory:/slice\n"), None);
}
