//! Chooses between the careful adjoint and the plain one, which may have to start again.

use crate::Error;
use ebbtide_adjoint::{Hoisted, Sums};
use ebbtide_ir::{Block, ClassedProgram, Sweeps, Tables};

/// The plain adjoint reverses WENO about nine times as fast. It is off because a second start may be
/// refused for memory, and because neither the random programs nor the fault tests can make one yet.
/// Turn it on once they do, and plans have room for both. See `journal/plain-adjoint.md`.
const TRIES_PLAIN: bool = false;
/// The note of a program that must have the careful one.
const NOTE: &str = "adjoint";
/// A plain adjoint seldom does less than this many forward steps' work.
const USUAL_STEPS: usize = 4;
/// It must save a quarter of the work, and this many instructions, to be worth a second start.
const LEAST_SAVED: usize = 100;

/// Whether a job that failed with this message has to start again, after [`take_care`].
pub fn needs_care(message: &str) -> bool {
    message.contains(Hoisted::NEEDS_CARE)
}

pub fn take_care(program: &mut ClassedProgram) {
    program.notes.insert(NOTE.into(), "careful".into());
}

/// `write` gives the plain adjoint or the careful one. The choice rests on the program alone.
pub(crate) fn lighter(
    program: &ClassedProgram,
    write: impl Fn(bool) -> Result<(Vec<Sweeps>, Sums), Error>,
) -> Result<(Vec<Sweeps>, Sums), Error> {
    let careful = write(false)?;
    if !TRIES_PLAIN {
        return Ok(careful);
    }
    let weight = Weight::of(&careful.0);
    if program.notes.contains_key(NOTE) || !weight.is_heavy() {
        return Ok(careful);
    }
    let plain = write(true)?;
    // Listings are those of the last one that was written.
    if Weight::of(&plain.0).is_far_below(&weight) { Ok(plain) } else { write(false) }
}

/// The sizes of the reversed time loops' steps.
#[derive(Default)]
struct Weight {
    forward_work: usize,
    reverse_work: usize,
    /// In the longest reverse step.
    instructions: usize,
}

impl Weight {
    fn of(ranks: &[Sweeps]) -> Self {
        let mut weight = Self::default();
        for Sweeps { tables, phases } in ranks {
            for phase in phases.iter().filter(|phase| phase.steps.is_some()) {
                let Some(reverse) = &phase.reverse else { continue };
                let (work, instructions) = size(&reverse.step, tables);
                weight.forward_work += size(&phase.first, tables).0;
                weight.reverse_work += work;
                weight.instructions = weight.instructions.max(instructions);
            }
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
