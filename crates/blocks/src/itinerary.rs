//! Says in which division each step of a loop runs. See `journal/sliding-cuts.md`.
//!
//! A step is repeated where it first ran, so that it finds its halos in the log, and it is reversed
//! where its state lies. Work outside the loops runs in the planned division, which is called home.

use crate::{Area, Division};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;

/// A run of repeats ends in the division that it began in, so that the adjoint behind it moves only
/// once. One that has so many steps is on its way to a later stretch, and need not.
const LONG_RUN: u64 = 128;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(Serialize, Deserialize)]
pub struct DivisionId(pub u32);

impl DivisionId {
    pub const HOME: Self = Self(0);
}

/// New cuts, which the first block names for all.
#[derive(Clone, Debug, PartialEq, Hash, Serialize, Deserialize)]
pub struct Decision {
    pub areas: Vec<Area>,
    /// The divisions whose steps are repeated with these cuts too, though their log is then of no use.
    pub abandoned: Vec<DivisionId>,
}

/// All blocks have the same at the same place in the program. Steps are numbered over the whole run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Itinerary {
    divisions: Vec<Division>,
    /// Where each step runs in the first pass.
    first: Legs,
    /// Where the state before each step lies.
    states: Legs,
    /// These give way to the newest division.
    abandoned: Vec<DivisionId>,
    /// Those two as they hold for the present run of repeats, and that run's steps so far.
    in_force: (Vec<DivisionId>, DivisionId),
    run: Range<u64>,
    /// No step from this one on has been taken.
    untaken: u64,
}

/// A division for each step, by the steps at which that changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Legs(BTreeMap<u64, DivisionId>);

impl Legs {
    fn at(&self, step: u64) -> DivisionId {
        self.0.range(..=step).next_back().map_or(DivisionId::HOME, |(_, &id)| id)
    }

    fn set(&mut self, step: u64, id: DivisionId) {
        if self.at(step) == id {
            return;
        }
        for (step, id) in [(step, id), (step + 1, self.at(step + 1))] {
            self.0.remove(&step);
            if self.at(step) != id {
                self.0.insert(step, id);
            }
        }
    }
}

impl Itinerary {
    pub fn new(home: Division) -> Self {
        let (first, states, abandoned, in_force, run) = Default::default();
        Self { divisions: vec![home], first, states, abandoned, in_force, run, untaken: 0 }
    }

    pub fn division(&self, DivisionId(id): DivisionId) -> &Division {
        &self.divisions[id as usize]
    }

    pub fn newest(&self) -> DivisionId {
        DivisionId(self.divisions.len() as u32 - 1)
    }

    /// It holds from the next multiple of the `period` that has not been taken.
    pub fn follow(&mut self, Decision { areas, abandoned }: Decision, period: u64) {
        self.divisions.push(self.divisions[0].with_areas(areas));
        self.first.0.insert(self.untaken.next_multiple_of(period), self.newest());
        self.abandoned = abandoned;
    }

    /// Where a step runs in the first pass, and where it would be repeated now.
    pub fn forward(&self, step: u64) -> [DivisionId; 2] {
        let first = self.first.at(step);
        [first, if self.abandoned.contains(&first) { self.newest() } else { first }]
    }

    /// As [`forward`](Self::forward), for each leg that has any of these steps.
    pub fn legs(&self, steps: Range<u64>) -> impl Iterator<Item = [DivisionId; 2]> {
        let later = self.first.0.range(steps.clone()).map(|(&step, _)| step);
        later.chain([steps.start]).map(|step| self.forward(step))
    }

    /// Gives the division of a step that begins.
    pub fn take(&mut self, step: u64, is_reverse: bool) -> DivisionId {
        let is_repeat = step < self.untaken;
        self.untaken = self.untaken.max(step + 1);
        if !is_reverse {
            if step != self.run.end || step - self.run.start >= LONG_RUN {
                (self.in_force, self.run.start) = ((self.abandoned.clone(), self.newest()), step);
            }
            self.run.end = step + 1;
            let (first, (abandoned, instead)) = (self.first.at(step), &self.in_force);
            let id = if is_repeat && abandoned.contains(&first) { *instead } else { first };
            [step, step + 1].into_iter().for_each(|state| self.states.set(state, id));
        }
        self.states.at(step)
    }
}

#[test]
fn a_step_is_repeated_where_it_ran_and_reversed_where_its_state_lies() {
    let frame = ebbtide_ir::Frame { shape: [9, 9], halo: 1, near: [0, 81].into() };
    let home = Division::new(&frame, &[1.0; 2], 8);
    let decision = |abandoned| Decision { areas: vec![home.own(0), home.own(1)], abandoned };
    let mut itinerary = Itinerary::new(home.clone());
    let take = |itinerary: &mut Itinerary, steps: std::ops::Range<u64>, is_reverse| {
        Vec::from_iter(steps.map(|step| itinerary.take(step, is_reverse).0))
    };
    assert_eq!(take(&mut itinerary, 0..3, false), [0, 0, 0]);
    itinerary.follow(decision(Vec::new()), 4);
    assert_eq!(take(&mut itinerary, 3..6, false), [0, 1, 1]);
    assert_eq!(take(&mut itinerary, 2..5, false), [0, 0, 1]);
    itinerary.follow(decision(vec![DivisionId::HOME]), 4);
    assert_eq!(take(&mut itinerary, 1..2, false), [2]);
    assert_eq!(take(&mut itinerary, 0..6, true), [0, 2, 2, 0, 1, 1]);
    assert_eq!(itinerary.states.0.len(), 4);
    itinerary.follow(decision(Vec::new()), 4);
    assert_eq!(take(&mut itinerary, 2..3, false), [2], "its run goes on");
    assert_eq!(take(&mut itinerary, 0..1, false), [0]);
}
