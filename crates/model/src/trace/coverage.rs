//! Whether fewer ranks read all that some terms are made from. If they lack some of what the ranks'
//! own terms need, they are only the first members of an ensemble.

use super::{Source, Sources, Trace, own};
use ebbtide_ir::{Op, Pick, RankProgram, Span, Value};
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::Arc;

pub(super) struct Coverage {
    /// By input and axis, the indices that some rank may read for those terms.
    read: FxHashMap<(Arc<str>, usize), Vec<bool>>,
    /// The inputs that every rank reads whole. Those are no member's or component's data, and fewer
    /// ranks may do without them, as one does without an ordering of the cells.
    common: FxHashSet<Arc<str>>,
    /// By line, the most elements that any rank makes there for those terms.
    sizes: FxHashMap<Arc<str>, usize>,
}

impl Coverage {
    pub fn of_all(trace: &Trace) -> Self {
        Self::of(trace, &[])
    }

    /// Of the terms that are each rank's own, or of the others.
    pub fn of_terms(trace: &Trace, are_own: bool) -> Self {
        let each = trace.program.ranks.iter().zip(&trace.marks).map(|(rank, marks)| {
            let (mut terms, mut choices, mut sent) = (Vec::new(), Vec::new(), Vec::new());
            rank.main.visit(&mut |inst| match &inst.op {
                Op::AddMisfit if own::is_own(inst, marks) == are_own => terms.push(inst.args[0]),
                Op::When { .. } => choices.push(inst.args[0]),
                Op::TimeLoop { body, .. } => choices.push(body.results[0]),
                Op::Repeat { body, .. } => choices.extend([inst.args[0], body.results[0]]),
                op if op.communicates() => sent.extend(&inst.args),
                _ => {}
            });
            let sources = Sources::new(rank);
            let [terms, choices, sent] = [terms, choices, sent].map(|x| leading_to(&sources, x));
            let has_mail = terms.iter().any(|&value| matches!(sources[value], Source::Opaque));
            (&terms | &choices, sent, has_mail)
        });
        let each = Vec::from_iter(each);
        let has_mail = each.iter().any(|&(.., has_mail)| has_mail);
        let needed =
            each.into_iter().map(|(own, sent, _)| if has_mail { &own | &sent } else { own });
        Self::of(trace, &Vec::from_iter(needed))
    }

    /// Of the reads that each rank has `needed`, or with an empty list of all.
    fn of(trace: &Trace, needed: &[FxHashSet<Value>]) -> Self {
        let (Trace { program, recorders, .. }, mut picks) = (trace, FxHashSet::default());
        let mut common = FxHashSet::from_iter(program.inputs.keys().cloned());
        let mut sizes = FxHashMap::<_, usize>::default();
        for (nth, (rank, recorder)) in program.ranks.iter().zip(recorders).enumerate() {
            let mut whole = FxHashSet::default();
            let sources = std::cell::LazyCell::new(|| Sources::new(rank));
            rank.main.visit(&mut |inst| {
                let is_needed = |out: &&Value| needed.get(nth).is_none_or(|all| all.contains(out));
                let Some(&out) = inst.outs.first().filter(is_needed) else { return };
                let most =
                    sizes.entry(rank.tables.sites[inst.site.line as usize].clone()).or_default();
                *most = rank.tables[out].elements().max(*most);
                let Op::Read { input, selection } = &inst.op else { return };
                let shape = &program.inputs[input].shape;
                if rank.tables[inst.outs[0]].elements() == program.inputs[input].elements() {
                    whole.insert(input);
                }
                let all = |axis: usize| Pick::Span(Span::from(0..shape[axis]));
                let record = inst.args.first().map(|&record| match sources.numbers(record) {
                    Some(&[known]) => Pick::List([known as usize].into()),
                    _ => all(0),
                });
                // Which land is read depends on the tiling.
                let has_land = recorder.coasts.iter().any(|grid| shape.ends_with(grid));
                if selection.iter().all(|pick| pick.count() > 0) {
                    for (axis, pick) in record.into_iter().chain(selection.to_vec()).enumerate() {
                        let pick =
                            if has_land && axis + 2 >= shape.len() { all(axis) } else { pick };
                        picks.insert((input.clone(), axis, pick));
                    }
                }
                if shape.is_empty() {
                    picks.insert((input.clone(), 0, Pick::List([0].into())));
                }
            });
            common.retain(|input| whole.contains(input));
        }
        let mut read = FxHashMap::default();
        for (input, axis, pick) in picks {
            let extent = program.inputs[&input].shape.get(axis).map_or(1, |&extent| extent);
            let flags: &mut Vec<_> =
                read.entry((input, axis)).or_insert_with(|| vec![false; extent]);
            let indices = (0..pick.count()).map(|i| pick.index(i)).filter(|&index| index < extent);
            indices.for_each(|index| flags[index] = true);
        }
        Self { read, common, sizes }
    }

    /// Whether the ranks of the `other` have larger shares, as they do if they divide one domain.
    pub fn is_outgrown_by(&self, other: &Self) -> bool {
        self.sizes.iter().any(|(line, size)| other.sizes.get(line).is_some_and(|it| it > size))
    }

    /// Whether a trace reads all of this.
    pub fn is_met_by(&self, trace: &Trace) -> bool {
        let Self { read, .. } = Self::of_all(trace);
        let is_read = |(axis, wanted): (&(Arc<str>, usize), &Vec<bool>)| match read.get(axis) {
            Some(read) => wanted.iter().zip(read).all(|(wanted, read)| read >= wanted),
            None => self.common.contains(&axis.0),
        };
        self.read.iter().all(is_read)
    }
}

fn leading_to(sources: &Sources, ends: Vec<Value>) -> FxHashSet<Value> {
    let mut found = FxHashSet::default();
    sources.walk(ends, |value, source| {
        found.insert(value);
        source.inputs().to_vec()
    });
    found
}

/// A partition file: an input that names a rank for each cell, some beyond the first `count`, where
/// each rank reads just the cells that have its number.
pub(super) fn partition_beyond(job: &Trace, count: usize) -> Option<Arc<str>> {
    let ranks = &job.program.ranks;
    let reads = |rank: &RankProgram, cells: &[usize]| {
        let is_those =
            |pick: &Pick| (0..pick.count()).map(|i| pick.index(i)).eq(cells.iter().copied());
        let mut found = cells.is_empty();
        rank.main.visit(&mut |inst| {
            found |= matches!(&inst.op, Op::Read { selection, .. } if selection.iter().any(is_those));
        });
        found
    };
    let is_partition = |owners: &[f64]| {
        let mut shares = vec![Vec::new(); ranks.len()];
        for (cell, &owner) in owners.iter().enumerate() {
            match shares.get_mut(owner as usize).filter(|_| owner as usize as f64 == owner) {
                Some(share) => share.push(cell),
                None => return false,
            }
        }
        shares[count..].iter().any(|share| !share.is_empty())
            && ranks.iter().zip(&shares).all(|(rank, share)| reads(rank, share))
    };
    let usage = job.recorders[0].job.usage();
    usage.shaping.iter().find(|(_, values)| is_partition(values)).map(|(name, _)| name.clone())
}
