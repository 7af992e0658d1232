//! Which of a job's checkpoints are kept.
//!
//! Besides the latest there are *anchors*: those that hold a state of the first pass, from which a
//! resumed reverse pass recomputes. Some were taken in the first pass, and some among repeats.

use super::Checkpoint;
use ebbtide_runtime::Boundary;

/// The newest, and one to fall back to.
const LATEST_KEPT: usize = 2;
const ANCHORS_KEPT: usize = 30;

/// One that was taken among repeats stands where the first pass made its state.
fn place(checkpoint: &Checkpoint) -> u64 {
    let boundary = checkpoint.reached.boundary;
    boundary.state().unwrap_or(boundary.0)
}

/// Tells whether the job has gained ground.
pub fn keep(kept: &mut Vec<Checkpoint>, new: Checkpoint) -> bool {
    if new.reached.boundary.is_repeat() {
        return keep_anchor(kept, new);
    }
    let has_gained = kept.last().is_none_or(|last| place(last) < place(&new));
    kept.retain(|older| place(older) < place(&new));
    kept.push(new);
    let latest = kept.split_off(kept.len().saturating_sub(LATEST_KEPT));
    kept.retain(|older| older.reached.boundary.state().is_some());
    if kept.len() > ANCHORS_KEPT {
        kept.remove((0..kept.len() - 1).min_by_key(|&i| gap(kept, i)).unwrap_or(0));
    }
    kept.extend(latest);
    has_gained
}

/// Room is made where the reverse pass has been, or else where a gap costs least for how far off it
/// is. So however often faults come, anchors can gather where they are needed next.
fn keep_anchor(kept: &mut Vec<Checkpoint>, new: Checkpoint) -> bool {
    let at = kept.partition_point(|older| place(older) < place(&new));
    if kept.get(at).is_none_or(|next| place(next) == place(&new)) {
        return false;
    }
    kept.insert(at, new);
    if kept.len() > ANCHORS_KEPT + LATEST_KEPT {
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

pub fn lose(kept: &mut Vec<Checkpoint>, at: Boundary) {
    kept.retain(|checkpoint| checkpoint.reached.boundary != at);
    while kept.pop_if(|last| last.reached.boundary.is_repeat()).is_some() {}
}
