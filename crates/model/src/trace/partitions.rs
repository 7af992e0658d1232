//! Finds the cells of a partition file that a trace on fewer ranks leaves to nobody.

use super::{Source, Sources};
use ebbtide_ir::*;
use rustc_hash::{FxHashMap, FxHashSet};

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
