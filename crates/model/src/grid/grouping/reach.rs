//! Boxes of cells, measured from a rank's tile so that they are the same on all ranks.

use crate::grid::halo::Cells;
use ebbtide_ir::{Inst, Op, Span, Tables, Value};

/// A move along y and x.
pub(super) type Shift = [isize; 2];

/// Along y and along x, how far a box's first and last edges lie from those of the tile.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Reach(Cells);

impl Reach {
    pub const TILE: Self = Self([[0; 2]; 2]);

    pub fn hull(self, other: Self) -> Self {
        let hull = |[a, b]: [isize; 2], [c, d]: [isize; 2]| [a.min(c), b.max(d)];
        Self([0, 1].map(|axis| hull(self.0[axis], other.0[axis])))
    }

    pub fn contains(self, other: Self) -> bool {
        self.hull(other) == self
    }

    pub fn shifted(self, by: Shift) -> Self {
        Self([0, 1].map(|axis| self.0[axis].map(|edge| edge + by[axis])))
    }

    /// The narrowest halo that holds it.
    pub fn halo(self) -> usize {
        self.0.iter().map(|&[first, last]| last.max(-first)).fold(0, isize::max) as usize
    }

    /// How many cells it has, about a tile of this shape.
    pub fn count(self, tile: [usize; 2]) -> f64 {
        let extent = |axis: usize| tile[axis] as isize + self.0[axis][1] - self.0[axis][0];
        (extent(0).max(0) * extent(1).max(0)) as f64
    }

    /// Its place in an array that has the tile at `tile`.
    pub fn cells(self, tile: Cells) -> Cells {
        [0, 1].map(|axis| [0, 1].map(|side| tile[axis][side] + self.0[axis][side]))
    }

    /// Where its first cell lies from the tile's.
    pub fn corner(self) -> Shift {
        self.0.map(|[first, _]| first)
    }

    /// Widens `slot` to hold this too, and says whether it had to.
    pub fn add_to(self, slot: &mut Option<Self>) -> bool {
        let wider = slot.map_or(self, |old| old.hull(self));
        slot.replace(wider) != Some(wider)
    }
}

/// How an instruction that works column by column reads one of its arguments.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Operand {
    /// The column that lies this far from the one that it makes.
    Field(Shift),
    /// One row or column of values, which is spread over the others.
    Line,
    /// All of it, as with a number or a profile.
    Whole,
}

/// Lays a rank's arrays over its tile, each with the tile in its middle.
#[derive(Clone, Copy)]
pub(super) struct Geometry<'a> {
    pub tables: &'a Tables,
    pub tile: [usize; 2],
}

impl Geometry<'_> {
    fn plane(self, value: Value) -> [usize; 2] {
        let mut extents = self.tables[value].shape.iter().rev().copied();
        let columns = extents.next().unwrap_or(1);
        [extents.next().unwrap_or(1), columns]
    }

    /// Whether an array lacks y or x, and can only be spread over a tile.
    pub fn is_line(self, value: Value) -> bool {
        let (plane, tile) = (self.plane(value), self.tile);
        let is_flat = self.tables[value].shape.len() < 2;
        (plane == [1, tile[1]] || plane == [tile[0], 1]) && (plane != tile || is_flat)
    }

    /// All the cells of an array.
    pub fn extent(self, value: Value) -> Reach {
        let plane = self.plane(value);
        Reach([0, 1].map(|axis| {
            let more = plane[axis] as isize - self.tile[axis] as isize;
            [-(more / 2), more - more / 2]
        }))
    }

    /// How an instruction reads its arguments, if it makes the cells `need` column by column, and
    /// from cells that the arguments hold. On a wider frame it then gives them the same values.
    pub fn operands(self, inst: &Inst, need: Reach) -> Option<Vec<Operand>> {
        let (Inst { op, args, outs, .. }, tables) = (inst, self.tables);
        let &[out] = &outs[..] else { return None };
        let layers = tables[out].shape.len().checked_sub(2)?;
        // A wider frame has cells that mean nothing, and they must not fail the job.
        if !op.is_pure() || inst.is_range_checked(tables) {
            return None;
        }
        let is_field = |arg: Value| tables[arg].shape.len() >= 2;
        let spread = |&arg: &Value| match self.plane(arg) {
            plane if plane == self.plane(out) && is_field(arg) => Operand::Field([0, 0]),
            [1, 1] => Operand::Whole,
            _ => Operand::Line,
        };
        // The output's first cell is this cell of the argument.
        let from = |arg: Value, first: Shift| {
            let [theirs, ours] = [arg, out].map(|value| self.extent(value).corner());
            Operand::Field([0, 1].map(|axis| first[axis] + theirs[axis] - ours[axis]))
        };
        let start = |region: &[Span]| {
            let spans: &[Span; 2] = region.last_chunk()?;
            spans.iter().all(|span| span.step == 1).then(|| spans.map(|span| span.start as isize))
        };
        let in_place = Operand::Field([0, 0]);
        let operands = match op {
            Op::Const(numbers) if numbers.len() == 1 => Vec::new(),
            Op::Unary(_) | Op::Binary(_) | Op::Select | Op::Broadcast | Op::StopGradient => {
                args.iter().map(spread).collect()
            }
            Op::Tridiagonal { axis, .. } if *axis < layers => args.iter().map(spread).collect(),
            Op::Reduce { axis, .. } | Op::Cumsum { axis, .. } if *axis < layers => vec![in_place],
            Op::Reshape if spread(&args[0]) == in_place => vec![in_place],
            Op::Transpose { order } if order[layers..] == [layers, layers + 1] => vec![in_place],
            Op::Gather { axis } if axis + 2 < tables[args[0]].shape.len() => {
                vec![in_place, Operand::Whole]
            }
            Op::Window { offset } => vec![from(args[0], *offset.last_chunk()?)],
            Op::Slice(region) => vec![from(args[0], start(region)?)],
            Op::Update { region, .. } if is_field(args[1]) => {
                vec![in_place, from(args[1], start(region)?.map(|first| -first))]
            }
            Op::Update { region, .. }
                if region[layers..] == self.plane(out).map(|extent| Span::from(0..extent)) =>
            {
                vec![in_place, Operand::Whole]
            }
            _ => return None,
        };
        let is_held = |(&arg, operand): (&Value, &Operand)| match *operand {
            Operand::Field(shift) => self.extent(arg).contains(need.shifted(shift)),
            Operand::Line | Operand::Whole => true,
        };
        args.iter().zip(&operands).all(is_held).then_some(operands)
    }
}
