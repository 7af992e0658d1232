//! What is known to give each cell the number that it has on one rank.

use super::Share;
use super::forms::{Form, Forms, Layout, Part};
use super::gauges::{of_elements, of_wholes};
use super::within::Placing;
use crate::Tile;
use crate::trace::terms::hash;
use Layout::*;
use ebbtide_ir::*;

impl Layout {
    /// How many of the last axes are divided among the ranks.
    pub(super) fn divided(self) -> usize {
        match self {
            Whole { .. } | Subtotal(_) => 0,
            Gauges { .. } | Listed { .. } => 1,
            Field { .. } => 2,
        }
    }

    /// Stands for what its divided axes run over.
    pub(super) fn span(self) -> u64 {
        match self {
            Field { pad, .. } => pad as u64,
            Listed { list, .. } => list,
            Whole { .. } | Gauges { .. } | Subtotal(_) => 0,
        }
    }

    /// Without what the next operation may undo.
    pub(super) fn settled(self) -> Self {
        match self {
            Field { pad, fresh, .. } => Field { pad, fresh, is_zero_on_land: false },
            layout => layout,
        }
    }

    /// Of a result whose elements each come from the same place in both.
    pub(super) fn and(self, other: Self) -> Option<Self> {
        match (self, other) {
            (Subtotal(_), _) | (_, Subtotal(_)) => None,
            (Whole { flat: a }, Whole { flat: b }) => Some(Whole { flat: a.min(b) }),
            (Whole { flat }, part) | (part, Whole { flat }) => {
                (flat >= part.divided()).then_some(part.settled())
            }
            (Field { pad, fresh: a, .. }, Field { pad: other, fresh: b, .. }) if pad == other => {
                let fresh = [0, 1].map(|axis| [0, 1].map(|side| a[axis][side].min(b[axis][side])));
                Some(Field { pad, fresh, is_zero_on_land: false })
            }
            _ => (self == other).then_some(self),
        }
    }
}

/// An array's shape before and along its last axes, of which it may lack some.
fn parted(shape: &[usize], last: usize) -> (&[usize], &[usize]) {
    shape.split_at(shape.len().saturating_sub(last))
}

