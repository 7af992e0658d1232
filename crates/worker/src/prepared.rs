//! Prepared jobs on the node's disk, so that new values of the inputs cost no differentiating,
//! fusing or planning, even on an embedded cluster that has just started.

use super::{Preparation, Prepared, prepare};
use ebbtide_protocol::{Capacity, Laps, Layout, Result, wire};
use ebbtide_runtime::Options;
use ebbtide_store::Hash;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

const KEPT_JOBS: usize = 32;
const KEPT_BYTES: u64 = 512 << 20;
/// On a disk with less room than this, the store has better uses for it.
const LEAST_FREE_BYTES: u64 = 2 * KEPT_BYTES;

/// What a job was planned for: the memory of each machine and of all, and then the free disk.
type Room = Vec<u64>;

/// An entry that is missing, damaged or cannot be written costs only time.
pub fn recall_or_prepare(mut preparation: Preparation, kernels: &Path) -> Result<Prepared> {
    let Ok(key) = key(&preparation) else { return prepare(preparation, kernels) };
    // One entry serves both, so that a profile shows what a plain job would meet.
    let is_profiled = std::mem::replace(&mut preparation.layout.profile, true);
    let (entry, room) = (kernels.join("jobs").join(key.to_string()), room(&preparation));
    let mut prepared = match recall(&entry, &room) {
        Some(prepared) => prepared,
        None => {
            let prepared = prepare(preparation, kernels)?;
            _ = keep(&entry, &room, &prepared);
            prepared
        }
    };
    prepared.profile.take_if(|_| !is_profiled);
    prepared.workers.iter_mut().for_each(|portion| portion.is_profiled = is_profiled);
    Ok(prepared)
}

/// All that goes into a preparation, with this very build, but for the room that is free.
fn key(Preparation { program, ranks, options, layout, seats }: &Preparation) -> io::Result<Hash> {
    let build = fs::metadata("/proc/self/exe")?;
    let build = (build.ino(), build.len(), build.mtime(), build.mtime_nsec());
    let options = Options { machine_bytes: None, free_disk_bytes: None, ..options.clone() };
    let layout = Layout { delays: None, profile: false, ..layout.clone() };
    let seats = Vec::from_iter(seats.iter().map(|&seat| Capacity { memory_bytes: 0, ..seat }));
    Ok(Hash::of(&wire::encode(&(build, Hash::of(program), ranks, options, layout, seats))))
}

fn room(Preparation { options, seats, .. }: &Preparation) -> Room {
    let in_all = [options.machine_bytes, options.free_disk_bytes].map(Option::unwrap_or_default);
    seats.iter().map(|seat| seat.memory_bytes).chain(in_all).collect()
}

fn recall(entry: &Path, room: &Room) -> Option<Prepared> {
    let (planned, mut prepared): (Room, Prepared) = wire::unseal(&fs::read(entry).ok()?).ok()?;
    let mut held = vec![0; planned.len()];
    for portion in &prepared.workers {
        held[portion.seat] += portion.bytes;
    }
    held[planned.len() - 2] = prepared.workers.iter().map(|portion| portion.bytes).sum();
    let mut each = planned.iter().zip(room).zip(held);
    if !each.all(|((&planned, &now), held)| still_suits(planned, now, held)) {
        return None;
    }
    _ = File::open(entry).and_then(|file| file.set_modified(SystemTime::now()));
    let mut laps = Laps::default();
    laps.end("recalling the prepared job");
    prepared.profile.as_mut()?.preparation = laps;
    Some(prepared)
}

/// Free room is never twice the same. A plan stands while there is about as much, and room for
/// its backlogs, which may take half of what the ranks left.
fn still_suits(planned: u64, now: u64, held: u64) -> bool {
    planned.abs_diff(now) <= planned / 8 && planned.midpoint(held) <= now
}

fn keep(entry: &Path, room: &Room, prepared: &Prepared) -> io::Result<()> {
    let folder = entry.parent().ok_or(io::ErrorKind::NotFound)?;
    fs::create_dir_all(folder)?;
    let space = rustix::fs::statvfs(folder)?;
    if space.f_bavail.saturating_mul(space.f_frsize) < LEAST_FREE_BYTES {
        return fs::remove_dir_all(folder);
    }
    let mut staged = tempfile::NamedTempFile::new_in(folder)?;
    staged.write_all(&wire::seal(&(room, prepared)))?;
    staged.persist(entry)?;
    forget_oldest(folder)
}

fn forget_oldest(folder: &Path) -> io::Result<()> {
    let describe = |entry: fs::DirEntry| {
        let file = entry.metadata().ok()?;
        Some((file.modified().ok()?, file.len(), entry.path()))
    };
    let mut entries: Vec<_> = fs::read_dir(folder)?.flatten().filter_map(describe).collect();
    entries.sort();
    let mut bytes = 0;
    for (newer, (_, len, path)) in entries.into_iter().rev().enumerate() {
        bytes += len;
        if newer >= KEPT_JOBS || bytes > KEPT_BYTES {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plan_is_not_reused_with_too_little_memory_or_with_much_more() {
        assert!(still_suits(100, 95, 50) && still_suits(100, 110, 100));
        assert!(!still_suits(100, 95, 94) && !still_suits(100, 80, 1) && !still_suits(100, 120, 1));
    }

    #[test]
    fn only_the_newest_are_kept() {
        let folder = tempfile::tempdir().unwrap();
        for age in 0..2 * KEPT_JOBS as u64 {
            let file = File::create(folder.path().join(age.to_string())).unwrap();
            file.set_modified(SystemTime::now() - std::time::Duration::from_secs(60 * age))
                .unwrap();
        }
        forget_oldest(folder.path()).unwrap();
        let is_kept = |age: usize| folder.path().join(age.to_string()).exists();
        assert!((0..2 * KEPT_JOBS).all(|age| is_kept(age) == (age < KEPT_JOBS)));
    }
}
