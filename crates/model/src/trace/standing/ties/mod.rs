//! Finds how many tied elements each operand of an extreme over the ranks stands for, by following
//! it back to the rank's own reductions. `counts` writes that into the program.
//!
//! It changes no derivative within a rank, so each stage of a maximum of maxima shares by itself.

mod counts;

use crate::trace::{Mark, Source, Sources, Trace};
use ebbtide_ir::*;
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

/// Writes the counts into a trace whose terms have been examined.
pub(super) fn count(trace: &mut Trace) {
    let all = Vec::from_iter((0..trace.marks.len()).map(|rank| Stages::of(trace, rank)));
    let ranks = trace.program.ranks.par_iter_mut().zip(all);
    ranks.for_each(|(rank, stages)| counts::write(rank, &stages));
}

fn is_reduction(op: &Op) -> bool {
    matches!(op, Op::Reduce { kind: Reduction::Min | Reduction::Max, .. })
}

/// What the counts of a value that comes from extremes are good for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Level {
    Whole,
    /// It is a function of several extremes, and no extreme itself.
    Mixed,
}

#[derive(Clone, Copy, PartialEq)]
struct Counted {
    level: Level,
    /// The value whose counts it has, element by element.
    origin: Value,
}

/// The values of one rank that come from its own extremes.
#[derive(Default)]
struct Stages {
    counted: FxHashMap<Value, Counted>,
    /// Each stands for the counts of its argument, which goes into a collective.
    places: FxHashSet<Value>,
    /// The origins whose counts lead there.
    needed: FxHashSet<Value>,
}

impl Stages {
    fn of(trace: &Trace, rank: usize) -> Self {
        let places = trace.recorders[rank].tie_counts.clone();
        let mut stages = Self { places, ..Self::default() };
        if stages.places.is_empty() {
            return stages;
        }
        let (program, marks) = (&trace.program.ranks[rank], &trace.marks[rank]);
        let (sources, tables) = (Sources::new(program), &program.tables);
        // On one rank a collective is a copy, but counts come through it on none.
        let is_own = |x: &Value| !matches!(marks.get(x), Some(Mark::Result { .. }));
        let mut has_changed = true;
        while std::mem::take(&mut has_changed) {
            for value in (0..tables.types.len() as u32).map(Value).filter(is_own) {
                if let Some(found) = stages.find(value, &sources[value], tables) {
                    has_changed |= stages.counted.insert(value, found) != Some(found);
                }
            }
        }

        let mut needed = FxHashSet::default();
        sources.walk(stages.places.iter().copied(), |value, source| {
            needed.insert(value);
            let operands = match source {
                Source::Inst(inst) => stages.operands(inst, tables),
                _ => source.inputs().iter().map(|&x| stages.origin(x)).collect(),
            };
            operands.into_iter().flatten().collect()
        });
        Self { needed, ..stages }
    }

    fn find(&self, value: Value, source: &Source, tables: &Tables) -> Option<Counted> {
        let level_of = |x: &Value| self.counted.get(x).map(|counted| counted.level);
        let highest = |values: &[Value]| values.iter().filter_map(level_of).max();
        let new = |level| Counted { level, origin: value };
        let inst = match source {
            Source::Opaque | Source::OneOf(Inst { op: Op::Custom { .. }, .. }, _) => return None,
            Source::OneOf(_, values) => return highest(values).max(level_of(&value)).map(new),
            Source::Inst(inst) => inst,
        };
        let (args, out) = (&inst.args[..], &tables[value]);
        match &inst.op {
            op if is_reduction(op) => (out.dtype == DType::Float).then_some(new(Level::Whole)),
            Op::Window { .. } | Op::Slice(_) | Op::Gather { .. } => level_of(&args[0]).map(new),
            Op::Transpose { .. } | Op::Update { add: false, .. } => highest(args).map(new),
            Op::Scatter { add: false, .. } => highest(&[args[0], args[2]]).map(new),
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Reshape | Op::Broadcast => {
                let (test, args) = args.split_at(usize::from(inst.op == Op::Select));
                let least = self.least_counted(inst, tables);
                let alike = args.iter().filter(|&&x| tables[x].elements() >= least);
                let alike = Vec::from_iter(alike.filter_map(|x| self.counted.get(x)));
                let level = alike.iter().map(|counted| counted.level).max()?;
                let (origin, spreads) = (alike[0].origin, least < out.elements());
                let is_one = alike.iter().all(|counted| counted.origin == origin);
                let chooses = matches!(inst.op, Op::Select | Op::Binary(Binary::Min | Binary::Max));
                Some(match () {
                    _ if is_one && spreads => new(level),
                    _ if is_one && (!chooses || alike.len() == 2) => Counted { level, origin },
                    // A test between two extremes gives a tie to one of them.
                    _ if chooses && (is_one || highest(test).is_none()) && !spreads => new(level),
                    _ => new(Level::Mixed),
                })
            }
            _ => None,
        }
    }

    /// The size of the arguments that an elementwise operation takes counts from. Those that it
    /// broadcasts give theirs only if no other has any.
    fn least_counted(&self, inst: &Inst, tables: &Tables) -> usize {
        let args = inst.args.iter().skip(usize::from(inst.op == Op::Select));
        let sizes = args.filter(|x| self.counted.contains_key(x)).map(|&x| tables[x].elements());
        sizes.max().unwrap_or(0)
    }

    fn origin(&self, x: Value) -> Option<Value> {
        self.counted.get(&x).filter(|x| x.level < Level::Mixed).map(|x| x.origin)
    }

    /// For each argument of an origin or a place, the origin of its counts, if it takes any from it.
    fn operands(&self, inst @ Inst { op, args, .. }: &Inst, tables: &Tables) -> Vec<Option<Value>> {
        let gives = |position, x: Value| match op {
            _ if tables[x].dtype != DType::Float => false,
            _ if is_reduction(op) => false,
            Op::Select if position == 0 => false,
            Op::Select | Op::Binary(_) => tables[x].elements() == self.least_counted(inst, tables),
            _ => true,
        };
        let origin = |(position, &x)| self.origin(x).filter(|_| gives(position, x));
        args.iter().enumerate().map(origin).collect()
    }
}
