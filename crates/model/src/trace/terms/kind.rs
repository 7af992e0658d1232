//! How each value stands to its counterpart in a job of one rank, with one rule for each operation.

use super::axis::Role;
use super::cells::is_zero;
use super::flow::{Facts, Rules};
use super::recipe::Basis;
use super::survey::{Comparison, Survey};
use super::{Made, Mark};
use crate::trace::sources::Source;
use ebbtide_ir::*;
use rustc_hash::FxHashSet;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Kind {
    /// The very value that one rank has.
    #[default]
    Whole,
    /// What the model's own messages brought. It is taken for cells.
    Received,
    /// Some of the elements that one rank has.
    Cells,
    /// Cells or a number, but made here with a number that changes with the rank count.
    Local(Site),
    /// A sum of cells that was taken here, or a linear function of such sums.
    Subtotal(Site),
    /// Made here from a rank's share in a way that no other rank's can complete.
    Mixed(Site),
}
use Kind::*;

impl Kind {
    fn order(self) -> u8 {
        match self {
            Whole => 0,
            Received => 1,
            Cells => 2,
            Local(_) => 3,
            Subtotal(_) => 4,
            Mixed(_) => 5,
        }
    }

    fn or(self, other: Self) -> Self {
        if other.order() > self.order() { other } else { self }
    }

    /// After a step that is not linear.
    fn bent(self, site: Site) -> Self {
        if let Subtotal(_) = self { Mixed(site) } else { self }
    }
}

pub(super) struct Sorting<'a> {
    pub survey: &'a Survey<'a>,
    pub comparison: &'a Comparison<'a>,
    /// The plain arrays that are not the rank's piece of those of one rank.
    pub misplaced: FxHashSet<Value>,
}

