//! What the users are allowed to know of the faults, to judge what they see.

use crate::disk::Disk;
use crate::world::now;
use ebbtide_protocol::JobId;
use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

/// The leader counts a machine as down until it has joined again.
pub const REJOINING: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Excuses {
    /// The hashes of uploads, which stay in the store for an hour.
    pub uploads: Mutex<Vec<String>>,
    absences: Mutex<Vec<Absence>>,
}

/// A moment at which two or more machines were out of reach, or had lost data or could not read it.
struct Absence {
    at: Duration,
    machines: BTreeSet<usize>,
    /// The files that only they had.
    stranded: BTreeSet<String>,
}

/// One worker's part of a checkpoint.
pub struct Written {
    pub job: JobId,
    pub epoch: u64,
    pub fraction: f64,
    pub hashes: Vec<String>,
}

impl Excuses {
    /// Only the users who note their uploads ask for any.
    pub fn are_wanted(&self) -> bool {
        !self.uploads.lock().unwrap().is_empty()
    }

    pub fn note_absence(&self, machines: BTreeSet<usize>, disks: &[&Disk]) {
        let mut absences = self.absences.lock().unwrap();
        let is_noted = |it: &Absence| it.machines == machines && now() < it.at + REJOINING / 50;
        if absences.last().is_some_and(is_noted) {
            return;
        }
        let had = machines.iter().flat_map(|&it| disks[it].state().history.clone());
        let mut stranded = BTreeSet::from_iter(had);
        for other in (0..disks.len()).filter(|it| !machines.contains(it)) {
            let state = disks[other].state();
            stranded.retain(|path| !state.contents.files.contains_key(path));
        }
        absences.push(Absence { at: now(), machines, stranded });
    }

    /// One absent machine strands only a file whose other copies are there, but all give errors.
    pub fn note_unreadable(&self, machines: BTreeSet<usize>, disks: &[&Disk]) {
        let others = (0..disks.len()).filter(|it| !machines.contains(it)).map(|it| disks[it]);
        let mut stranded =
            BTreeSet::from_iter(others.clone().flat_map(|disk| disk.state().unreadable.clone()));
        let has = |disk: &Disk, path: &String| disk.state().contents.files.contains_key(path);
        let reads =
            |disk, path: &String| has(disk, path) && !disk.state().unreadable.contains(path);
        stranded.retain(|path| {
            machines.iter().any(|&it| has(disks[it], path))
                && others.clone().any(|disk| has(disk, path))
                && !others.clone().any(|disk| reads(disk, path))
        });
        if !stranded.is_empty() {
            self.absences.lock().unwrap().push(Absence { at: now(), machines, stranded });
        }
    }

    /// Whether such machines have had all the copies of some piece of a checkpoint, or of the manifest
    /// beside its pieces, at about that time or since.
    pub fn was_stranded(&self, parts: &[&Written], disks: &[Disk], since: Duration) -> bool {
        let folder = |path: &str| path.split('/').next().map(str::to_owned);
        let is_piece = |path: &String| {
            let mut own = parts.iter().filter(|it| path.starts_with(&format!("{:x}-", it.epoch)));
            own.any(|part| part.hashes.iter().any(|hash| path.contains(hash)))
        };
        let pieces = disks.iter().flat_map(|disk| disk.state().history.clone()).filter(is_piece);
        let folders = BTreeSet::from_iter(pieces.map(|path| folder(&path)));
        let absences = self.absences.lock().unwrap();
        let lately = absences.iter().filter(|it| it.at + REJOINING > since);
        lately.flat_map(|it| &it.stranded).any(|path| folders.contains(&folder(path)))
    }
}
