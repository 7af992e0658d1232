//! Which cells a block computes, and where they lie. Rows are ragged, and hold no land at their ends.

use crate::area::{self, mask};
use crate::margin::Margin;
use crate::{Area, Division, DivisionId};
use ebbtide_ir::Frame;
use ebbtide_kernels::rows::{GROUP, Lanes};
use std::ops::Range;
use std::sync::Arc;

/// The cells that an export covers. The rest are zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cells {
    /// Those that have the interpreter's bits.
    Exact,
    /// All that those depend on.
    Computed,
}

/// Rows and columns are counted from the corner of the area that the block holds, and columns in
/// groups, unless they are called cells.
pub struct Layout {
    pub(crate) frame: [usize; 2],
    pub(crate) division: DivisionId,
    /// In the frame.
    pub(crate) held: Area,
    /// The rest is its halo.
    pub(crate) own: Area,
    pub(crate) shape: [usize; 2],
    pub(crate) groups: usize,
    /// By [`Cells`], a bit for each cell of each group.
    lanes: [Vec<u8>; 2],
    /// For each group, the nearest computed ones: at or after it, and the end of that at or before.
    nearest: Vec<[i32; 2]>,
    /// For each row, where its group 0 would be.
    starts: Vec<isize>,
    /// The groups of one layer, with the slack at both ends.
    pub(crate) size: usize,
    /// The greatest size that the block can have. All its buffers have that, and so suit any division.
    pub(crate) capacity: usize,
    cost: usize,
    /// How the elements lie within a group.
    pub(crate) vector: Lanes,
}

impl Layout {
    /// For a block that has the whole frame.
    pub fn new(frame: &Frame) -> Self {
        Self::of(frame, &Division::undivided(frame), 0)
    }

    pub fn of(frame: &Frame, division: &Division, block: usize) -> Self {
        let held = division.held(block);
        // A block with no cells has one that is never computed.
        let shape @ [rows, columns] = held.shape().map(|cells| cells.max(1));
        let groups = columns.div_ceil(GROUP);
        let lanes = [Frame::EXACT_HALOS, Frame::COMPUTED_HALOS]
            .map(|halos| grown(frame, halos * frame.halo, &held, [rows, groups]));
        let slack = slack(columns);
        let (mut nearest, mut starts) = (vec![[0; 2]; rows * groups], Vec::new());
        let mut size = slack;
        for (lanes, nearest) in lanes[1].chunks(groups).zip(nearest.chunks_mut(groups)) {
            let (mut next, mut end) = (groups as i32, 0);
            for (x, back) in (0..groups).zip((0..groups).rev()) {
                end = if lanes[x] == 0 { end } else { x as i32 + 1 };
                next = if lanes[back] == 0 { next } else { back as i32 };
                (nearest[x][1], nearest[back][0]) = (end, next);
            }
            starts.push(size as isize - next.min(end) as isize);
            size += (end - next).max(0) as usize;
        }
        let own = division.own(block).meet(&held).within(&held);
        let size = size + slack;
        let capacity = division.leeway.as_ref().map_or(size, |leeway| leeway.sizes[block]);
        assert!(size <= capacity, "a block is larger than was planned");
        let mut this = Self {
            frame: frame.shape,
            division: DivisionId::HOME,
            held,
            own,
            shape,
            groups,
            lanes,
            nearest,
            starts,
            size,
            capacity,
            cost: 0,
            vector: Lanes::default(),
        };
        let computed = division.computed(&division.own(block)).meet(&this.held);
        this.cost = GROUP * this.work_in(&computed.within(&this.held));
        this
    }

    /// The cells that it computes for a step, with its margins.
    pub fn cost(&self) -> usize {
        self.cost
    }

    /// For an undivided frame: the `size` of a block that holds this area of it.
    pub(crate) fn size_within(&self, held: &Area) -> usize {
        let rows = held.rows.clone().map(|y| self.trimmed(y, held.tile().x).len());
        rows.sum::<usize>() + 2 * slack(held.columns.len().max(1))
    }