impl Sorting<'_> {
    /// Has the last word on a value that the rule for its operation has given a kind.
    fn settle(&self, out: Value, kind: Kind) -> Kind {
        let (recipe, ty) = (self.survey.recipes[out], &self.survey.tables[out]);
        let is_plain = recipe.is_some_and(|recipe| recipe.basis == Basis::Constants);
        match kind {
            _ if self.comparison.serial.is_none() => kind,
            _ if self.misplaced.contains(&out)
                && let Source::Inst(inst) = self.survey.sources[out] =>
            {
                kind.or(Local(inst.site))
            }
            _ if self.comparison.is_common(self.survey, out) => Whole,
            // A rank works out its own indices and masks from its place.
            _ if is_plain && ty.dtype != DType::Float && !ty.shape.is_empty() => Cells,
            Mixed(site) if is_plain => Local(site),
            Whole => Cells,
            kind => kind,
        }
    }

    /// An argument's kind. A whole one must be what this line takes on one rank.
    fn operand(&self, inst: &Inst, arg: Value, kinds: &Facts<Kind>) -> Kind {
        let is_mask = self.survey.tables[arg].dtype == DType::Bool && self.survey.size(arg) > 1;
        let is_carried = matches!(self.survey.sources[arg], Source::OneOf(..));
        match kinds[arg] {
            // A loop's state may start as that of one rank, and part from it in a later turn.
            Whole if is_carried && !self.comparison.is_common(self.survey, arg) => Cells,
            Whole if !is_mask && !self.comparison.has(self.survey.use_of(inst, arg)) => {
                Local(inst.site)
            }
            kind => kind,
        }
    }

    /// Of a result whose elements each come from one element of each argument.
    fn combined(&self, inst: &Inst, args: &[Value], kinds: &Facts<Kind>) -> Kind {
        let (survey, out) = (self.survey, inst.outs[0]);
        let kind = args.iter().fold(Whole, |kind, &arg| kind.or(self.operand(inst, arg, kinds)));
        let is_spread_sum = |&arg: &Value| {
            let is_spread = survey.size(arg) != survey.size(out)
                && !matches!(inst.op, Op::Update { .. } | Op::Scatter { .. });
            is_spread
                && survey.tables[arg].dtype == DType::Float
                && matches!(kinds[arg], Subtotal(_) | Mixed(_))
        };
        match kind {
            Subtotal(_) | Mixed(_) if args.iter().any(is_spread_sum) => kind.bent(inst.site),
            // The model completes its share by messages of its own.
            Subtotal(_) | Mixed(_) if args.iter().any(|&arg| kinds[arg] == Received) => Received,
            Subtotal(_) if survey.summands(inst, kinds).is_none() => Mixed(inst.site),
            Local(_) if self.is_fraction(inst) => Cells,
            kind => kind,
        }
    }

    /// Whether it takes the whole part off a position, and the rank's place with it.
    fn is_fraction(&self, inst: &Inst) -> bool {
        let (Op::Binary(Binary::Sub), &[position, cell]) = (&inst.op, &inst.args[..]) else {
            return false;
        };
        let sources = &self.survey.sources;
        let is_whole = self.survey.tables[cell].dtype == DType::Int
            || matches!(sources[cell], Source::Inst(Inst { op: Op::Unary(Unary::Floor), .. }));
        let mut is_its_cell = false;
        sources.walk(is_whole.then_some(cell), |value, source| {
            is_its_cell |= value == position;
            if value > position { source.inputs().to_vec() } else { Vec::new() }
        });
        is_its_cell
    }

    /// Whether some rank has only a part of the axis that this instruction works along.
    fn is_divided(&self, inst: &Inst, arg: Value, axis: usize) -> bool {
        let cells = &self.survey.cells[arg];
        self.comparison.is_divided(self.survey.along(inst, arg, axis))
            || (cells.wet.is_some() && cells.axes[axis].has(Role::Owned))
    }

    /// Of a part of the first argument.
    fn cut(&self, inst: &Inst, kinds: &Facts<Kind>) -> Kind {
        match kinds[inst.args[0]] {
            Subtotal(_)
                if !self.survey.keeps_all(inst)
                    && !self.comparison.has(self.survey.shape_in(inst)) =>
            {
                Mixed(inst.site)
            }
            kind => kind,
        }
    }

    /// Of the first argument with the last written into it.
    fn written(&self, inst: &Inst, kinds: &Facts<Kind>) -> Kind {
        let (base, part) = (inst.args[0], inst.args[inst.args.len() - 1]);
        let is_add =
            matches!(inst.op, Op::Update { add: true, .. } | Op::Scatter { add: true, .. });
        match (kinds[base], kinds[part]) {
            (Whole, Cells) if matches!(self.survey.marks.get(&base), Some(Mark::Field(_))) => Cells,
            // The rank has put its cells in their places in a global array.
            (Whole | Subtotal(_), Cells) if is_add || is_zero(self.survey.cells[base].uniform) => {
                Subtotal(inst.site)
            }
            _ => self.combined(inst, &[base, part], kinds),
        }
    }

    /// Whether a gather whose labels cannot be followed takes a rank's share for the whole: it uses
    /// the indices of one rank, or takes in what the share was padded with.
    fn looks_past_share(&self, inst: &Inst, index: Kind) -> bool {
        let (survey, from) = (self.survey, &self.survey.cells[inst.args[0]]);
        let is_suspect = match survey.sources.numbers(inst.args[1]) {
            // Every rank has all of an axis such as time.
            None => {
                index == Whole && !survey.looked_along(inst).is_some_and(|x| self.comparison.has(x))
            }
            Some(_) => {
                let is_padded = || from.axes.iter().any(|axis| axis.has(Role::Filled));
                survey.tables[inst.args[1]].shape.len() > 1 && !from.has_mail && is_padded()
            }
        };
        is_suspect && !self.comparison.has(survey.shape_in(inst))
    }

    /// Whether a rank's own data picks one level for all its cells.
    fn picks_for_all_cells(&self, inst: &Inst) -> bool {
        let (survey, index) = (self.survey, inst.args[1]);
        survey.tables[index].shape.is_empty()
            && survey.cells[index].fixed.is_held()
            && survey.looked_along(inst).is_some_and(|axis| self.comparison.has(axis))
            && !self.comparison.has(survey.shape_in(inst))
    }

    /// Indices may be offset by the rank's place.
    fn index(&self, inst: &Inst, kinds: &Facts<Kind>) -> Kind {
        match kinds[inst.args[1]] {
            Local(_) => Cells,
            kind => kind.bent(inst.site),
        }
    }
}

