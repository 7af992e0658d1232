//! The worst step for loops to stop at, if they all stop at the same one.
//!
//! Their steepest stretches need not coincide, so adding those would refuse jobs that keep to their
//! limit. A stretch's repeats are convex in its length, so the worst stop is at the end of one.

use crate::{Cursor, Phase, Schedule};

/// A schedule with more stretches is taken to be as steep everywhere as it is anywhere.
const MOST_STRETCHES: u64 = 256;

/// No fewer repeats than a loop makes, by the step at which it stops.
enum Repeats {
    Even(f64),
    /// The first step of each stretch, and the repeats of those before it.
    ByStretch {
        snapshots: u64,
        starts: Vec<(u64, u64)>,
    },
}

impl Repeats {
    fn new(schedule @ Schedule { steps, snapshots, stored, disk, .. }: Schedule) -> Self {
        if steps <= 1 || disk.states > 0 || stored > MOST_STRETCHES {
            return Self::Even(schedule.steepest());
        }
        let (mut cursor, mut starts) = (Cursor::new(schedule), vec![(0, 0)]);
        while let Some(state) = cursor.wanted().filter(|&state| cursor.stores(state)) {
            starts.push((state, Self::in_stretches(snapshots, &starts, state)));
        }
        Self::ByStretch { snapshots, starts }
    }

    fn in_stretches(snapshots: u64, starts: &[(u64, u64)], stop: u64) -> u64 {
        let nth = starts.partition_point(|&(start, _)| start < stop) - 1;
        let (start, before) = starts[nth];
        before.saturating_add(Schedule::repeats_in_stretch(stop - start, snapshots - nth as u64))
    }

    fn at(&self, stop: u64) -> f64 {
        match self {
            Self::Even(each) => each * stop as f64,
            Self::ByStretch { snapshots, starts } => {
                Self::in_stretches(*snapshots, starts, stop) as f64
            }
        }
    }

    fn ends(&self) -> impl Iterator<Item = u64> {
        let starts = if let Self::ByStretch { starts, .. } = self { &starts[1..] } else { &[] };
        starts.iter().map(|&(start, _)| start)
    }
}

/// The most steps that these loops repeat for each that they have run.
pub(crate) fn steepest_together(loops: &[(&Phase, Schedule)]) -> f64 {
    let (first, count) = (loops[0].0, loops.len() as f64);
    let is_alike = |phase: &Phase| (phase.steps, phase.stride) == (first.steps, first.stride);
    if loops.len() == 1 || !loops.iter().all(|(phase, _)| is_alike(phase)) {
        return loops.iter().map(|(_, schedule)| schedule.steepest()).sum::<f64>() / count;
    }
    let loops = Vec::from_iter(loops.iter().map(|&(_, schedule)| Repeats::new(schedule)));
    let each = |stop| loops.iter().map(|it| it.at(stop)).sum::<f64>() / (count * stop as f64);
    loops.iter().flat_map(Repeats::ends).chain([first.steps]).map(each).fold(0.0, f64::max)
}
