//! Which cells each of a rank's arrays has, with one rule for each operation.

use super::axis::{Axis, Label, Position, Role};
use super::flow::{Facts, Rules};
use super::labels::Labels;
use super::{Made, Mark};
use crate::trace::sources::{Source, Sources};
use ebbtide_ir::*;
use std::collections::VecDeque;
use std::sync::Arc;

#[derive(Clone, PartialEq)]
pub(super) struct Cells {
    pub axes: Vec<Axis>,
    /// Of the axes that it has lost.
    pub fixed: Label,
    /// Not a slice, so that two copies of it are compared by their address.
    pub wet: Option<Arc<Vec<bool>>>,
    /// The bits of the number that it holds throughout.
    pub uniform: Option<u64>,
    /// The bits of the number that it holds wherever a `where` has masked it.
    pub blank: Option<u64>,
    /// Whether a message of the model's own has gone into it.
    pub has_mail: bool,
    /// Whether its elements were placed by indices that are known only as the job runs.
    pub has_slots: bool,
    /// Whether a sum along a grid's rows or columns has gone into it, which stands at no one cell.
    pub is_spread: bool,
    /// Whether it is made from a subset of a mesh's items that has some of a neighbour's.
    pub has_ghosts: bool,
    pub halo: Halo,
}

/// How far a halo is known to hold what its cells' owners hold.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Halo {
    #[default]
    Fresh,
    /// A stencil has used some of it up, as its labels show.
    Worn,
    /// Its labels may no longer show how much is left.
    Stale,
}

impl Default for Cells {
    fn default() -> Self {
        let (axes, wet, uniform, blank, has_mail, has_slots, is_spread, has_ghosts, halo) =
            Default::default();
        Self {
            axes,
            fixed: Label::UNIT,
            wet,
            uniform,
            blank,
            has_mail,
            has_slots,
            is_spread,
            has_ghosts,
            halo,
        }
    }
}

pub(super) fn is_zero(bits: Option<u64>) -> bool {
    bits.is_some_and(|bits| f64::from_bits(bits) == 0.0)
}

pub(super) struct Placing<'a> {
    pub tables: &'a Tables,
    pub sources: &'a Sources<'a>,
}

fn repeated(label: Label, shape: &[usize]) -> Vec<Axis> {
    shape.iter().map(|&len| Axis::Repeated(label, len)).collect()
}

/// An array's axes once it is broadcast.
fn spread(axes: &[Axis], shape: &[usize]) -> Vec<Axis> {
    let (new, old) = shape.split_at(shape.len() - axes.len());
    let widen = |(axis, &len): (&Axis, _)| match axis.len() == len {
        true => axis.clone(),
        false => Axis::Repeated(axis.at(0), len),
    };
    repeated(Label::UNIT, new).into_iter().chain(axes.iter().zip(old).map(widen)).collect()
}

impl Cells {
    /// Takes in all but the axes of an array that it is made from.
    fn draw_on(&mut self, other: &Self) {
        self.fixed = match other.fixed.role < self.fixed.role {
            true => other.fixed.using(self.fixed),
            false => self.fixed.using(other.fixed),
        };
        self.wet = self.wet.take().or_else(|| other.wet.clone());
        self.has_mail |= other.has_mail;
        self.has_slots |= other.has_slots;
        self.is_spread |= other.is_spread;
        self.has_ghosts |= other.has_ghosts;
        self.halo = self.halo.max(other.halo);
    }

    fn has_halo(&self) -> bool {
        self.axes.iter().any(Axis::has_halo)
    }

    /// Joins or keeps axes to fit the shape. If one must be split, its labels are lost.
    fn reshape(&mut self, shape: &[usize]) {
        let old = std::mem::take(&mut self.axes);
        let mut old = VecDeque::from_iter(old.iter().flat_map(Axis::factors));
        // A single layer must not be mistaken for the single row of a thin tile, nor joined to rows.
        let is_row = |x: &Axis| x.len() == 1 && (x.has(Role::Owned) || x.has_halo());
        let is_field = old.iter().any(|x| x.has(Role::Owned) || x.has_halo());
        let is_layer = |x: &Axis| is_field && x.len() == 1 && !is_row(x);
        for (axis, &len) in shape.iter().enumerate() {
            let (mut joined, mut size, left) = (Vec::new(), 1, shape.len() - axis);
            let is_new = old.len() < left
                && shape.get(axis + 1) == Some(&1)
                && old.front().is_some_and(|x| is_row(x));
            while let Some(&next) = old.front()
                && (left == 1 || size < len || (joined.is_empty() && next.len() == len && !is_new))
            {
                let is_spare = len != 1 || (old.len() > left && is_row(old[1]));
                old.pop_front();
                if is_layer(next) && is_spare {
                    self.fixed = self.fixed.and(next.at(0));
                } else {
                    size *= next.len();
                    joined.push(next.clone());
                }
            }
            self.axes.push(match joined.len() {
                _ if size != len => return self.axes = repeated(Label::UNKNOWN, shape),
                0 => Axis::Repeated(Label::UNIT, 1),
                1 => joined.remove(0),
                _ => Axis::Joined(joined.into()),
            });
        }
        self.fixed = old.into_iter().fold(self.fixed, |fixed, axis| fixed.and(axis.at(0)));
    }

