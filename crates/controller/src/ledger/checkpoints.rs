//! Which of a job's checkpoints are kept.
//!
//! Besides the latest there are *anchors*: those that hold a state of the first pass, from which a
//! resumed reverse pass recomputes. Some were taken in the first pass, and some among repeats.
//!
//! No job waits for one that cannot be read. That is *set aside* until the job has passed it, in case
//! its holders return.

use super::{Checkpoint, Job, Ledger};
use ebbtide_contract::Boundary;
use ebbtide_protocol::Spec;

/// The newest, and one to fall back to.
const LATEST_KEPT: usize = 2;
/// Unless a job asks for more.
const ANCHORS_KEPT: usize = 30;

impl Ledger {
    /// Kernels and the interpreter give the same bits, but cannot read each other's checkpoints. So a
    /// job that has some goes on as it began.
    pub fn suit_to_checkpoints(&self, user: &str, spec: &mut Spec) {
        let mut other = spec.clone();
        other.options.compiled = !spec.options.compiled;
        if let Some(job) = self.jobs.get(&self.id_for(user, &other))
            && job.spec.options.compiled == other.options.compiled
            && job.has_checkpoints()
        {
            *spec = Spec { forecast: job.spec.forecast.clone(), ..other };
        }
    }
}

impl Job {
    pub fn has_checkpoints(&self) -> bool {
        !self.checkpoints.is_empty() || !self.aside.is_empty()
    }

    /// The furthest of those set aside, if it would be a better start than any that the job has.
    pub fn later_checkpoint(&self) -> Option<&Checkpoint> {
        let last = self.aside.iter().rfind(|it| !it.reached.boundary.is_repeat());
        last.filter(|it| Some(place(it)) > reach(&self.checkpoints))
    }

    pub(super) fn keep(&mut self, checkpoint: Checkpoint) {
        if keep(&mut self.checkpoints, checkpoint) {
            self.setbacks.clear();
            if self.later_checkpoint().is_none() {
                self.aside.clear();
            }
        }
    }

    pub(super) fn set_aside(&mut self, is_unreadable: impl Fn(&Checkpoint) -> bool) {
        self.aside.extend(self.checkpoints.extract_if(.., |it| is_unreadable(it)));
        self.put_in_order();
    }

    /// Tells whether the job now has a better start.
    pub(super) fn take_up(&mut self, is_readable: impl Fn(&Checkpoint) -> bool) -> bool {
        let before = reach(&self.checkpoints);
        self.checkpoints.extend(self.aside.extract_if(.., |it| is_readable(it)));
        self.put_in_order();
        reach(&self.checkpoints) > before
    }

    fn put_in_order(&mut self) {
        arrange(&mut self.checkpoints);
        while let Some(last) = self.checkpoints.pop_if(|it| it.reached.boundary.is_repeat()) {
            self.aside.push(last);
        }
        arrange(&mut self.aside);
    }

    /// Keeps only so many of the newest, and one to return to.
    pub(super) fn shed(&mut self, count: usize) {
        self.aside = Vec::from_iter(self.later_checkpoint().copied().filter(|_| count > 0));
        super::job::keep_last(&mut self.checkpoints, count);
    }
}

/// For a list that has been joined from two.
fn arrange(all: &mut Vec<Checkpoint>) {
    all.sort_by_key(place);
    all.dedup_by_key(|it| place(it));
    let most = all.iter().map(most_anchors).max().unwrap_or(0);
    let latest = all.split_off(all.len().saturating_sub(LATEST_KEPT));
    all.retain(|older| older.reached.boundary.state().is_some());
    thin(all, most);
    all.extend(latest);
}

fn most_anchors(newest: &Checkpoint) -> usize {
    ANCHORS_KEPT.max(newest.anchors.map_or(0, usize::from))
}

/// One that was taken among repeats stands where the first pass made its state.
fn place(checkpoint: &Checkpoint) -> u64 {
    let boundary = checkpoint.reached.boundary;
    boundary.state().unwrap_or(boundary.0)
}

/// How far a job would have got if it went on from these.
pub fn reach(kept: &[Checkpoint]) -> Option<u64> {
    kept.last().map(place)
}

