//! Signs that a trace on fewer ranks is only a part of the model, though it reads all the inputs.
//!
//! A part is no reference, so each sign must be one that no porting mistake gives.

use super::terms::{Formulas, formulas};
use super::{Source, Sources, Trace};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::{BTreeSet, VecDeque};

/// An operation at a line.
type Deed<'a> = (&'a str, &'static str);

/// The arithmetic that a rank does.
fn role(RankProgram { tables, main }: &RankProgram) -> BTreeSet<Deed<'_>> {
    let mut found = BTreeSet::new();
    main.visit(&mut |inst| {
        if matches!(inst.op, Op::Unary(_) | Op::Binary(_))
            && inst.op != Op::Unary(Unary::Cast)
            && tables[inst.outs[0]].dtype == DType::Float
        {
            found.insert((&*tables.sites[inst.site.line as usize], inst.op.name()));
        }
    });
    found
}

/// Whether `new` does some arithmetic that none of the `old` does, and not all that any of them does.
fn is_another_role(new: &BTreeSet<Deed>, old: &[BTreeSet<Deed>]) -> bool {
    new.iter().any(|deed| !old.iter().any(|role| role.contains(deed)))
        && old.iter().all(|role| role.is_empty() || !role.is_subset(new))
}

/// A quick test that [`lacks_a_role`] needs to pass, with no further trace.
pub(super) fn may_lack_a_role(fewer: &Trace, job: &Trace) -> bool {
    let old = Vec::from_iter(fewer.program.ranks.iter().map(role));
    job.program.ranks.iter().any(|rank| is_another_role(&role(rank), &old))
}

/// Whether the `next` count of ranks adds a role, and takes no work off the fewer. So it is when a
/// server gets its first worker, or one component is joined by another. A master that is alone does
/// its workers' part, and so does less once it has one.
pub(super) fn lacks_a_role(fewer: &Trace, next: &Trace) -> bool {
    let [after, before] = formulas([next, fewer]);
    let mut added = Vec::from_iter(next.program.ranks.iter().zip(&after));
    let mut old = Vec::new();
    for (rank, formula) in fewer.program.ranks.iter().zip(&before) {
        let keeps = |&(other, its): &(&RankProgram, _)| does_all_of((other, its), (rank, formula));
        let Some(place) = added.iter().position(keeps) else { return false };
        old.push(role(added.remove(place).0));
    }
    added.iter().any(|(rank, _)| is_another_role(&role(rank), &old))
}

/// Whether a rank does more at some line than each of the `others`, which all go through it.
pub(super) fn does_more(rank: &RankProgram, others: &[RankProgram]) -> bool {
    let amount = |insts: &VecDeque<(&Inst, u64)>| insts.iter().map(|x| x.1).sum::<u64>();
    let others = Vec::from_iter(others.iter().map(work));
    work(rank).iter().any(|(deed, insts)| {
        others.iter().all(|other| other.get(deed).is_some_and(|x| amount(x) < amount(insts)))
    })
}

/// Whether a rank does each thing that another does, at that line, on arrays as large, and with the
/// same arguments but for what messages have brought it. One number may be weighed otherwise, as a
/// prior is by `comm.size`, since that deals out no work.
fn does_all_of(
    (rank, formula): (&RankProgram, &Formulas),
    (other, others_formula): (&RankProgram, &Formulas),
) -> bool {
    let mut done = work(rank);
    let is_float = |&x: &Value| rank.tables[x].dtype == DType::Float;
    work(other).into_iter().all(|(deed, insts)| {
        let done = done.entry(deed).or_default();
        insts.into_iter().all(|(inst, size)| {
            let is_same = |(&a, &b): (&Value, &Value)| {
                formula.of(a).is_none_or(|x| Some(x) == others_formula.of(b))
            };
            let covers = |&(own, own_size): &(&Inst, u64)| {
                own_size >= size
                    && (own.op.blocks().next().is_some()
                        || (size == 1 && own.outs.iter().all(is_float))
                        || own.args.iter().zip(&inst.args).all(is_same))
            };
            done.iter().position(covers).and_then(|place| done.remove(place)).is_some()
        })
    })
}

/// The instructions that compute, each with its largest array or its turns.
fn work(RankProgram { tables, main }: &RankProgram) -> FxHashMap<Deed<'_>, VecDeque<(&Inst, u64)>> {
    let mut found = FxHashMap::<_, VecDeque<_>>::default();
    main.visit(&mut |inst| {
        let sizes = inst.outs.iter().chain(&inst.args).map(|&x| tables[x].elements() as u64);
        let size = match inst.op {
            Op::TimeLoop { steps: turns, .. } | Op::Repeat { most: turns, .. } => turns,
            Op::Unary(Unary::Cast) => return,
            Op::Unary(_)
            | Op::Binary(_)
            | Op::Select
            | Op::Reduce { .. }
            | Op::Cumsum { .. }
            | Op::Tridiagonal { .. }
            | Op::Gather { .. }
            | Op::Scatter { .. }
            | Op::AddMisfit => sizes.max().unwrap_or(0),
            _ => return,
        };
        let deed = (&*tables.sites[inst.site.line as usize], inst.op.name());
        found.entry(deed).or_default().push_back((inst, size));
    });
    found
}

