//! Finds what a misfit depends on that labels cannot follow, so that a trial must decide it.

use super::axis::{Axis, Label, Role};
use super::cells::Halo;
use super::flow::Facts;
use super::kind::Kind;
use super::survey::Survey;
use super::{Mark, choice};
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rustc_hash::FxHashSet;

/// A line of the model, and what it does that cannot be followed.
#[derive(Clone)]
pub(super) struct Doubt {
    pub line: String,
    pub cause: &'static str,
}

impl Survey<'_> {
    /// The first among `needed`, which are the values that the misfit depends on.
    /// `formulas` are those of one rank.
    pub fn doubt(
        &self,
        kinds: &Facts<Kind>,
        needed: &FxHashSet<Value>,
        formulas: &FxHashSet<u64>,
    ) -> Option<Doubt> {
        let is_needed = |x: &Value| {
            needed.contains(x)
                && match self.marks.get(x) {
                    Some(Mark::Result { .. }) => false,
                    _ => kinds[*x] != Kind::Whole,
                }
        };
        self.insts().into_iter().find_map(|inst| {
            let out = inst.outs.iter().copied().find(is_needed);
            let counts = out.is_some() || (inst.outs.is_empty() && inst.args.iter().any(is_needed));
            let cause = match (&inst.op, out) {
                _ if counts && self.formulas(inst).any(|x| !formulas.contains(&x)) => {
                    "computes something else on some ranks than on one"
                }
                _ if inst.outs.iter().any(|x| needed.contains(x) && self.is_ranked(*x)) => {
                    "compares the ranks' arrays element by element, or takes an index from them"
                }
                (Op::Custom { .. }, _)
                    if inst.outs.iter().any(|x| needed.contains(x))
                        && self.alters_derivative(inst) =>
                {
                    "has a derivative of the model's own"
                }
                (Op::When { .. } | Op::Repeat { .. }, _)
                    if needed.contains(&inst.args[0]) && kinds[inst.args[0]] != Kind::Whole =>
                {
                    "takes a branch that the ranks may not all take"
                }
                (_, Some(out)) if self.exchanged(inst).is_none() => self.cause(inst, out, kinds)?,
                _ => return None,
            };
            Some(Doubt { line: self.text(inst.site).into(), cause })
        })
    }

    /// If the time loops are not as long as those of `serial`.
    pub fn other_steps(&self, serial: &Survey) -> Option<Doubt> {
        let [ours, theirs] = [self, serial].map(|survey| {
            Vec::from_iter(survey.main.insts.iter().filter_map(|inst| match inst.op {
                Op::TimeLoop { steps, .. } => Some((steps, survey.text(inst.site))),
                _ => None,
            }))
        });
        let steps = |loops: &[(u64, &str)], i: usize| loops.get(i).map(|x| x.0);
        let first =
            (0..ours.len().max(theirs.len())).find(|&i| steps(&ours, i) != steps(&theirs, i))?;
        let line = ours.get(first).unwrap_or_else(|| &theirs[first]).1.into();
        Some(Doubt { line, cause: "takes a number of steps that depends on the rank count" })
    }

    fn cause(&self, inst: &Inst, out: Value, kinds: &Facts<Kind>) -> Option<&'static str> {
        let args = &inst.args;
        let is_traced = |index: Value| self.sources.numbers(index).is_none();
        let is_own = |index: Value| self.is_own_index(index, kinds);
        let is_stale = || self.cells[args[0]].halo == Halo::Stale;
        const OWN_INDEX: &str = "takes an index that may differ between the ranks";
        const STALE: &str = "reads a halo that may be out of date";
        match inst.op {
            _ if matches!(self.sources[out], Source::Opaque) => {
                Some("receives a message of the model's own")
            }
            _ if choice(&self.sources[out]).is_some_and(|x| kinds[x] != Kind::Whole) => {
                Some("takes a number of turns that may differ between the ranks")
            }
            Op::Scatter { .. } if is_traced(args[1]) => Some("writes at a traced index"),
            Op::Read { .. } if args.iter().any(|&record| is_own(record)) => Some(OWN_INDEX),
            Op::Gather { .. } if is_own(args[1]) && !self.is_timetable(inst, kinds) => {
                Some(OWN_INDEX)
            }
            Op::Gather { axis } if is_stale() && self.cells[args[0]].axes[axis].has_halo() => {
                Some(STALE)
            }
            Op::Window { .. } | Op::Slice(_)
                if is_stale() && self.cells[out].axes.iter().any(Axis::has_halo) =>
            {
                Some(STALE)
            }
            Op::Window { .. } | Op::Slice(_) | Op::Reshape if self.loses_neighbours(inst) => {
                Some("splits an axis of the rank's cells, or moves along a flattened one")
            }
            _ => None,
        }
    }

    /// Whether it is the result of a search that depends on more than which cells were searched.
    fn is_ranked(&self, x: Value) -> bool {
        matches!(self.marks.get(&x), Some(Mark::Result { is_sum: false, .. }))
            && (self.size(x) > 1 || self.tables[x].dtype == DType::Int)
    }

    pub fn is_own_index(&self, index: Value, kinds: &Facts<Kind>) -> bool {
        self.sources.numbers(index).is_none() && kinds[index] != Kind::Whole
    }

    /// Whether the derivative is the model's own, and so need not be that of the values.
    pub fn alters_derivative(&self, inst: &Inst) -> bool {
        match &inst.op {
            Op::StopGradient => {
                !matches!(self.sources[inst.args[0]], Source::OneOf(Inst { op: Op::Custom { .. }, args, .. }, _) if args.is_empty())
            }
            Op::Custom { reverse, .. } => {
                let mut made = reverse.insts.iter().flat_map(|inst| &inst.outs);
                !inst.args.is_empty()
                    && !made.any(|x| matches!(self.marks.get(x), Some(Mark::ExactRule)))
            }
            _ => false,
        }
    }

    fn loses_neighbours(&self, inst: &Inst) -> bool {
        let [from, to] = [inst.args[0], inst.outs[0]].map(|x| &self.cells[x].axes);
        let is_held = |axis: &Axis| axis.has(Role::Owned) || axis.has(Role::Read);
        let is_lost = |axis: &Axis| matches!(axis, Axis::Repeated(Label::UNKNOWN, _));
        match inst.op {
            Op::Reshape => !to.is_empty() && to.iter().all(is_lost) && from.iter().any(is_held),
            _ => from
                .iter()
                .zip(to)
                .any(|(a, b)| matches!(a, Axis::Joined(_)) && is_held(a) && a != b),
        }
    }

    /// Whether a rank looks up a list of its own by the step alone, as it does its gauges' readings.
    fn is_timetable(&self, inst: &Inst, kinds: &Facts<Kind>) -> bool {
        let (list, index) = (&self.tables[inst.args[0]], inst.args[1]);
        list.shape.len() == 1
            && (kinds[inst.args[0]] != Kind::Whole || list.dtype == DType::Int)
            && self.is_plain(index)
    }
}