    /// Gives a slab that was written its new labels. Any smaller box changes only their reach.
    fn update(&mut self, region: &[Span], add: bool, part: &Self) {
        let mut cut = (0..region.len()).filter(|&i| region[i].len != self.axes[i].len());
        // All of a tile that is one cell wide may be its edge.
        let thin = || self.axes.iter().position(|axis| axis.len() == 1 && axis.has(Role::Owned));
        let (axis, is_slab) = (cut.next().or_else(thin), cut.next().is_none());
        let firsts = part.axes.iter().flat_map(|axis| axis.labels().take(1));
        let is_plain = firsts.chain([part.fixed]).all(|label| label.stencil == 1);
        // Only the ranks along a grid's boundary write there, so the other axis cannot show it.
        let is_boundary = axis.is_some_and(|i| {
            region[i].len > 0
                && matches!(self.axes[i].at(region[i].start).role, Role::Owned | Role::Halo)
        });
        let shape = Vec::from_iter(region.iter().map(|span| span.len));
        for (i, new) in
            spread(&part.axes, &shape).iter().enumerate().filter(|_| is_slab || !part.has_mail)
        {
            let is_cut = region[i].len != self.axes[i].len() || axis == Some(i);
            if is_slab && !is_cut && !is_boundary {
                self.axes[i] =
                    if axis.is_some() || add { self.axes[i].meet(new) } else { new.clone() };
                continue;
            } else if !(is_slab && is_cut || matches!(self.axes[i], Axis::Listed(_))) {
                continue;
            }
            let mut labels = Vec::from_iter(self.axes[i].labels());
            for (position, new) in new.labels().enumerate() {
                let label = &mut labels[Pick::Span(region[i]).index(position)];
                let (old, new) = (*label, new.and(part.fixed));
                let is_placed = old.role <= Role::Halo;
                *label = match () {
                    _ if !(is_slab && is_cut) => old.reaching(new),
                    _ if add => old.using(new).using(Label::FILLED),
                    // A plain number has no label, but must be written where one rank writes it.
                    _ if is_plain && is_placed => old.using(Label::FILLED),
                    _ if is_plain => new.using(Label::FILLED),
                    _ if is_placed && !part.has_mail => {
                        Label { stencil: new.stencil, ..old.reaching(new) }
                    }
                    _ => new,
                };
                label.is_patched |= is_cut && old.is_held();
            }
            self.axes[i] = labels.into_iter().collect();
        }
        let fixed = self.fixed;
        self.draw_on(part);
        self.fixed = fixed;
        // Other ranks' copies of these cells have not been written.
        let parts_halo = |(span, axis): (&Span, &Axis)| {
            let is_held = |i| axis.at(Pick::Span(*span).index(i)).is_held();
            span.len != axis.len() && axis.has_halo() && (0..span.len).any(is_held)
        };
        if region.iter().zip(&self.axes).any(parts_halo) {
            self.halo = Halo::Stale;
        }
    }
}

