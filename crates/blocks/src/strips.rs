//! Moves the cells of one field in one patch between its rows and a message.
//!
//! Between machines a strip is packed, since links and disks are slower than cores.

use crate::halos::Patch;
use crate::margin::Margin;
use crate::memory::Line;
use crate::{Area, Cells, Layout};
use ebbtide_compression::{Bundle, Packer};
use ebbtide_ir::Array;
use ebbtide_kernels::rows::GROUP;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;

/// The place of a cell beyond the end of its run.
const ABSENT: usize = usize::MAX;
/// The first cells of a run are poorly predicted, so none is cut shorter than this.
const LEAST_RUN: usize = 8;

/// The strips of a patch that are likely to be of one field of the model.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Route {
    pub is_reverse: bool,
    pub layers: usize,
    /// The field's halo before and after.
    pub has: Margin,
    pub wants: Margin,
    /// Among those of a sweep that agree in all else.
    pub nth: usize,
}

/// Both ends of a patch keep the same.
#[derive(Default)]
pub struct Strips(FxHashMap<Route, Strip>);

impl Strips {
    pub fn of(&mut self, route: Route, patch: &Patch, layout: &Layout) -> &mut Strip {
        self.0.entry(route).or_insert_with(|| Strip::new(route, patch, layout))
    }

    /// Frees the pasts that would only mislead the next strips, or that nothing follows.
    pub fn forget(&mut self, has_ended: impl Fn(&Route) -> bool) {
        let ended = self.0.iter_mut().filter(|(route, _)| has_ended(route));
        ended.for_each(|(_, strip)| strip.packer.forget());
    }
}

/// The cells of a route, in the same order on both blocks. Its elements lie as `[groups, layers, 8]`.
pub struct Strip {
    /// Where each cell's first layer lies in a field.
    groups: Vec<[usize; GROUP]>,
    layers: usize,
    /// From one layer to the next.
    stride: usize,
    packer: Packer,
    /// The log's strips are read in any order.
    for_log: Packer,
}

impl Strip {
    fn new(route: Route, patch: &Patch, layout: &Layout) -> Self {
        let (mut bundles, mut groups) = (Vec::<Bundle>::new(), Vec::new());
        for runs in runs(route, patch, layout).chunks(GROUP) {
            // A few that are left over fill their bundle in pieces.
            let piece = runs[0].len().div_ceil(GROUP / runs.len()).max(LEAST_RUN);
            let runs = Vec::from_iter(runs.iter().flat_map(|run| run.chunks(piece)));
            let run = |x: usize| runs.get(x).copied().unwrap_or_default();
            let group = |at| std::array::from_fn(|x| run(x).get(at).copied().unwrap_or(ABSENT));
            bundles.push(std::array::from_fn(|x| run(x).len()));
            groups.extend((0..run(0).len()).map(group));
        }
        let (layers, packer) = (route.layers, Packer::of(bundles, route.layers));
        Self { groups, layers, stride: layout.vector.0, for_log: packer.timeless(), packer }
    }

    pub fn len(&self) -> usize {
        self.groups.len() * self.layers * GROUP
    }

    /// # Safety
    /// `home` is a field of this route and layout, and nothing writes these cells meanwhile.
    pub unsafe fn gather(&self, home: *const Line) -> Array {
        let (mut dense, home) = (Array::scratch(self.len()), home.cast::<f64>());
        let elements = dense.make_mut().as_mut_ptr();
        // SAFETY: the pieces lie within both, and the caller keeps writers away.
        self.pieces(|at, place, len| unsafe {
            match place {
                Some(place) => elements.add(at).copy_from_nonoverlapping(home.add(place), len),
                None => elements.add(at).write_bytes(0, len),
            }
        });
        dense
    }

