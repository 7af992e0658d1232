//! Refuses, with their source line, the few programs that have no reverse.

use super::control::fixed_point;
use crate::Error;
use crate::Hoisted;
use crate::activity::Activity;
use ebbtide_ir::{Block, Context, MAX_ELEMENTS, Op, Tables, Value};
use rustc_hash::FxHashSet;

pub fn check_limits(
    rank: &Hoisted,
    activity: &Activity,
    loose: &FxHashSet<Context>,
) -> Result<(), Error> {
    let tables = &rank.emitter.tables;
    Place { tables, activity, loose, is_at_fixed_point: false, phase: 0, loops: 0, turns: 1.0 }
        .block(&rank.main)
}

#[derive(Clone, Copy)]
struct Place<'a> {
    tables: &'a Tables,
    activity: &'a Activity<'a>,
    loose: &'a FxHashSet<Context>,
    is_at_fixed_point: bool,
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
                Op::Repeat { most, body, .. } if is_active => {
                    let turns = self.turns * (*most).max(1) as f64;
                    let is_at_fixed_point = self.is_at_fixed_point || fixed_point(body).is_some();
                    let inside = Self { loops: self.loops + 1, turns, is_at_fixed_point, ..self };
                    if !body.params.iter().all(|&state| inside.can_stack(state)) {
                        return Err(Error::LoopTooLong { site: site() });
                    }
                    inside.block(body)?;
                }
                // The record answers each such sum only once.
                Op::StartSum { context, .. }
                    if is_active && self.is_at_fixed_point && self.loose.contains(context) =>
                {
                    return Err(Error::LooseAtFixedPoint { site: site() });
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
