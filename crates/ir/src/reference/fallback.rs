//! What a job is compared with if it lacks the memory for its reference, from the best to the least.

use super::{Division, TOO_LARGE};
use crate::ClassedProgram;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy)]
struct Choice {
    /// Among the reference's fallbacks.
    division: usize,
    /// Whether it has more ranks than the job, and so runs on ranks of its own.
    is_apart: bool,
    has_serial: bool,
}

/// For each of a job's choices, whether its runs have ranks of their own. That spares the budget of a
/// rank, but not the machines' memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fallbacks(Vec<bool>);

impl Fallbacks {
    /// The next choice to try. They are numbered from 1, and 0 is the reference itself.
    pub fn after(&self, choice: u32, are_machines_short: bool) -> Option<u32> {
        let mut later = (1..).zip(&self.0).skip(choice as usize);
        later.find(|&(_, &is_apart)| !(is_apart && are_machines_short)).map(|(next, _)| next)
    }
}

impl ClassedProgram {
    /// A forward run holds no snapshots, so one rank may have room for that and not for a gradient.
    /// It shows a mistake that all other counts share, and so is tried first, beside the divisions
    /// that leave it the most room.
    fn choices(&self, is_gradient: bool) -> Vec<Choice> {
        let Some(reference) = &self.reference else { return Vec::new() };
        let plain = reference.fallbacks.iter().enumerate().map(|(division, Division { ranks })| {
            Choice { division, is_apart: ranks.len() > self.ranks.len(), has_serial: false }
        });
        let roomiest =
            [false, true].map(|is_apart| plain.clone().rfind(|x| x.is_apart == is_apart));
        let roomiest =
            roomiest.into_iter().flatten().filter(|_| is_gradient && reference.ranks.len() == 1);
        roomiest.map(|choice| Choice { has_serial: true, ..choice }).chain(plain).collect()
    }

    pub fn fallbacks(&self, is_gradient: bool) -> Fallbacks {
        Fallbacks(self.choices(is_gradient).iter().map(|choice| choice.is_apart).collect())
    }

    /// Makes one of its [`fallbacks`](Self::fallbacks) the reference, and drops the others.
    pub fn fall_back(&mut self, choice: u32, is_gradient: bool) {
        let choice =
            choice.checked_sub(1).and_then(|i| self.choices(is_gradient).get(i as usize).copied());
        if let Some((choice, reference)) = choice.zip(self.reference.as_mut()) {
            let division = std::mem::take(&mut reference.fallbacks).swap_remove(choice.division);
            let ranks = std::mem::replace(&mut reference.ranks, division.ranks);
            reference.serial = choice.has_serial.then_some(Division { ranks });
            reference.rank_check(Some(TOO_LARGE)).note_in(&mut self.notes);
        }
    }
}