impl Forms<'_> {
    pub(super) fn shape(&self, value: Value) -> &[usize] {
        &self.tables[value].shape
    }

    /// Stands for all of a value's type that does not change with the rank count.
    pub(super) fn extents(&self, value: Value, layout: Layout) -> u64 {
        hash((
            self.tables[value].dtype,
            parted(self.shape(value), layout.divided()).0,
            layout.span(),
        ))
    }

    /// Stands for a value as a part of an array with this layout, if it can be one.
    pub(super) fn operand(&self, value: Value, layout: Layout) -> Option<u64> {
        let fits =
            |form: &Form| form.layout.and(layout).is_some_and(|x| x.divided() == layout.divided());
        // The part of one gauge is also flat, but would not be so on one rank.
        let form = self.cut_to_gauges(value, layout).or(self.of(value).filter(fits));
        let form = form.or_else(|| self.cut_to_tile(value).filter(fits))?;
        Some(hash((form.formula, self.extents(value, layout))))
    }

    /// Stands for an array that the rank has all of.
    pub(super) fn whole(&self, value: Value) -> Option<u64> {
        self.operand(value, Whole { flat: 0 })
    }

    pub(super) fn joined(&self, values: &[Value]) -> Option<Layout> {
        values.iter().try_fold(Whole { flat: 2 }, |layout, &x| layout.and(self.of(x)?.layout))
    }

    /// The halo of an array that has the shape of a field.
    pub(super) fn pad_of(&self, value: Value) -> Option<usize> {
        let grid = self.grid?;
        let has =
            |pad: &usize| self.shape(value).ends_with(&grid.tile_shape().map(|n| n + 2 * pad));
        [0, grid.halo()].into_iter().find(has)
    }

    /// A field, or an array of its shape that is the same in every cell.
    fn field_or_flat(&self, value: Value) -> Option<Form> {
        let Form { formula, layout } = self.of(value)?;
        Some(Form { formula, layout: layout.and(Layout::field(self.pad_of(value)?))? })
    }

    /// One of those, or the tile of a whole array.
    pub(super) fn like_field(&self, value: Value) -> Option<Form> {
        self.field_or_flat(value).or_else(|| self.cut_to_tile(value))
    }

    /// The same, with its layers in the formula.
    pub(super) fn as_field(&self, value: Value) -> Option<Form> {
        let Form { formula, layout } = self.like_field(value)?;
        Some(Form { formula: hash((formula, self.extents(value, layout))), layout })
    }

    /// The form of an array of which each rank has its own part.
    pub(super) fn divided_form(&self, value: Value) -> Option<(u64, Placing)> {
        let own = self.placed(value).filter(|x| !matches!(x.1.layout, Whole { .. }));
        own.or_else(|| self.like_field(value).map(Form::placed))
    }

    /// Stands for the sum of a value's elements on all ranks, if each is on just one.
    pub fn subtotal(&self, value: Value) -> Option<(u64, Share)> {
        let ((formula, placing), shape) = (self.divided_form(value)?, self.shape(value));
        let share = match placing.layout {
            Subtotal(share) => return Some((formula, share)),
            Listed { owned: Some(owned), .. } if shape[placing.axes(shape.len())] == [owned] => {
                self.one_rank()
            }
            Gauges { share, .. } => share,
            Field { pad: 0, is_zero_on_land, .. }
                if is_zero_on_land
                    || !self.grid?.has_inland()
                    || self.recorder.zero_on_land.contains(&value) =>
            {
                Share { own: 1, all: self.grid?.tiles().len() }
            }
            Field { .. } | Whole { .. } | Listed { .. } => return None,
        };
        Some((hash(("total", formula, self.extents_at(value, placing))), share))
    }

    /// Stands for a write to an output, if it puts the rank's elements where one rank has them.
    pub(super) fn recorded(&self, value: Value, shape: &[usize], at: &[Pick]) -> Option<Part> {
        if let Some((formula, placing @ Placing { layout: Listed { .. }, .. })) = self.placed(value)
        {
            let (way, _) = self.cuts?.selected(shape, at).find(|way| way.1 == placing)?;
            return Some((hash((formula, way)), Some(self.subtotal(value)?.1)));
        }
        let is_divided = self.grid.is_some_and(|grid| shape.ends_with(&grid.shape()));
        let form = self.field_or_flat(value).filter(|_| is_divided).or(self.of(value))?;
        let (layers, cells) = at.split_at(at.len().checked_sub(form.layout.divided())?);
        let share = match (form.layout, cells) {
            (Whole { .. }, _) => None,
            (Gauges { own, share, .. }, [Pick::List(list)]) if hash(list) == own => Some(share),
            (Field { pad: 0, .. }, _) => {
                let (Tile { y, x }, all) = (self.grid?.tile(), self.grid?.tiles().len());
                Some((*cells == [y.into(), x.into()]).then_some(Share { own: 1, all })?)
            }
            _ => return None,
        };
        Some((hash((form.formula, self.extents(value, form.layout), shape, layers)), share))
    }

    /// Stands for a check, if each element that the rank looks at is one that one rank does.
    pub(super) fn checked(&self, value: Value) -> Option<Part> {
        let Form { formula, layout } = self.of(value)?;
        let share = match layout {
            Whole { .. } => None,
            Gauges { share, .. } => Some(share),
            Field { pad, fresh, .. } if fresh == [[pad; 2]; 2] => {
                Some(Share { own: 1, all: self.grid?.tiles().len() })
            }
            Field { .. } | Listed { .. } | Subtotal(_) => return None,
        };
        Some((hash((formula, self.extents(value, layout))), share))
    }

    /// Of an instruction with one output and no blocks.
    pub(super) fn made_anywhere(&self, inst: &Inst) -> Option<(u64, Placing)> {
        let within = || self.cuts.filter(|_| inst.op.is_pure()).and_then(|_| self.within(inst));
        let made = self.made(inst).map(Form::placed).or_else(within);
        made.filter(|_| self.have_one_list(&inst.args))
            .or_else(|| self.summed(inst).or_else(|| self.on_one_rank(inst)).map(Form::placed))
    }

    /// An input is indexed by a read of the sorted indices, and then by such a gather.
    pub(super) fn takes_all_in_order(&self, inst: &Inst) -> bool {
        // The lift holds a flat array without its last axes.
        let is_flat = || self.of(inst.args[0]).is_some_and(|x| x.layout == Whole { flat: 2 });
        self.gathers_in_order(inst) && (self.cuts.is_some() || !is_flat() && self.grid.is_some())
    }

    pub(super) fn gathers_in_order(&self, Inst { op, args, .. }: &Inst) -> bool {
        let Op::Gather { axis } = *op else { return false };
        let extent = self.shape(args[0])[axis];
        let is_in_order = |all: &[f64]| all.iter().map(|&index| index as usize).eq(0..extent);
        self.shape(args[1]) == [extent] && self.numbers[args[1].0 as usize].is_some_and(is_in_order)
    }

    /// Whether a choice is by a plain mask, which may equal the grid's own on some tiles only.
    fn has_cut_mask(&self, inst: &Inst) -> bool {
        let is_cut = self.of(inst.args[0]).is_some_and(|test| test.layout.divided() > 0);
        self.cuts.is_some() && is_cut && self.grid.is_some_and(|grid| !grid.has_inland())
    }

    /// Own nodes have the layout of padded ones, and a single one would broadcast to those.
    fn have_one_list(&self, values: &[Value]) -> bool {
        let mut lengths = values.iter().filter_map(|&x| {
            let (_, at) = self.placed(x).filter(|x| matches!(x.1.layout, Listed { .. }))?;
            Some(&self.shape(x)[at.axes(self.shape(x).len())])
        });
        lengths.next().is_none_or(|first| lengths.all(|length| length == first))
    }

    fn made(&self, inst: &Inst) -> Option<Form> {
        let out = inst.outs[0];
        let whole = |formula: u64| {
            let last = parted(self.shape(out), 2).1;
            let flat = last.iter().rev().position(|&extent| extent != 1).unwrap_or(2);
            Some(Form { formula: hash((formula, &self.tables[out])), layout: Whole { flat } })
        };
        match &inst.op {
            Op::Const(numbers) => {
                let bits = || numbers.iter().map(|x| x.to_bits());
                match bits().next().filter(|&first| bits().all(|x| x == first)) {
                    Some(bits) => {
                        let formula = hash((bits, self.tables[out].dtype));
                        Some(Form { formula, layout: Whole { flat: 2 } })
                    }
                    None => whole(bits().fold(0, |sum, x| hash((sum, x)))),
                }
            }
            &Op::StartSum { group: Group::All, totals, keys: 0, .. }
                if totals == self.tables[inst.args[0]].elements()
                    && let Some(lines) = self.line_sums(inst.args[0]) =>
            {
                whole(self.numbered(lines.formula))
            }
            &Op::StartSum { group: Group::All, totals, keys: 0, .. } => {
                let (given, Placing { layout, after }) =
                    (inst.args[0], self.divided_form(inst.args[0])?.1);
                let rows: usize =
                    parted(self.shape(given), layout.divided() + after).0.iter().product();
                let splits_rows = layout.divided() > 0 && rows.is_multiple_of(totals);
                let total = self.subtotal(given).filter(|_| totals == 1 || splits_rows)?.0;
                let is_exact =
                    self.tables[given].dtype != DType::Float || !self.rounded.contains(&given);
                whole(self.numbered(hash((total, totals)))).filter(|_| is_exact)
            }
            Op::FinishSum { .. } => whole(hash(("sum", self.whole(inst.args[0])?))),
            op if op.communicates() => None,
            Op::Select
                if !self.has_cut_mask(inst)
                    && let Some(form) = self.in_water(inst) =>
            {
                Some(form)
            }
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast | Op::StopGradient
                if let Some(layout @ Whole { .. }) = self.joined(&inst.args) =>
            {
                let args = Vec::from_iter(inst.args.iter().map(|&x| Some(self.of(x)?.formula)));
                Some(Form { formula: of_elements(&inst.op, self.tables[out].dtype, args), layout })
            }
            op if let Some(args) =
                inst.args.iter().map(|&x| self.whole(x)).collect::<Option<Vec<_>>>() =>
            {
                whole(of_wholes(op, args))
            }
            _ => self.cell_by_cell(inst),
        }
    }

    /// Of a choice by the grid's own mask.
    pub fn in_water(&self, inst: &Inst) -> Option<Form> {
        let ([test, wet, dry], grid) = (<[Value; 3]>::try_from(&inst.args[..]).ok()?, self.grid?);
        let mask =
            self.numbers[test.0 as usize].filter(|_| self.shape(test) == grid.tile_shape())?;
        let layout = self.joined(&[wet, dry])?.and(Layout::field(0))?;
        (grid.is_mask(mask) && self.pad_of(inst.outs[0]) == Some(0)).then_some(())?;
        let formula = hash(("water", self.operand(wet, layout)?, self.operand(dry, layout)?));
        let is_zero_on_land = self.numbers[dry.0 as usize] == Some(&[0.0]);
        Some(Form { formula, layout: Field { pad: 0, fresh: [[0; 2]; 2], is_zero_on_land } })
    }

    /// Of what does the same in every cell or at every gauge, whatever it does along other axes.
    fn cell_by_cell(&self, inst: &Inst) -> Option<Form> {
        let (out, mut args, mut index) = (inst.outs[0], inst.args.clone(), None);
        if let Op::Gather { .. } | Op::Scatter { .. } = inst.op {
            index = Some(self.whole(args.remove(1))?);
        }
        let at_gauges = || {
            let mut layouts = args.iter().filter_map(|&x| Some(self.of(x)?.layout));
            let is_elementwise = matches!(inst.op, Op::Binary(_) | Op::Select);
            layouts.find(|layout| is_elementwise && matches!(layout, Gauges { .. }))
        };
        let from = self.joined(&args).or_else(at_gauges).filter(|x| x.divided() > 0)?;
        let divided = from.divided();
        let held = *args.iter().find(|&&x| self.of(x).is_some_and(|x| x.layout.divided() > 0))?;
        let ((layers, cells), first) =
            (parted(self.shape(out), divided), self.shape(args[0]).len());
        let is_all = |(span, &len): (&Span, &usize)| *span == Span::from(0..len);
        let rows = |layers: &[usize]| layers.iter().product::<usize>();
        let (what, layout) = match &inst.op {
            Op::Window { offset } => {
                let (along_layers, across) = offset.split_at(layers.len());
                self.shifted(inst, from, across).map(|(by, to)| (hash((along_layers, by)), to))?
            }
            Op::Slice(region) => {
                let (along_layers, across) = region.split_at(layers.len());
                let start = |span: &Span| (span.step == 1).then_some(span.start as isize);
                let across = across.iter().map(start).collect::<Option<Vec<_>>>()?;
                self.shifted(inst, from, &across).map(|(by, to)| (hash((along_layers, by)), to))?
            }
            _ if cells != parted(self.shape(held), divided).1 => return None,
            // A rank with no gauges can reshape them to anything.
            Op::Reshape if rows(layers) != rows(parted(self.shape(held), divided).0) => {
                return None;
            }
            Op::Unary(_) | Op::Binary(_) | Op::Select => (0, from),
            Op::Broadcast | Op::StopGradient | Op::Reshape => (0, from),
            Op::Transpose { order }
                if order[layers.len()..].iter().copied().eq(layers.len()..first) =>
            {
                (hash(order), from)
            }
            Op::Update { region, add } if region[layers.len()..].iter().zip(cells).all(is_all) => {
                (hash((&region[..layers.len()], add)), from)
            }
            &Op::Tridiagonal { axis, scaled } if axis < layers.len() => {
                (hash((axis, scaled)), from)
            }
            op @ (&Op::Reduce { axis, .. }
            | &Op::Cumsum { axis, .. }
            | &Op::Gather { axis }
            | &Op::Scatter { axis, .. })
                if axis + divided < first =>
            {
                (hash(format!("{op:?}")), from)
            }
            _ => return None,
        };
        let args = args.iter().map(|&arg| self.operand(arg, from)).collect::<Option<Vec<_>>>()?;
        let formula = hash((inst.op.name(), what, args, index, self.extents(out, layout)));
        Some(Form { formula, layout })
    }

    /// How far a window moves the cells, and what it leaves, unless it reaches past the fresh ones.
    fn shifted(&self, inst: &Inst, from: Layout, offset: &[isize]) -> Option<([isize; 2], Layout)> {
        let Field { pad: before, fresh: had, .. } = from else {
            let is_kept =
                offset == [0] && self.shape(inst.outs[0]).last() == self.shape(inst.args[0]).last();
            return is_kept.then_some(([0; 2], from));
        };
        let pad = self.pad_of(inst.outs[0])?;
        let by = [0, 1].map(|axis| offset[axis] + pad as isize - before as isize);
        let left = |cells: usize, by: isize| Some(cells.checked_add_signed(by)?.min(pad));
        let [y, x] = [0, 1].map(|i| Some([left(had[i][0], by[i])?, left(had[i][1], -by[i])?]));
        Some((by, Field { pad, fresh: [y?, x?], is_zero_on_land: false }))
    }

    /// Of a sum of the rank's elements, or a linear function of such sums.
    fn summed(&self, inst: &Inst) -> Option<Form> {
        let is_own = |x: Value| self.placed(x).is_some_and(|x| !matches!(x.1.layout, Whole { .. }));
        let subtotal = |x: Value| self.subtotal(x).filter(|_| is_own(x));
        let number = |x: Value| self.whole(x).filter(|_| self.shape(x).is_empty());
        let scaled = |x: Value, by: Value| {
            let (total, share) = subtotal(x)?;
            Some((hash((inst.op.name(), total, number(by)?)), share))
        };
        let (formula, share) = match (&inst.op, &inst.args[..]) {
            (Op::Reshape | Op::Reduce { kind: Reduction::Sum, .. }, &[x]) => subtotal(x)?,
            (Op::Binary(Binary::Mul), &[a, b]) => scaled(a, b).or_else(|| scaled(b, a))?,
            (Op::Binary(Binary::Div), &[a, b]) => scaled(a, b)?,
            _ => return None,
        };
        Some(Form { formula, layout: Subtotal(share) })
    }
}
