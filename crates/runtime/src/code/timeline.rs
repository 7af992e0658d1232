//! Lowers all of a rank's phases, and finds how long each fixed value is needed.

use super::lower::{Frame, lower};
use super::{Code, Sizes, Target};
use ebbtide_ir::{Array, Block, Inst, Site, Sweeps, Value};
use rustc_hash::FxHashMap;

pub struct RankCode {
    pub phases: Vec<PhaseCode>,
    /// Each slot's first contents: a constant, or nothing.
    pub slots: Vec<Array>,
    /// The slots whose constants are fields.
    pub field_slots: Vec<(usize, std::sync::Arc<[f64]>)>,
    pub targets: Vec<Target>,
    /// The instructions that can make a NaN or an infinity.
    pub watched: Vec<Inst>,
    /// How many slots, from the first, hold fixed values.
    pub fixed: usize,
}

pub struct PhaseCode {
    pub initial: Vec<usize>,
    pub first: Code,
    /// The line that decides whether the loop goes on.
    pub test_site: Site,
    pub lagging: Code,
    pub pass: Pass,
    pub reverse: Option<ReverseCode>,
}

pub struct ReverseCode {
    kept: usize,
    pub again: Code,
    pub start: Code,
    /// It is lent the state, which is the next state of the step before.
    pub step: Code,
    pub pass: Pass,
}

/// What one pass over a phase does to the fixed values.
#[derive(Default)]
pub struct Pass {
    /// The slots that its last state goes to.
    pub finals: Vec<usize>,
    /// The slots that nothing needs once its steps start, and once they have ended.
    pub unneeded: [Vec<usize>; 2],
    /// The bytes of fixed values that are held while it runs.
    pub fixed_bytes: u64,
}

impl PhaseCode {
    /// How many values a step keeps for its adjoint.
    pub fn kept(&self) -> usize {
        self.reverse.as_ref().map_or(0, |reverse| reverse.kept)
    }
}

impl RankCode {
    pub fn new(sweeps: &Sweeps, sizes: &Sizes) -> Self {
        let Sweeps { tables, phases } = sweeps;
        // The passes in order: every phase forwards, then every phase backwards. Pass `n` starts
        // at moment `2n`, and runs its steps at moment `2n + 1`.
        let backwards = |phase: usize| 2 * phases.len() - 1 - phase;
        let mut passes: Vec<Pass> = (0..2 * phases.len()).map(|_| Pass::default()).collect();
        let mut frame = Frame::new(sizes);
        let mut made = Vec::new();
        let mut last_use = FxHashMap::<Value, usize>::default();
        let mut used = |values: &[Value], moment: usize| {
            for &value in values {
                let last = last_use.entry(value).or_default();
                *last = moment.max(*last);
            }
        };
        for (p, phase) in phases.iter().enumerate() {
            made.extend(phase.finals.iter().map(|&value| (value, p)));
            used(&phase.initial, 2 * p);
            used(&[phase.first.captures(), phase.lagging.captures()].concat(), 2 * p + 1);
            if let Some(reverse) = &phase.reverse {
                let pass = backwards(p);
                made.extend(reverse.finals.iter().map(|&value| (value, pass)));
                used(&[&phase.finals, &reverse.start.captures()[..]].concat(), 2 * pass);
                used(&phase.initial, 2 * pass + 1);
                used(&[reverse.again.captures(), reverse.step.captures()].concat(), 2 * pass + 1);
            }
        }
        for &(value, pass) in &made {
            let slot = frame.new_slot(Array::default());
            frame.fixed.insert(value, slot);
            passes[pass].finals.push(slot as usize);
            let last = last_use.get(&value).map_or(0, |&last| last).max(2 * pass + 1);
            passes[last / 2].unneeded[last % 2].push(slot as usize);
            for holder in &mut passes[pass + 1..last / 2 + 1] {
                holder.fixed_bytes += sizes.bytes(tables, value);
            }
        }

        let phases = phases.iter().enumerate().map(|(p, phase)| {
            let initial = phase.initial.iter().map(|value| frame.fixed[value] as usize).collect();
            let first = lower(&phase.first, 0, tables, &mut frame);
            // A loop's finals are its initial values if it takes no step.
            for (result, &value) in phase.first.results[1..].iter().zip(&phase.finals) {
                let constant =
                    frame.constants.get(result).filter(|_| phase.steps.is_none()).cloned();
                frame.constants.extend(constant.map(|numbers| (value, numbers)));
            }
            let mut lower = |block: &Block, lent| lower(block, lent, tables, &mut frame);
            let test =
                phase.first.insts.iter().find(|inst| inst.outs.contains(&phase.first.results[0]));
            PhaseCode {
                initial,
                test_site: test.map(|inst| inst.site).unwrap_or_default(),
                first,
                lagging: lower(&phase.lagging, 0),
                pass: std::mem::take(&mut passes[p]),
                reverse: phase.reverse.as_ref().map(|reverse| ReverseCode {
                    kept: reverse.kept,
                    again: lower(&reverse.again, 0),
                    start: lower(&reverse.start, 0),
                    step: lower(&reverse.step, phase.initial.len()),
                    pass: std::mem::take(&mut passes[backwards(p)]),
                }),
            }
        });
        let phases = phases.collect();
        let Frame { slots, field_slots, targets, watched, .. } = frame;
        Self { phases, slots, field_slots, targets, watched, fixed: made.len() }
    }
}
