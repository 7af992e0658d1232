//! Chooses between the careful adjoint and the plain one, which may have to start again.

use crate::Error;
use ebbtide_adjoint::{Care, Sums};
use ebbtide_ir::{Block, Notes, Sweeps, Tables};

/// The note of a program whose adjoint is settled, and its values.
const NOTE: &str = "adjoint";
const NAMES: [(Care, &str); 2] = [(Care::Full, "careful"), (Care::Alarms, "plain")];
/// A plain adjoint seldom does less than this many forward steps' work.
const USUAL_STEPS: usize = 4;
/// It must save a quarter of the work, and this many instructions, to be worth a second start.
const LEAST_SAVED: usize = 100;

type Written = (Vec<Sweeps>, Sums);

/// Whether a job that failed with this message has to start again, with [`Care::Full`].
pub fn needs_care(message: &str) -> bool {
    message.contains(ebbtide_ir::NEEDS_CARE)
}

/// Settles which adjoint the program with these notes gets.
pub fn insist_on(care: Care, notes: &mut Notes) {
    let named = NAMES.iter().filter(|(it, _)| *it == care);
    notes.extend(named.map(|&(_, name)| (NOTE.into(), name.into())));
}

/// The choice rests on the job's `own_phases` alone, so that a comparison does not change it.
pub(crate) fn lighter(
    notes: &Notes,
    own_phases: usize,
    write: impl Fn(Care) -> Result<Written, Error>,
) -> Result<(Written, Care), Error> {
    let write = |care| Ok((write(care)?, care));
    let is_noted = |name: &str| notes.get(NOTE).is_some_and(|note| **note == *name);
    if let Some(&(care, _)) = NAMES.iter().find(|(_, name)| is_noted(name)) {
        return write(care);
    }
    let weigh = |((classes, _), _): &(Written, Care)| {
        classes.iter().map(|class| Weight::of(class, own_phases)).max().unwrap_or_default()
    };
    let careful = write(Care::Full)?;
    let weight = weigh(&careful);
    if !weight.is_heavy() {
        return Ok(careful);
    }
    let plain = write(Care::Alarms)?;
    // Listings are those of the last one that was written.
    if weigh(&plain).is_far_below(&weight) { Ok(plain) } else { write(Care::Full) }
}

/// The sizes of one rank's reversed time loops' steps.
#[derive(Default, PartialEq, Eq, PartialOrd, Ord)]
struct Weight {
    reverse_work: usize,
    forward_work: usize,
    /// In the longest reverse step.
    instructions: usize,
}

impl Weight {
    fn of(Sweeps { tables, phases }: &Sweeps, own_phases: usize) -> Self {
        let mut weight = Self::default();
        for phase in phases.iter().take(own_phases).filter(|phase| phase.steps.is_some()) {
            let Some(reverse) = &phase.reverse else { continue };
            let (work, instructions) = size(&reverse.step, tables);
            weight.forward_work += size(&phase.first, tables).0;
            weight.reverse_work += work;
            weight.instructions = weight.instructions.max(instructions);
        }
        weight
    }

    fn is_heavy(&self) -> bool {
        self.instructions > LEAST_SAVED && self.reverse_work > USUAL_STEPS * self.forward_work
    }

    fn is_far_below(&self, other: &Self) -> bool {
        self.instructions + LEAST_SAVED <= other.instructions
            && 4 * self.reverse_work <= 3 * other.reverse_work
    }
}

/// The elements that a block makes, and its instructions.
fn size(block: &Block, tables: &Tables) -> (usize, usize) {
    let (mut work, mut instructions) = (0, 0);
    block.visit(&mut |inst| {
        work += inst.outs.iter().map(|&out| tables[out].elements()).sum::<usize>();
        instructions += 1;
    });
    (work, instructions)
}