    /// The block's own cells of the frame.
    pub fn own_area(&self) -> Area {
        self.own.within(&Area::default().within(&self.held))
    }

    /// For each of the block's own rows, the columns of the frame within which it computes any cell.
    pub fn own_columns(&self) -> Arc<[Range<i32>]> {
        let of_row = |y| {
            let groups = self.trimmed(y, self.own.tile().x);
            let [from, to] = [groups.start, groups.end].map(|group| {
                self.held.columns.start + self.own.columns.end.min(group * GROUP as i32)
            });
            from..to.max(from)
        };
        self.own.rows.clone().map(of_row).collect()
    }

    /// How many of its own groups it computes.
    pub fn own_work(&self) -> usize {
        self.work_in(&self.own)
    }

    fn work_in(&self, area: &Area) -> usize {
        let rows = area.rows.clone().map(|y| self.lanes(Cells::Computed, y, area.tile().x));
        rows.flatten().filter(|&&lanes| lanes != 0).count()
    }

    /// The memory that a stored field takes.
    pub fn field_bytes(&self, layers: usize) -> usize {
        crate::memory::footprint(self.capacity * layers)
    }

    /// The frame's row and column at which a group begins.
    #[inline]
    pub(crate) fn place(&self, y: i32, group: i32) -> [usize; 2] {
        let Area { rows, columns } = &self.held;
        [(rows.start + y) as usize, columns.start as usize + group as usize * GROUP]
    }

    /// Some groups of a row, without those of the halo.
    #[inline]
    pub(crate) fn owned(&self, y: i32, x: &Range<i32>) -> Range<i32> {
        if self.own.rows.contains(&y) { area::meet(x, &self.own.tile().x) } else { 0..0 }
    }

    /// Some groups of a row, without those at their ends that are not computed.
    #[inline]
    pub(crate) fn trimmed(&self, y: i32, x: Range<i32>) -> Range<i32> {
        let (from, to) = (x.start.max(0), x.end.min(self.groups as i32));
        if !(0..self.shape[0] as i32).contains(&y) || from >= to {
            return 0..0;
        }
        let row = &self.nearest[y as usize * self.groups..];
        let start = row[from as usize][0];
        start..row[to as usize - 1][1].max(start)
    }

    /// A row beyond the frame is taken for the last one, since it is only garbage that reads it.
    #[inline]
    pub(crate) fn start(&self, y: i32) -> isize {
        self.starts[y.clamp(0, self.shape[0] as i32 - 1) as usize]
    }

    #[inline]
    pub(crate) fn lanes(&self, cells: Cells, y: i32, x: Range<i32>) -> &[u8] {
        &self.lanes[cells as usize][y as usize * self.groups..][x.start as usize..x.end as usize]
    }
}

/// A stage reads its neighbouring rows wherever it works, however short they are.
fn slack(columns: usize) -> usize {
    2 * columns.div_ceil(GROUP) + 2
}

/// The cells of an area that lie within a distance of the near ones.
fn grown(frame: &Frame, by: usize, held: &Area, [rows, groups]: [usize; 2]) -> Vec<u8> {
    let (mut lanes, width) = (vec![0u8; rows * groups], frame.shape[1]);
    for run in frame.near_runs().filter(|run| !run.is_empty()) {
        for y in run.start / width..run.end.div_ceil(width) {
            let [from, to] = [run.start, run.end].map(|x| x.saturating_sub(y * width).min(width));
            let near = Area { rows: y as i32..y as i32 + 1, columns: from as i32..to as i32 };
            let Area { rows, columns } =
                near.grown(Margin([[by as i32; 2]; 2])).meet(held).within(held);
            for (y, group) in rows.flat_map(|y| area::groups(&columns).map(move |x| (y, x))) {
                lanes[y as usize * groups + group as usize] |= mask(area::lanes(group, &columns));
            }
        }
    }
    lanes
}