/// Whether some line deals out one array by a table for the job's rank count, as from a partition
/// file. The ranks then take cells that no other takes, and the fewer take just what they did.
pub(super) fn lacks_a_share(fewer: &Program, job: &Program) -> bool {
    let [theirs, ours] =
        [fewer, job].map(|x| Vec::from_iter(x.ranks.iter().map(|rank| Deal::all(rank, x))));
    theirs[0].keys().any(|deal| {
        let is_fixed = theirs.iter().zip(&ours).all(|(a, b)| a.get(deal) == b.get(deal));
        let shares = Vec::from_iter(ours.iter().filter_map(|rank| rank.get(deal)));
        let dealt = || shares.iter().copied().flatten();
        is_fixed
            && shares.len() > theirs.len()
            && 2 * dealt().count() > deal.cells
            && FxHashSet::from_iter(dealt()).len() == dealt().count()
    })
}

/// A line that takes some of the cells of an array.
#[derive(PartialEq, Eq, Hash)]
struct Deal<'a> {
    line: &'a str,
    /// Which of the line's deals it is.
    order: usize,
    cells: usize,
}

impl<'a> Deal<'a> {
    /// Each with the cells that the rank takes by a list or a mask.
    fn all(rank: &'a RankProgram, program: &Program) -> FxHashMap<Self, Vec<usize>> {
        let (tables, sources, mut deals) = (&rank.tables, Sources::new(rank), FxHashMap::default());
        let table = |x: Value| plain(&sources, x).filter(|numbers| numbers.len() > 1);
        let mask = |x: Value| {
            let flags = sources.numbers(x).filter(|x| x.iter().all(|&x| x == 0.0 || x == 1.0))?;
            Some((flags.len(), (0..flags.len()).filter(|&i| flags[i] == 1.0).collect()))
        };
        let mut orders = FxHashMap::<_, usize>::default();
        rank.main.visit(&mut |inst| {
            let extent = |axis: usize| tables[inst.args[0]].shape[axis];
            let found: Option<(_, Vec<_>)> = match &inst.op {
                &(Op::Gather { axis } | Op::Scatter { axis, .. }) => {
                    table(inst.args[1]).map(|list| {
                        let list = Vec::from_iter(list.iter().map(|&x| x as usize));
                        let in_input =
                            in_input(&sources, program, inst.args[0], extent(axis), &list);
                        in_input.unwrap_or((extent(axis), list))
                    })
                }
                Op::Slice(region) => {
                    let mut cuts = region.iter().enumerate().filter(|(i, x)| x.len < extent(*i));
                    let cells = |span| (0..Pick::count(&span)).map(|i| span.index(i)).collect();
                    cuts.next().map(|(axis, &span)| (extent(axis), cells(Pick::Span(span))))
                }
                Op::Window { offset } => {
                    let shape = &tables[inst.outs[0]].shape;
                    let axis = (0..shape.len()).find(|&i| shape[i] < extent(i) && offset[i] >= 0);
                    axis.map(|i| (extent(i), (offset[i] as usize..).take(shape[i]).collect()))
                }
                Op::Select => mask(inst.args[0]),
                Op::Binary(Binary::Mul) if tables[inst.outs[0]].dtype == DType::Float => {
                    inst.args.iter().find_map(|&x| mask(x))
                }
                _ => None,
            };
            if let Some((cells, taken)) = found.filter(|(_, taken)| taken.len() > 1) {
                let line = &*tables.sites[inst.site.line as usize];
                let order = *orders.entry(line).and_modify(|order| *order += 1).or_default();
                deals.insert(Self { line, order, cells }, taken);
            }
        });
        deals
    }
}

/// The numbers of a constant, or of a list of cells that indexing has made from those along each axis.
fn plain(sources: &Sources, x: Value) -> Option<Vec<f64>> {
    let Source::Inst(Inst { op, args, .. }) = sources[x] else { return None };
    match op {
        Op::Const(numbers) => Some(numbers.to_vec()),
        Op::Binary(f @ (Binary::Add | Binary::Mul)) if sources.numbers(args[1]).is_some() => {
            let (a, b) = (plain(sources, args[0])?, plain(sources, args[1])?);
            let pairs = a.iter().zip(b.iter().cycle());
            let each = pairs.map(|(a, b)| if *f == Binary::Add { a + b } else { a * b });
            (b.len() == 1 || b.len() == a.len()).then(|| each.collect())
        }
        _ => None,
    }
}

/// Indexing reads only the rows and columns of an input that its lists name, and flattens them to
/// an `extent`. This gives the input's own number of cells there, and the places of a list's.
fn in_input(
    sources: &Sources,
    program: &Program,
    flat: Value,
    extent: usize,
    list: &[usize],
) -> Option<(usize, Vec<usize>)> {
    let Source::Inst(Inst { op: Op::Reshape, args, .. }) = sources[flat] else { return None };
    let Source::Inst(Inst { op: Op::Read { input, selection }, .. }) = sources[args[0]] else {
        return None;
    };
    let ([.., rows, columns], &[.., height, width]) = (&**selection, &*program.inputs[input].shape)
    else {
        return None;
    };
    let place =
        |&i: &usize| rows.index(i / columns.count()) * width + columns.index(i % columns.count());
    (rows.count() * columns.count() == extent && list.iter().all(|&i| i < extent))
        .then(|| (height * width, list.iter().map(place).collect()))
}
