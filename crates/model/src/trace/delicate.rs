//! Finds the lines at which a right model's answer can depend on its division: sums whose order it
//! decides, extremes whose ties no counts share out, and rules that iterate on cotangents that it has
//! rounded. The comparison measures how much they matter, at the price of another run, so this
//! leaves out those that plainly cannot.

use super::standing::ties;
use super::{Recorder, Trace};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeSet;
use std::sync::Arc;

pub(super) fn lines(job: &Trace, fewest: &Trace) -> Vec<Arc<str>> {
    let (mut lines, settled) = (loose_rules(fewest), ties::settled_lines(job));
    let [ours, theirs] = [job, fewest].map(|trace| {
        let mut extents = Extents::default();
        for (RankProgram { tables, main }, recorder) in
            trace.program.ranks.iter().zip(&trace.recorders)
        {
            let mut own = Folds { tables, recorder, chains: <_>::default(), found: <_>::default() };
            own.note(main, 1);
            for (fold, mut found) in own.found {
                extents.entry(fold).or_default().append(&mut found);
            }
        }
        extents
    });
    // On one rank a sum's uses are all in sight, and on several the library's rule for ties is.
    for (is_sum, trace) in [(true, fewest), (false, job)] {
        let folds = ours.keys().chain(theirs.keys()).filter(|fold| match fold.kind {
            Kind::Extreme => !is_sum && !settled.contains(fold.line),
            _ => is_sum,
        });
        let divided =
            FxHashSet::from_iter(folds.filter(|&fold| ours.get(fold) != theirs.get(fold)));
        let matters = |RankProgram { tables, main }: &RankProgram| {
            let mut spread = Spread { tables, divided: &divided, is_sum, reached: <_>::default() };
            // The second time, a loop's state has what the first left in it.
            spread.matters(main) || spread.matters(main)
        };
        if !divided.is_empty() && trace.program.ranks.iter().any(matters) {
            lines.extend(divided.iter().map(|fold| match fold.kind {
                Kind::Chain => chain_at(fold.line),
                Kind::Extreme => ties_at(fold.line),
                Kind::Sum => fold.line.clone(),
            }));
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

/// The operations of one kind on a line that make one float of many.
#[derive(PartialEq, Eq, Hash)]
struct Fold<'a> {
    line: &'a Arc<str>,
    kind: Kind,
}

#[derive(PartialEq, Eq, Hash)]
enum Kind {
    Extreme,
    Sum,
    /// Additions, each to the result of the last.
    Chain,
}

impl<'a> Fold<'a> {
    fn of(inst: &Inst, tables: &'a Tables) -> Option<Self> {
        let kind = match inst.op {
            Op::Reduce { kind: Reduction::Sum, .. } => Kind::Sum,
            Op::Cumsum { .. } | Op::Scatter { add: true, .. } => Kind::Sum,
            Op::Reduce { kind: Reduction::Min | Reduction::Max, .. } => Kind::Extreme,
            Op::Binary(Binary::Add) => Kind::Chain,
            _ => return None,
        };
        let line = &tables.sites[inst.site.line as usize];
        (tables[inst.outs[0]].dtype == DType::Float).then_some(Self { line, kind })
    }
}

/// How many numbers each fold takes.
type Extents<'a> = FxHashMap<Fold<'a>, BTreeSet<u64>>;

/// Finds one rank's folds.
struct Folds<'a> {
    tables: &'a Tables,
    recorder: &'a Recorder,
    /// The line and the length of the chain that ends in a value.
    chains: FxHashMap<Value, (u32, u64)>,
    found: Extents<'a>,
}

impl Folds<'_> {
    /// A block's parameters may have been added to in so many `turns`.
    fn note(&mut self, block: &Block, turns: u64) {
        for inst in &block.insts {
            let most = if let Op::Repeat { most, .. } = inst.op { most } else { 1 };
            inst.op.blocks().for_each(|nested| self.note(nested, most));
            let Some(fold) = Fold::of(inst, self.tables) else { continue };
            let extent = match inst.op {
                _ if self.recorder.ordered_sums.contains(&inst.outs[0]) => continue,
                Op::Reduce { axis, .. } | Op::Cumsum { axis, .. } => {
                    self.tables[inst.args[0]].shape[axis] as u64
                }
                Op::Scatter { .. } => self.tables[inst.args[1]].elements() as u64,
                _ => {
                    let so_far = inst.args.iter().map(|arg| match self.chains.get(arg) {
                        Some(&(line, length)) if line == inst.site.line => length,
                        _ if block.params.contains(arg) => turns.saturating_sub(1),
                        _ => 0,
                    });
                    let length = so_far.max().unwrap_or(0).saturating_add(1);
                    self.chains.insert(inst.outs[0], (inst.site.line, length));
                    if length > 1 { length } else { continue }
                }
            };
            self.found.entry(fold).or_default().insert(extent);
        }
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
                Fold::of(inst, self.tables).is_some_and(|fold| self.divided.contains(&fold));
            let (is_fed, is_cut) = (args.contains(&true), inst.op == Op::StopGradient);
            if is_divided || (is_fed && (self.is_sum || !is_cut)) {
                let has_slope = |out: &&Value| self.tables[**out].dtype == DType::Float;
                self.reached.extend(inst.outs.iter().filter(|out| self.is_sum || has_slope(out)));
            }
            is_fed && if self.is_sum { !self.only_adds(inst, &args) } else { self.chooses(inst) }
        })
    }

    fn matters_within(&mut self, inst: &Inst, is_fed: bool) -> bool {
        // The library's rule for ties between the ranks has no counts of these.
        if let Op::Custom { .. } = inst.op
            && !self.is_sum
        {
            return is_fed;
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