    /// # Safety
    /// `home` is a field of this route and layout, and nothing uses these cells meanwhile.
    pub unsafe fn scatter(&self, dense: &[f64], home: *mut Line) {
        assert_eq!(dense.len(), self.len());
        let (elements, home) = (dense.as_ptr(), home.cast::<f64>());
        self.pieces(|at, place, len| {
            if let Some(place) = place {
                // SAFETY: the pieces lie within both, and the caller keeps others away.
                unsafe { elements.add(at).copy_to_nonoverlapping(home.add(place), len) }
            }
        });
    }

    /// Gives where each few elements lie in the strip and in a field, and how many they are.
    #[inline(always)]
    fn pieces(&self, copy: impl Fn(usize, Option<usize>, usize)) {
        const WHOLE: usize = GROUP / 2;
        let column = |at: usize, cell: usize, len: usize| match cell {
            ABSENT => (0..self.layers).for_each(|z| copy(at + z * GROUP, None, len)),
            _ => (0..self.layers)
                .for_each(|z| copy(at + z * GROUP, Some(cell + z * self.stride), len)),
        };
        for (first, cells) in (0..).step_by(self.layers * GROUP).zip(&self.groups) {
            for (first, cells) in (first..).step_by(WHOLE).zip(cells.as_chunks::<WHOLE>().0) {
                if (0..WHOLE).all(|x| cells[x] == cells[0].saturating_add(x)) {
                    column(first, cells[0], WHOLE);
                } else {
                    (first..).zip(cells).for_each(|(at, &cell)| column(at, cell, 1));
                }
            }
        }
    }

    pub fn write(&mut self, dense: &Array, packs: bool, message: &mut Vec<u8>) {
        message.push(packs.into());
        match packs {
            true => self.packer.pack(dense, message),
            false => message.extend_from_slice(dense.as_bytes()),
        }
    }

    pub fn read(&mut self, message: &mut &[u8]) -> Option<Array> {
        let mut dense = Array::scratch(self.len());
        match message.split_off_first()? {
            0 => {
                let place: &mut [u8] = bytemuck::cast_slice_mut(dense.make_mut());
                place.copy_from_slice(message.split_off(..place.len())?);
            }
            _ => self.packer.unpack(message, dense.make_mut())?,
        }
        Some(dense)
    }

    pub fn pack_for_log(&mut self, dense: &Array) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.for_log.pack(dense, &mut bytes);
        bytes
    }

    pub fn unpack_from_log(&mut self, mut bytes: &[u8]) -> Option<Array> {
        let mut dense = Array::scratch(self.len());
        self.for_log.unpack(&mut bytes, dense.make_mut()).map(|()| dense)
    }
}

/// The places of a route's cells, in unbroken runs along the border. The longest come first.
fn runs(
    Route { layers, has, wants, .. }: Route,
    patch: &Patch,
    layout: &Layout,
) -> Vec<Vec<usize>> {
    let has = patch.receiver.grown(has);
    let Area { rows, columns } = patch.receiver.grown(wants).meet(&patch.area);
    let place = |y: i32, x: i32| {
        let (group, lane) = (x / GROUP as i32, x as usize % GROUP);
        let is_computed = layout.lanes(Cells::Computed, y, group..group + 1)[0] >> lane & 1 == 1;
        let first = || (layout.start(y) + group as isize) as usize * layers * GROUP;
        (is_computed && !(has.rows.contains(&y) && has.columns.contains(&x)))
            .then(|| first() + layout.vector.place(layers, 0, lane))
    };
    // Runs down the rows lie side by side in memory, and so are quicker to gather.
    let lines: Vec<Vec<_>> = match columns.len() > 2 * rows.len() {
        true => rows.map(|y| columns.clone().map(|x| place(y, x)).collect()).collect(),
        false => columns.map(|x| rows.clone().map(|y| place(y, x)).collect()).collect(),
    };
    let runs = lines.iter().flat_map(|line| line.split(Option::is_none));
    let mut runs = Vec::from_iter(runs.map(|run| Vec::from_iter(run.iter().flatten().copied())));
    runs.retain(|run| !run.is_empty());
    runs.sort_by_key(|run| Reverse(run.len()));
    runs
}