/// Tells whether the job has gained ground.
fn keep(kept: &mut Vec<Checkpoint>, new: Checkpoint) -> bool {
    if new.reached.boundary.is_repeat() {
        return keep_anchor(kept, new);
    }
    let has_gained = kept.last().is_none_or(|last| place(last) < place(&new));
    kept.retain(|older| place(older) < place(&new));
    kept.push(new);
    let latest = kept.split_off(kept.len().saturating_sub(LATEST_KEPT));
    kept.retain(|older| older.reached.boundary.state().is_some());
    // The ledgers of releases, whose jobs named no number, kept what the reverse pass had left behind.
    let fallback = Some(latest[0].reached.boundary).filter(|_| new.anchors.is_some());
    let is_passed = |it: &mut Checkpoint| {
        fallback.is_some_and(|at| at.is_reverse() && place(it) > at.step() + 1)
    };
    while kept.len() > most_anchors(&new) && kept.pop_if(is_passed).is_some() {}
    thin(kept, most_anchors(&new));
    kept.extend(latest);
    has_gained
}

fn thin(anchors: &mut Vec<Checkpoint>, most: usize) {
    while anchors.len() > most {
        anchors.remove((0..anchors.len() - 1).min_by_key(|&i| gap(anchors, i)).unwrap_or(0));
    }
}

/// Room is made where the reverse pass has been, or else where a gap costs least for how far off it
/// is. So however often faults come, anchors can gather where they are needed next.
fn keep_anchor(kept: &mut Vec<Checkpoint>, new: Checkpoint) -> bool {
    let at = kept.partition_point(|older| place(older) < place(&new));
    if kept.get(at).is_none_or(|next| place(next) == place(&new)) {
        return false;
    }
    kept.insert(at, new);
    if kept.len() > most_anchors(&new) + LATEST_KEPT {
        let reversed = kept[kept.len() - 1].reached.boundary.step() + 1;
        let worth = |i: usize| match reversed.checked_sub(place(&kept[i])) {
            Some(distance) => gap(kept, i) as f64 / (distance + 1) as f64,
            None => 0.0,
        };
        let others = (0..kept.len() - LATEST_KEPT).filter(|&i| i != at);
        kept.remove(others.min_by(|&a, &b| worth(a).total_cmp(&worth(b))).unwrap_or(0));
    }
    true
}

/// The steps between the neighbours of one that is not the last.
fn gap(kept: &[Checkpoint], i: usize) -> u64 {
    place(&kept[i + 1]) - i.checked_sub(1).map_or(0, |before| place(&kept[before]))
}

/// Whatever destroyed one checkpoint may have destroyed many, and it takes an epoch to find each.
pub fn lose(kept: &mut Vec<Checkpoint>, at: Boundary) {
    kept.retain(|checkpoint| checkpoint.reached.boundary != at);
    while kept.pop_if(|last| last.reached.boundary.is_repeat()).is_some() {}
    let latest = kept.split_off(kept.len().saturating_sub(LATEST_KEPT));
    thin(kept, ANCHORS_KEPT);
    kept.extend(latest);
}

#[test]
fn a_job_keeps_the_anchors_that_it_asks_for_until_it_has_passed_them() {
    use ebbtide_store::{Blob, Group, Hash};
    let at = |boundary, anchors| {
        let fixed = Group { lease: 0, serial: 0 };
        let manifest = Blob { group: fixed, hash: Hash([0; 32]), len: 0, home: None };
        let reached =
            ebbtide_protocol::Reached { boundary, stage: 0, progress: Default::default() };
        Checkpoint { manifest, fixed, reached, anchors }
    };
    let [usual, mut kept] = [None, Some(100)].map(|anchors| {
        let mut kept = Vec::new();
        (1..=90).for_each(|n| _ = keep(&mut kept, at(Boundary(10 * n), anchors)));
        kept
    });
    assert_eq!([usual.len(), kept.len()], [32, 90]);

    keep(&mut kept, at(Boundary::reverse(499), Some(100)));
    keep(&mut kept, at(Boundary::reverse(300), Some(50)));
    let states = kept.iter().filter_map(|it| it.reached.boundary.state());
    assert!(states.eq((1..=50).map(|n| 10 * n)));

    lose(&mut kept, Boundary(10));
    assert_eq!((kept.len(), kept[31].reached.boundary), (32, Boundary::reverse(300)));
}
