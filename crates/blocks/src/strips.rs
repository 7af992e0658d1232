//! Moves the cells of one field in one patch between its rows and a message.
//!
//! Between machines a strip is predicted from those before it, since links are slower than cores.

use crate::area::{groups, lanes, meet};
use crate::halos::Patch;
use crate::margin::Margin;
use crate::memory::Line;
use crate::{Area, Cells, Layout};
use ebbtide_compression::Packer;
use ebbtide_ir::Array;
use ebbtide_kernels::rows::GROUP;
use rustc_hash::FxHashMap;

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
}

impl Strip {
    /// Whole groups of a row stay whole. The other cells fill groups of their own, and the last of
    /// them is repeated to fill the last.
    fn new(Route { layers, has, wants, .. }: Route, patch: &Patch, layout: &Layout) -> Self {
        let (has, mut whole, mut rest) = (patch.receiver.grown(has), Vec::new(), Vec::new());
        let Area { rows, columns } = patch.receiver.grown(wants).meet(&patch.area);
        for y in rows {
            let gap = if has.rows.contains(&y) { has.columns.clone() } else { 0..0 };
            for side in [i32::MIN..gap.start, gap.end..i32::MAX].map(|x| meet(&x, &columns)) {
                let computed = layout.lanes(Cells::Computed, y, groups(&side));
                for (group, computed) in groups(&side).zip(computed) {
                    let lanes = lanes(group, &side).filter(|lane| computed >> lane & 1 == 1);
                    let first = || (layout.start(y) + group as isize) as usize * layers * GROUP;
                    let cells = if lanes.clone().count() == GROUP { &mut whole } else { &mut rest };
                    cells.extend(lanes.map(|lane| first() + layout.vector.place(layers, 0, lane)));
                }
            }
        }
        let filled = |cells: &[usize]| std::array::from_fn(|x| cells[x.min(cells.len() - 1)]);
        let groups = Vec::from_iter(whole.chunks(GROUP).chain(rest.chunks(GROUP)).map(filled));
        Self { packer: Packer::new(groups.len(), layers), groups, layers, stride: layout.vector.0 }
    }

    pub fn len(&self) -> usize {
        self.groups.len() * self.layers * GROUP
    }

    /// # Safety
    /// `home` is a field of this route and layout, and nothing writes these cells meanwhile.
    pub unsafe fn gather(&self, home: *const Line) -> Array {
        let (mut dense, home) = (Array::scratch(self.len()), home.cast::<f64>());
        let elements = dense.make_mut().as_mut_ptr();
        // SAFETY: the runs lie within both, and the caller keeps writers away.
        self.runs(|at, place, len| unsafe {
            elements.add(at).copy_from_nonoverlapping(home.add(place), len)
        });
        dense
    }

    /// # Safety
    /// `home` is a field of this route and layout, and nothing uses these cells meanwhile.
    pub unsafe fn scatter(&self, dense: &[f64], home: *mut Line) {
        assert_eq!(dense.len(), self.len());
        let (elements, home) = (dense.as_ptr(), home.cast::<f64>());
        // SAFETY: the runs lie within both, and the caller keeps others away.
        self.runs(|at, place, len| unsafe {
            elements.add(at).copy_to_nonoverlapping(home.add(place), len)
        });
    }

    /// Gives where each run of elements lies in the strip and in a field, and its length.
    #[inline(always)]
    fn runs(&self, copy: impl Fn(usize, usize, usize)) {
        let len = self.layers * GROUP;
        for (first, cells) in (0..).step_by(len).zip(&self.groups) {
            if self.stride == GROUP && (0..GROUP).all(|x| cells[x] == cells[0] + x) {
                copy(first, cells[0], len);
                continue;
            }
            for layer in 0..self.layers {
                for (x, cell) in cells.iter().enumerate() {
                    copy(first + layer * GROUP + x, cell + layer * self.stride, 1);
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
}
