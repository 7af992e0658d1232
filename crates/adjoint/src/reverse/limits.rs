//! Refuses, with their source line, the few programs that have no reverse.

use crate::Error;
use crate::Hoisted;
use crate::activity::Activity;
use ebbtide_ir::{Block, MAX_ELEMENTS, Op, Tables, Value};

pub fn check_limits(rank: &Hoisted, activity: &Activity) -> Result<(), Error> {
    let tables = &rank.emitter.tables;
    Place { tables, activity, phase: 0, loops: 0, turns: 1.0 }.block(&rank.main)
}

#[derive(Clone, Copy)]
struct Place<'a> {
    tables: &'a Tables,
    activity: &'a Activity<'a>,
    phase: usize,
    /// The reversed inner loops around this place, and the most turns that they take in all.
    loops: usize,
    turns: f64,
}

impl Place<'_> {
    fn block(mut self, block: &Block) -> Result<(), Error> {
        for inst in &block.insts {
            let site = || self.tables.sites[inst.site.line as usize].clone();
            let is_active = self.activity.inst(inst, self.phase);
            match &inst.op {
                Op::TimeLoop { body, .. } => {
                    Self { phase: self.phase + 1, ..self }.block(body)?;
                    self.phase += 2;
                }
                Op::Repeat { most, body } if is_active => {
                    let turns = self.turns * (*most).max(1) as f64;
                    let inside = Self { loops: self.loops + 1, turns, ..self };
                    if !body.params.iter().all(|&state| inside.can_stack(state)) {
                        return Err(Error::LoopTooLong { site: site() });
                    }
                    inside.block(body)?;
                }
                Op::When { .. } => inst.op.blocks().try_for_each(|branch| self.block(branch))?,
                _ if crate::communicates(inst) && !inst.outs.iter().all(|&v| self.can_stack(v)) => {
                    return Err(Error::LoopTooLong { site: site() });
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether a copy of a value for each turn fits in one array.
    fn can_stack(&self, value: Value) -> bool {
        (self.tables[value].elements() + self.loops) as f64 * self.turns <= MAX_ELEMENTS as f64
    }
}