impl Placing<'_> {
    /// The plain vector whose zeros make those of a result.
    fn mask(&self, inst: &Inst, facts: &Facts<Cells>) -> Option<&[f64]> {
        let factors = match inst.op {
            Op::Binary(Binary::Mul) => &inst.args[..],
            Op::Select if is_zero(facts[inst.args[2]].uniform) => &inst.args[..1],
            _ => &[],
        };
        let vector = |&x: &Value| match self.sources[x] {
            _ if self.tables[x].shape.len() != 1 => None,
            Source::Inst(Inst { op: Op::Unary(Unary::Cast), args, .. }) => {
                self.sources.numbers(args[0])
            }
            _ => self.sources.numbers(x),
        };
        factors.iter().find_map(vector).filter(|mask| mask.contains(&0.0))
    }

    fn elementwise(&self, inst: &Inst, shape: &[usize], facts: &Facts<Cells>) -> Cells {
        let args = || inst.args.iter().map(|&arg| &facts[arg]);
        let mut cells = Cells { axes: repeated(Label::UNIT, shape), ..Cells::default() };
        for arg in args() {
            for (axis, other) in cells.axes.iter_mut().rev().zip(arg.axes.iter().rev()) {
                *axis = match other.len() == axis.len() {
                    true => axis.meet(other),
                    false => axis.meet(&Axis::Repeated(other.at(0), axis.len())),
                };
            }
            cells.draw_on(arg);
        }
        if let (Some(mask), Some(axis @ Axis::Listed(_))) =
            (self.mask(inst, facts), cells.axes.last_mut())
            && mask.len() == axis.len()
        {
            let masked = |(label, &x): (Label, &f64)| match label.role {
                Role::Read if x == 0.0 => Label { role: Role::Masked, ..label },
                _ => label,
            };
            *axis = axis.labels().zip(mask).map(masked).collect();
        }
        // A rank works out its indices from its place, by steps that one rank does not share.
        let is_unnamed = |axis: &Axis| axis.len() > 0 && axis.at(0).name == 0;
        let is_index =
            matches!(inst.op, Op::Binary(_)) && self.tables[inst.outs[0]].dtype == DType::Int;
        for axis in cells.axes.iter_mut().filter(|axis| is_index && is_unnamed(axis)) {
            *axis = Axis::Repeated(Label::UNKNOWN, axis.len());
        }
        if args().any(|arg| arg.uniform.or(arg.blank).is_some()) {
            cells.uniform = number(&inst.op, args().map(|arg| arg.uniform).collect());
            cells.blank = cells.uniform.or_else(|| {
                number(&inst.op, args().map(|arg| arg.blank.or(arg.uniform)).collect())
            });
        }
        if let (Op::Select, &[test, a, b]) = (&inst.op, &inst.args[..])
            && !facts[test].axes.is_empty()
        {
            cells.blank = cells.blank.or(facts[b].uniform).or(facts[a].uniform);
        }
        cells
    }
}

/// What an elementwise operation gives where these of its arguments are known.
pub(super) fn number(op: &Op, args: Vec<Option<u64>>) -> Option<u64> {
    match (op, &args[..]) {
        (Op::Select, &[test, a, b]) if test.is_some() || a == b => {
            return if is_zero(test) { b } else { a };
        }
        (Op::Binary(Binary::Mul), &[a, b]) if is_zero(a) || is_zero(b) => return Some(0),
        (Op::Binary(Binary::Div), &[a, _]) if is_zero(a) => return Some(0),
        (Op::Select, _) => return None,
        (Op::Binary(_) | Op::Unary(_), _) => {}
        _ => return args[0],
    }
    let numbers = args.into_iter().map(|bits| Some(Array::scalar(f64::from_bits(bits?))));
    let numbers: Vec<_> = numbers.collect::<Option<_>>()?;
    let tables = Tables { types: vec![Type::scalar(DType::Float)], ..Tables::default() };
    let (args, outs) = (vec![Value(0); numbers.len()], vec![Value(0)]);
    let prepared =
        Prepared::new(&Inst { op: op.clone(), args, outs, site: Site::default() }, &tables);
    Some(prepared.eval(numbers[0].clone(), &Vec::from_iter(&numbers)).ok()?[0].to_bits())
}

