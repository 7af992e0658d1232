//! Finds the lines at which a right model's answer can depend on its division: sums whose order it
//! decides, extremes whose ties it shares out, and rules that iterate on cotangents that it has
//! rounded. The comparison measures how much they matter, at the price of another run, so this
//! leaves out those that plainly cannot.

use super::Trace;
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeSet;
use std::sync::Arc;

pub(super) fn lines(job: &Program, fewest: &Trace) -> Vec<Arc<str>> {
    let (mut lines, fewest) = (loose_rules(fewest), &fewest.program);
    let [ours, theirs] = [job, fewest].map(|program| {
        let mut extents = FxHashMap::<_, BTreeSet<_>>::default();
        for rank in &program.ranks {
            rank.main.visit(&mut |inst| {
                if let Some((fold, extent)) = Fold::of(inst, &rank.tables) {
                    extents.entry(fold).or_default().insert(extent);
                }
            });
        }
        extents
    });
    // On one rank a sum's uses are all in sight, and on several the library's rule for ties is.
    for (is_sum, program) in [(true, fewest), (false, job)] {
        let folds = ours.keys().chain(theirs.keys()).filter(|fold| fold.is_sum == is_sum);
        let divided =
            FxHashSet::from_iter(folds.filter(|&fold| ours.get(fold) != theirs.get(fold)));
        let matters = |RankProgram { tables, main }: &RankProgram| {
            let mut spread = Spread { tables, divided: &divided, is_sum, reached: <_>::default() };
            // The second time, a loop's state has what the first left in it.
            spread.matters(main) || spread.matters(main)
        };
        if !divided.is_empty() && program.ranks.iter().any(matters) {
            lines.extend(divided.iter().map(|fold| fold.line.clone()));
        }
    }
    lines.into_iter().collect()
}

fn loose_rules(trace: &Trace) -> BTreeSet<Arc<str>> {
    let mut lines = BTreeSet::new();
    for (RankProgram { tables, main }, recorder) in trace.program.ranks.iter().zip(&trace.recorders)
    {
        main.visit(&mut |inst| {
            let (Op::Custom { reverse, .. }, line) =
                (&inst.op, &tables.sites[inst.site.line as usize])
            else {
                return;
            };
            reverse.visit(&mut |inner| {
                if matches!(inner.op, Op::Repeat { .. }) && !recorder.tight_solves.contains(line) {
                    lines.insert(line.clone());
                }
            });
        });
    }
    lines
}

/// The sums of floats on a line, or its extremes.
#[derive(PartialEq, Eq, Hash)]
struct Fold<'a> {
    line: &'a Arc<str>,
    is_sum: bool,
}

impl<'a> Fold<'a> {
    /// With the extent that it runs along.
    fn of(inst: &Inst, tables: &'a Tables) -> Option<(Self, usize)> {
        let (is_sum, axis) = match inst.op {
            Op::Reduce { kind: Reduction::Sum, axis } | Op::Cumsum { axis, .. } => (true, axis),
            Op::Reduce { kind: Reduction::Min | Reduction::Max, axis } => (false, axis),
            _ => return None,
        };
        let (line, Type { dtype, shape }) =
            (&tables.sites[inst.site.line as usize], &tables[inst.args[0]]);
        (*dtype == DType::Float).then(|| (Self { line, is_sum }, shape[axis]))
    }
}

/// Follows what the divided folds give through one rank's program.
struct Spread<'a> {
    tables: &'a Tables,
    divided: &'a FxHashSet<&'a Fold<'a>>,
    is_sum: bool,
    reached: FxHashSet<Value>,
}

impl Spread<'_> {
    fn matters(&mut self, block: &Block) -> bool {
        block.insts.iter().any(|inst| {
            let args = Vec::from_iter(inst.args.iter().map(|arg| self.reached.contains(arg)));
            if inst.op.blocks().next().is_some() {
                return self.matters_within(inst, args.contains(&true));
            }
            let is_divided =
                Fold::of(inst, self.tables).is_some_and(|(fold, _)| self.divided.contains(&fold));
            let (is_fed, is_cut) = (args.contains(&true), inst.op == Op::StopGradient);
            if is_divided || (is_fed && (self.is_sum || !is_cut)) {
                let has_slope = |out: &&Value| self.tables[**out].dtype == DType::Float;
                self.reached.extend(inst.outs.iter().filter(|out| self.is_sum || has_slope(out)));
            }
            is_fed && if self.is_sum { !self.only_adds(inst, &args) } else { self.chooses(inst) }
        })
    }

    fn matters_within(&mut self, inst: &Inst, is_fed: bool) -> bool {
        // The library shares a tie between the ranks by a rule of its own.
        if let Op::Custom { .. } = inst.op
            && !self.is_sum
        {
            return false;
        }
        inst.op.blocks().any(|block| {
            self.pass(&inst.args, &block.params);
            let matters = self.matters(block);
            let is_passed_on = block.results.iter().any(|x| self.reached.contains(x));
            self.pass(&block.results, &inst.outs);
            self.pass(&block.results, &block.params);
            matters || (!self.is_sum && (is_fed || is_passed_on))
        })
    }

    /// A loop's flag and its turn's number come before its state, so the lists are matched from the end.
    fn pass(&mut self, from: &[Value], to: &[Value]) {
        for (from, to) in from.iter().rev().zip(to.iter().rev()) {
            self.reached.extend(self.reached.contains(from).then_some(to));
        }
    }

    /// Whether a sum stays a term of a weighted sum, in which its rounding cannot grow.
    fn only_adds(&self, inst: &Inst, is_sum: &[bool]) -> bool {
        let size = |x: &Value| self.tables[*x].elements();
        let is_kept = |arg: usize| !is_sum[arg] || size(&inst.args[arg]) == size(&inst.outs[0]);
        match inst.op {
            Op::AddMisfit | Op::Record { .. } | Op::StartSum { .. } | Op::FinishSum { .. } => true,
            Op::Reshape | Op::Reduce { kind: Reduction::Sum, .. } => true,
            Op::Binary(Binary::Add) => is_kept(0) && is_kept(1),
            Op::Binary(Binary::Mul) => is_kept(0) && is_kept(1) && is_sum != [true; 2],
            Op::Binary(Binary::Div) => is_kept(0) && !is_sum[1],
            _ => false,
        }
    }

    /// Whether it takes an extreme of extremes.
    fn chooses(&self, inst: &Inst) -> bool {
        use Reduction::{Max, Min};
        matches!(
            inst.op,
            Op::Reduce { kind: Min | Max, .. } | Op::Binary(Binary::Min | Binary::Max)
        )
    }
}
