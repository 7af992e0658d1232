//! Shows that a check holds far inland, where one rank looks and a block has no cells.

use super::needs::Call;
use super::writer::Writer;
use crate::trace::Source;
use crate::trace::proof::Layout;
use ebbtide_ir::*;
use rustc_hash::FxHashMap;

/// A value in each inland cell, or one for all, if that is the same for all data and all layers.
type Known = Option<Array>;

struct Inland<'a> {
    writer: &'a Writer<'a>,
    /// Row-major, on the grid.
    cells: Vec<usize>,
    seen: FxHashMap<Value, Known>,
}

/// A mask is seldom further from its check. This bounds the stack.
const MOST_DEPTH: usize = 64;

impl Writer<'_> {
    pub fn holds_inland(&self, truths: Value) -> bool {
        let (grid, [ny, nx]) = (self.framing.grid, self.framing.grid.shape());
        let cells = Vec::from_iter((0..ny * nx).filter(|cell| !grid.is_near(cell / nx, cell % nx)));
        if cells.is_empty() {
            return true;
        }
        let known = Inland { writer: self, cells, seen: FxHashMap::default() }.of(truths, 0);
        self.pad(truths) == 0 && known.is_some_and(|truths| truths.iter().all(|&x| x == 1.0))
    }
}

impl Inland<'_> {
    fn of(&mut self, value: Value, depth: usize) -> Known {
        if !self.seen.contains_key(&value) && depth < MOST_DEPTH {
            let known = self.made(value, depth + 1);
            self.seen.insert(value, known);
        }
        self.seen.get(&value)?.clone()
    }

    fn made(&mut self, value: Value, depth: usize) -> Known {
        let writer = self.writer;
        let Source::Inst(inst @ Inst { op, args, .. }) = writer.sources[value] else { return None };
        let keeps_cells = |layers_stay: bool, corner: &[isize]| {
            let trim = writer.pad(args[0]) as isize - writer.pad(value) as isize;
            let is_field = matches!(writer.layout(value), Some(Layout::Field { .. }));
            is_field && layers_stay && corner == [trim; 2]
        };
        match (writer.needs.call(inst), op) {
            (Some(Call::Read { input, record: None, .. }), _)
                if input.shape() == writer.framing.grid.shape() =>
            {
                let map = writer.shaping(input.name())?;
                Some(Vec::from_iter(self.cells.iter().map(|&cell| map[cell]))[..].into())
            }
            (Some(_), _) => None,
            (_, Op::Const(numbers)) if numbers.len() == 1 => Some(numbers[..].into()),
            (_, Op::Select) if writer.forms.in_water(inst).is_some() => self.of(args[2], depth),
            (_, Op::Broadcast | Op::StopGradient) => self.of(args[0], depth),
            (_, Op::Window { offset }) => {
                let (layers, corner) = offset.split_last_chunk::<2>()?;
                let [from, to] = [args[0], value].map(|x| &writer.forms.tables[x].shape);
                let stays = |axis: usize| layers[axis] == 0 && from[axis] == to[axis];
                keeps_cells((0..layers.len()).all(stays), corner)
                    .then(|| self.of(args[0], depth))?
            }
            (_, Op::Slice(region)) => {
                let corner = region.last_chunk::<2>()?.map(|span| span.start as isize);
                keeps_cells(true, &corner).then(|| self.of(args[0], depth))?
            }
            (_, Op::Unary(_) | Op::Binary(_) | Op::Select) => {
                let args = Vec::from_iter(args.iter().map(|&arg| self.of(arg, depth)));
                self.elementwise(inst, args)
            }
            _ => None,
        }
    }

    fn elementwise(&self, inst: &Inst, mut args: Vec<Known>) -> Known {
        let is_all =
            |arg: &Known, number| arg.as_ref().is_some_and(|x| x.iter().all(|&x| x == number));
        match inst.op {
            Op::Select if is_all(&args[0], 1.0) => return args.swap_remove(1),
            Op::Select if is_all(&args[0], 0.0) => return args.swap_remove(2),
            Op::Binary(f @ (Binary::And | Binary::Or)) => {
                let decisive = f64::from(f == Binary::Or);
                if args.iter().any(|arg| is_all(arg, decisive)) {
                    return Some([decisive][..].into());
                }
            }
            _ => {}
        }
        let (args, mut tables) = (Option::<Vec<_>>::from_iter(args)?, Tables::default());
        let mut list = |like: Value, len| {
            tables.new_value(Type::new(self.writer.forms.tables[like].dtype, &[len]))
        };
        let params =
            Vec::from_iter(inst.args.iter().zip(&args).map(|(&x, arg)| list(x, arg.len())));
        let results = vec![list(inst.outs[0], args.iter().map(|arg| arg.len()).max()?)];
        let insts = vec![Inst { args: params.clone(), outs: results.clone(), ..inst.clone() }];
        PreparedBlock::new(&Block { params, insts, results }, &tables).eval(args).ok()?.pop()
    }
}