impl Rules for Placing<'_> {
    type Fact = Cells;

    /// A wide halo may last for all the turns that a loop takes, though not for more.
    fn turns(turns: usize, most: u64) -> usize {
        (turns as u64 + 4).min(most.max(1)) as usize
    }

    fn made(&self, inst: &Inst, out: Value, facts: &Facts<Cells>) -> Cells {
        let shape = &self.tables[out].shape[..];
        let arg = |position: usize| &facts[inst.args[position]];
        let mut cells = if inst.args.is_empty() { Cells::default() } else { arg(0).clone() };
        match &inst.op {
            Op::Const(numbers) => {
                let first = numbers.first().map(|x| x.to_bits());
                let uniform = first.filter(|&first| numbers.iter().all(|x| x.to_bits() == first));
                let axes = match (shape, uniform) {
                    ([_], Some(_)) => repeated(Label::of_number(numbers[0]), shape),
                    ([_], None) => vec![Axis::Listed(Labels::OfNumbers(numbers.clone()))],
                    _ => repeated(Label::PLAIN, shape),
                };
                return Cells { uniform, axes, ..Cells::default() };
            }
            Op::Step => return Cells::default(),
            Op::Read { selection, .. } => {
                let axis = |(axis, pick): (usize, &Pick)| {
                    let back = selection.len() - 1 - axis;
                    if let Pick::List(indices) = pick.clone() {
                        return Axis::Listed(Labels::Read { axis: back as u8, indices });
                    }
                    (0..pick.count())
                        .map(|i| Label::new(back, pick.index(i) as isize, Role::Read))
                        .collect()
                };
                return Cells {
                    axes: selection.iter().enumerate().map(axis).collect(),
                    ..Cells::default()
                };
            }
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast | Op::StopGradient => {
                return self.elementwise(inst, shape, facts);
            }
            Op::Reshape => cells.reshape(shape),
            Op::Transpose { order } => {
                cells.axes = order.iter().map(|&i| cells.axes[i].clone()).collect()
            }
            Op::Window { offset } => {
                for ((axis, &offset), &len) in cells.axes.iter_mut().zip(&**offset).zip(shape) {
                    let inside =
                        |i: usize| i.checked_add_signed(offset).filter(|&i| i < axis.len());
                    if (offset, len) != (0, axis.len()) {
                        *axis = (0..len)
                            .map(|i| inside(i).map_or(Label::FILLED, |i| axis.at(i)))
                            .collect();
                    }
                }
                cells.uniform = cells.uniform.filter(|_| is_zero(cells.uniform));
                cells.halo = cells.halo.max(Halo::Worn);
            }
            Op::Slice(region) => {
                for (axis, &span) in cells.axes.iter_mut().zip(&**region) {
                    if span != Span::from(0..axis.len()) {
                        *axis = (0..span.len).map(|i| axis.at(Pick::Span(span).index(i))).collect();
                    }
                }
            }
            Op::Update { region, add } => {
                cells.update(region, *add, arg(1));
                let is_blank = |cells: &Cells| is_zero(cells.uniform);
                cells.uniform = (is_blank(arg(0)) && is_blank(arg(1))).then_some(0);
                cells.blank = arg(1)
                    .blank
                    .or(arg(1).uniform)
                    .filter(|&x| Some(x) == cells.blank.or(arg(0).uniform));
            }
            &Op::Gather { axis } => {
                let (from, picked) = (&arg(0).axes[axis], &self.tables[inst.args[1]].shape);
                let new = match self.sources.numbers(inst.args[1]) {
                    Some(indices) if picked.len() == 1 => {
                        let index = |i: usize| indices[i % indices.len()] as usize;
                        let label = |i| {
                            if index(i) < from.len() { from.at(index(i)) } else { Label::UNKNOWN }
                        };
                        cells.has_ghosts |= indices.is_sorted_by(|a, b| a < b)
                            && (0..picked[0]).any(|i| label(i).role == Role::Ghost);
                        let picked_out = |label: Label| Label {
                            role: label.role.picked(),
                            position: Position::NONE,
                            ..label
                        };
                        vec![(0..picked[0]).map(label).map(picked_out).collect()]
                    }
                    Some(_) => repeated(Label::UNKNOWN, picked),
                    None => {
                        cells.has_slots = true;
                        cells.draw_on(arg(1));
                        // With neighbours' cells at hand, the indices may count from anywhere.
                        let is_wide = cells.has_mail || from.has_halo();
                        let label = if is_wide { Label::UNKNOWN } else { Label::UNIT };
                        arg(1)
                            .axes
                            .iter()
                            .map(|axis| axis.meet(&Axis::Repeated(label, axis.len())))
                            .collect()
                    }
                };
                // What is picked from a grid's cells must all be held, wet or dry.
                cells.wet = cells.wet.filter(|_| !from.has(Role::Owned));
                cells.axes.splice(axis..=axis, new);
            }
            &Op::Scatter { axis, .. } => {
                cells.has_slots |= self.sources.numbers(inst.args[1]).is_none();
                cells.draw_on(arg(2));
                if cells.axes[axis].has_halo() {
                    cells.halo = Halo::Stale;
                }
                let unknown = Axis::Repeated(Label::UNKNOWN, shape[axis]);
                // What arrives may take the place of anything.
                cells.axes[axis] =
                    if arg(2).has_mail { unknown } else { cells.axes[axis].meet(&unknown) };
                (cells.uniform, cells.blank) = (None, None);
            }
            &Op::Reduce { axis, .. } => {
                // A column still lies at its cell once its layers are gone.
                if let Axis::Joined(_) = cells.axes[axis] {
                    let single = cells.axes[axis].factors().into_iter().filter(|x| x.len() == 1);
                    cells.fixed = single.fold(cells.fixed, |fixed, x| fixed.and(x.at(0)));
                }
                let is_grids = |x: &Axis| x.len() > 1 && (x.has(Role::Owned) || x.has(Role::Halo));
                cells.is_spread |= cells.axes[axis].factors().into_iter().any(is_grids);
                cells.axes[axis] = Axis::Repeated(Label::UNIT, 1);
                cells.uniform = cells.uniform.filter(|_| is_zero(cells.uniform));
                cells.blank = cells.blank.filter(|_| is_zero(cells.blank));
            }
            Op::Cumsum { .. } => (cells.uniform, cells.blank) = (None, None),
            Op::Tridiagonal { .. } => {
                return Cells {
                    uniform: None,
                    blank: None,
                    ..self.elementwise(inst, shape, facts)
                };
            }
            message_ops!() => {
                return Cells {
                    has_mail: true,
                    axes: repeated(Label::UNKNOWN, shape),
                    ..Cells::default()
                };
            }
            op @ (control_ops!()
            | result_ops!()
            | Op::MulAdd { .. }
            | stack_ops!()
            | ebbtide_ir::frame_ops!()
            | Op::Fused(_)) => {
                unreachable!("`{}` makes no traced value by itself", op.name())
            }
        }
        if cells.wet.is_some() && matches!(inst.op, Op::Window { .. } | Op::Slice(_)) {
            let is_reversed =
                |i: usize| matches!(&inst.op, Op::Slice(region) if region[i].step < 0);
            for (i, (axis, from)) in cells.axes.iter_mut().zip(&arg(0).axes).enumerate() {
                if axis != from && !is_reversed(i) {
                    *axis = from.seat(axis.clone());
                }
            }
        }
        if cells.halo == Halo::Stale && !matches!(inst.op, Op::Scatter { .. }) && !cells.has_halo()
        {
            cells.halo = Halo::Worn;
        }
        cells
    }

    fn either(&self, inst: &Inst, _: Value, [a, b, _]: [&Cells; 3]) -> Cells {
        let mut cells = a.clone();
        cells.draw_on(b);
        let axes = a.axes.iter().zip(&b.axes);
        if matches!(inst.op, Op::When { .. }) {
            cells.axes = axes.map(|(a, b)| a.meet(b)).collect();
        } else {
            cells.axes = axes.map(|(a, b)| a.round(b)).collect();
            cells.fixed.stencil = cells.fixed.name;
            if cells.halo == Halo::Worn && cells.has_halo() {
                cells.halo = Halo::Stale;
            }
        }
        cells.uniform = a.uniform.filter(|_| a.uniform == b.uniform);
        cells.blank = a.blank.or(a.uniform).filter(|&x| Some(x) == b.blank.or(b.uniform));
        cells
    }

    fn marked(&self, out: Value, mark: &Mark, cells: Cells, facts: &Facts<Cells>) -> Cells {
        let field = match mark {
            Mark::Own
            | Mark::Shared { .. }
            | Mark::ExactRule
            | Mark::Claims(_)
            | Mark::Finds { .. }
            | Mark::Gives { .. } => return cells,
            Mark::Result { .. } => {
                return Cells {
                    axes: repeated(Label::UNKNOWN, &self.tables[out].shape),
                    ..Cells::default()
                };
            }
            Mark::Field(field) => field,
        };
        let mut cells = if let Made::From(x) = field.made { facts[x].clone() } else { cells };
        let layers = cells.axes.len() - field.axes.len();
        for (axis, new) in cells.axes[layers..].iter_mut().zip(&field.axes) {
            *axis = if field.made == Made::WithoutLand { new.meet(axis) } else { new.clone() };
        }
        let halo = if field.made == Made::WithoutLand { cells.halo } else { Halo::Fresh };
        let (is_spread, has_ghosts) = (false, false);
        Cells { wet: field.wet.clone(), uniform: None, halo, is_spread, has_ghosts, ..cells }
    }
}
