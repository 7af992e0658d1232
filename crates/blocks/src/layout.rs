//! Which cells a block computes, and where they lie. Rows are ragged, and hold no land at their ends.

use ebbtide_ir::Frame;
use ebbtide_kernels::rows::GROUP;
use std::ops::Range;

/// The cells that an export covers. The rest are zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cells {
    /// Those that have the interpreter's bits.
    Exact,
    /// All that those depend on.
    Computed,
}

/// Columns are counted in groups, unless they are called cells.
pub struct Layout {
    pub(crate) shape: [usize; 2],
    pub(crate) groups: usize,
    /// By [`Cells`], a bit for each cell of each group.
    lanes: [Vec<u8>; 2],
    /// For each group, the nearest computed ones: at or after it, and the end of that at or before.
    nearest: Vec<[i32; 2]>,
    /// Where each row's group 0 would be.
    starts: Vec<isize>,
    /// The groups of one layer, with the slack at both ends.
    pub(crate) size: usize,
}

impl Layout {
    pub fn new(frame: &Frame) -> Self {
        let ([rows, columns], groups) = (frame.shape, frame.shape[1].div_ceil(GROUP));
        let lanes = [Frame::EXACT_HALOS, Frame::COMPUTED_HALOS]
            .map(|halos| grown(frame, halos * frame.halo, groups));
        // A stage reads its neighbouring rows wherever it works, however short they are.
        let slack = 2 * columns.div_ceil(GROUP) + 2;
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
        Self { shape: frame.shape, groups, lanes, nearest, starts, size: size + slack }
    }

    /// The memory that a stored field takes.
    pub fn field_bytes(&self, layers: usize) -> usize {
        crate::memory::footprint(self.size * layers)
    }

    /// Some groups of a row, without those at their ends that are not computed.
    #[inline]
    pub(crate) fn trimmed(&self, y: i32, x: Range<i32>) -> Range<i32> {
        let (from, to) = (x.start.max(0), x.end.min(self.groups as i32));
        if !(0..self.shape[0] as i32).contains(&y) || from >= to {
            return 0..0;
        }
        let row = &self.nearest[y as usize * self.groups..];
        row[from as usize][0]..row[to as usize - 1][1]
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

/// The cells within a distance of the near ones.
fn grown(frame: &Frame, by: usize, groups: usize) -> Vec<u8> {
    let [rows, columns] = frame.shape;
    let mut lanes = vec![0u8; rows * groups];
    for run in frame.near_runs().filter(|run| !run.is_empty()) {
        for y in run.start / columns..run.end.div_ceil(columns) {
            let from = run.start.saturating_sub(y * columns).saturating_sub(by);
            let to = (run.end - y * columns + by).min(columns);
            for group in from / GROUP..to.div_ceil(GROUP) {
                let below = |x: usize| (1u16 << x.saturating_sub(group * GROUP).min(GROUP)) - 1;
                for y in y.saturating_sub(by)..(y + by + 1).min(rows) {
                    lanes[y * groups + group] |= (below(to) & !below(from)) as u8;
                }
            }
        }
    }
    lanes
}