impl Rules for Sorting<'_> {
    type Fact = Kind;

    fn made(&self, inst: &Inst, out: Value, kinds: &Facts<Kind>) -> Kind {
        let (survey, site, args) = (self.survey, inst.site, &inst.args[..]);
        let kind = match &inst.op {
            Op::Step => return Whole,
            Op::Const(_) if self.comparison.serial.is_none() => Whole,
            Op::Const(numbers) => {
                let is_known = |&x: &f64| self.comparison.has_number(survey.line(site), x);
                let ty = &survey.tables[out];
                if !ty.shape.is_empty()
                    && (ty.dtype != DType::Float || numbers.iter().all(is_known))
                {
                    Cells
                } else {
                    Local(site)
                }
            }
            Op::Read { .. } | Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast => {
                self.combined(inst, args, kinds)
            }
            Op::Reshape | Op::Transpose { .. } | Op::StopGradient => kinds[args[0]],
            Op::Window { .. } | Op::Slice(_) => self.cut(inst, kinds),
            Op::Update { .. } => match self.written(inst, kinds) {
                Cells if !survey.points(inst).all(|point| self.comparison.has(point)) => {
                    Local(site)
                }
                kind => kind,
            },
            Op::Gather { .. } => match (self.cut(inst, kinds), self.index(inst, kinds)) {
                (Cells, index @ (Whole | Cells)) if self.looks_past_share(inst, index) => {
                    Local(site)
                }
                (Cells, _) if kinds[args[1]] == Cells && self.picks_for_all_cells(inst) => {
                    Mixed(site)
                }
                (kind, Whole) => kind,
                (kind, index) => kind.bent(site).or(index),
            },
            Op::Scatter { .. } => match self.written(inst, kinds) {
                _ if kinds[args[2]] == Received => Received,
                kind => kind.or(self.index(inst, kinds)),
            },
            &Op::Reduce { kind, axis } => match (kinds[args[0]], kind) {
                (Mixed(_), _) | (Subtotal(_), Reduction::Sum) => kinds[args[0]],
                (_, Reduction::Sum) if self.is_divided(inst, args[0], axis) => Subtotal(site),
                _ if self.is_divided(inst, args[0], axis) => Mixed(site),
                (kind, _) => kind.bent(site),
            },
            &(Op::Cumsum { axis, .. } | Op::Tridiagonal { axis, .. }) => {
                let is_divided = self.is_divided(inst, args[args.len() - 1], axis);
                self.combined(inst, args, kinds).bent(site).or(if is_divided {
                    Mixed(site)
                } else {
                    Whole
                })
            }
            message_ops!() => return Received,
            op @ (control_ops!()
            | result_ops!()
            | Op::MulAdd { .. }
            | stack_ops!()
            | ebbtide_ir::frame_ops!()
            | Op::Fused(_)) => {
                unreachable!("`{}` makes no traced value by itself", op.name())
            }
        };
        self.settle(out, kind)
    }

    fn either(&self, inst: &Inst, out: Value, [&a, &b, &choice]: [&Kind; 3]) -> Kind {
        let kind = match (a.or(b), choice) {
            (kind, Whole) => kind,
            (kind, choice) => kind.bent(inst.site).or(choice.bent(inst.site)),
        };
        // A loop that trades by hand also treats its edges by hand, with numbers of its own.
        let is_by_hand = self.survey.cells[out].has_mail && !matches!(inst.op, Op::When { .. });
        self.settle(out, if is_by_hand && matches!(kind, Local(_)) { Cells } else { kind })
    }

    fn marked(&self, out: Value, mark: &Mark, kind: Kind, kinds: &Facts<Kind>) -> Kind {
        match *mark {
            Mark::Own
            | Mark::Shared { .. }
            | Mark::ExactRule
            | Mark::Claims(_)
            | Mark::Finds { .. }
            | Mark::Gives { .. } => kind,
            Mark::Field(ref field) => match field.made {
                Made::From(x) => self.settle(out, kinds[x].or(Cells)),
                Made::Directly | Made::WithoutLand => self.settle(out, kind.or(Cells)),
            },
            Mark::Result { is_sum, site, .. } => {
                let elements = self.survey.recipes[out].map_or(0, |recipe| recipe.elements);
                let is_subtotal = is_sum && self.comparison.has(elements);
                self.settle(out, if is_subtotal { Subtotal(site) } else { Mixed(site) })
            }
        }
    }
}
