//! Copies the cells that a sweep needs of stored fields from the blocks that own them.
//!
//! Borders are cut into patches, each with a message of its own. A patch leaves as soon as the tasks
//! on it have ended, and only the tasks beside it wait for it, so the others' work hides its crossing.

use crate::area::{groups, lanes, meet};
use crate::margin::Margin;
use crate::post::{Header, Label, Post};
use crate::sweep::Sweep;
use crate::tiling::{Tile, pieces};
use crate::{Area, Cells, Division, Fault, Layout};
use std::ops::Range;
use std::sync::Arc;

pub struct Patch {
    pub peer: usize,
    /// Among those that go the same way between the two blocks.
    part: u64,
    pub is_sent: bool,
    area: Area,
    /// The receiver's own cells, from which depths are counted.
    receiver: Area,
}

pub struct Borders {
    pub patches: Vec<Patch>,
    post: Arc<dyn Post>,
}

impl Borders {
    /// A patch has at most so many `groups` along either side.
    pub fn new(
        (division, block): (&Division, usize),
        layout: &Layout,
        post: Arc<dyn Post>,
        groups: usize,
    ) -> Self {
        let (mut patches, held) = (Vec::new(), &layout.held);
        for peer in (0..division.blocks()).filter(|&peer| peer != block) {
            for (from, to) in [(block, peer), (peer, block)] {
                let shared = division.own(from).meet(&division.held(to));
                if shared.is_empty() {
                    continue;
                }
                let (shared, receiver) = (shared.within(held), division.own(to).within(held));
                let Tile { y, x } = shared.tile();
                let across = |y: Range<i32>| pieces(x.clone(), groups).map(move |x| (y.clone(), x));
                let tiles = pieces(y, groups * ebbtide_kernels::rows::GROUP).flat_map(across);
                for (part, (y, x)) in (0..).zip(tiles) {
                    if y.clone().any(|y| !layout.trimmed(y, x.clone()).is_empty()) {
                        let area = Area::from(&Tile { y, x }).meet(&shared);
                        let (is_sent, receiver) = (from == block, receiver.clone());
                        patches.push(Patch { peer, part, is_sent, area, receiver });
                    }
                }
            }
        }
        Self { patches, post }
    }

    /// For each patch, the tiles that have its cells, or that read those which it brings.
    pub fn tiles(&self, tiles: &[Tile], reach: Margin) -> Vec<Vec<u32>> {
        let of = |patch: &Patch| {
            let reach = if patch.is_sent { Margin::default() } else { reach };
            let meets = |tile: &Tile| !Area::from(tile).grown(reach).meet(&patch.area).is_empty();
            (0..).zip(tiles).filter(|(_, tile)| meets(tile)).map(|(index, _)| index).collect()
        };
        self.patches.iter().map(of).collect()
    }
}

/// A stored value whose halo must be deepened.
#[derive(Hash)]
pub struct Need {
    pub value: usize,
    pub layers: usize,
    pub has: Margin,
    pub wants: Margin,
}

/// What a sweep's tasks need from other blocks.
pub struct Exchange {
    pub borders: Arc<Borders>,
    pub needs: Vec<Need>,
    pub sweep: u64,
    pub digest: u64,
}

impl Exchange {
    /// The message that a patch waits for, if any.
    pub fn awaited(&self, patch: &Patch) -> Option<Label> {
        let label = Label { from: patch.peer, sweep: self.sweep, part: patch.part };
        (!patch.is_sent && self.crosses(patch)).then_some(label)
    }

    fn crosses(&self, patch: &Patch) -> bool {
        let cells = |depth| patch.receiver.grown(depth).meet(&patch.area).cells();
        self.needs.iter().any(|need| cells(need.wants) > cells(need.has))
    }

    /// Sends a patch, or takes in the message that it has waited for.
    pub fn cross(&self, sweep: &Sweep, patch: usize, got: Option<Vec<u8>>) -> Result<(), Fault> {
        let patch = &self.borders.patches[patch];
        let header = Header { sweep: self.sweep, part: patch.part, digest: self.digest };
        if let Some(message) = got {
            let mut rest = Some(header.body(&message)?);
            self.visit(sweep, patch, |cells| {
                let Some((own, others)) = rest.and_then(|rest| rest.split_at_checked(cells.len()))
                else {
                    return rest = None;
                };
                // SAFETY: the tasks that wrote these cells have ended, and their readers wait.
                unsafe { &mut *cells }.copy_from_slice(own);
                rest = Some(others);
            });
            return rest.filter(|rest| rest.is_empty()).map(drop).ok_or(Fault::Diverged);
        }
        if patch.is_sent && self.crosses(patch) {
            let layers: usize = self.needs.iter().map(|need| need.layers).sum();
            let mut message = Vec::with_capacity(layers * patch.area.cells() * size_of::<f64>());
            message.extend_from_slice(header.bytes());
            // SAFETY: the tasks that wrote these cells have ended, and their next writers wait.
            self.visit(sweep, patch, |cells| message.extend_from_slice(unsafe { &*cells }));
            self.borders.post.send(patch.peer, &message);
        }
        Ok(())
    }

    /// Gives the bytes of a message where they lie, in the same order on both blocks.
    fn visit(&self, sweep: &Sweep, patch: &Patch, mut visit: impl FnMut(*mut [u8])) {
        for &Need { value, layers, has, wants } in &self.needs {
            let (has, wants) = (patch.receiver.grown(has), patch.receiver.grown(wants));
            let Area { rows, columns } = wants.meet(&patch.area);
            for y in rows {
                let gap = if has.rows.contains(&y) { has.columns.clone() } else { 0..0 };
                for side in [i32::MIN..gap.start, gap.end..i32::MAX].map(|x| meet(&x, &columns)) {
                    let computed = sweep.layout.lanes(Cells::Computed, y, groups(&side));
                    for (group, _) in groups(&side).zip(computed).filter(|(_, lanes)| **lanes != 0)
                    {
                        let first = (sweep.layout.start(y) + group as isize) * layers as isize;
                        let (lines, lanes) =
                            (sweep.homes[value].wrapping_offset(first), lanes(group, &side));
                        let mut run = |layer: usize, cells: usize| {
                            let first =
                                lines.wrapping_add(layer).cast::<f64>().wrapping_add(lanes.start);
                            visit(std::ptr::slice_from_raw_parts_mut(
                                first.cast(),
                                cells * size_of::<f64>(),
                            ));
                        };
                        match lanes.len() {
                            ebbtide_kernels::rows::GROUP => run(0, layers * lanes.len()),
                            cells => (0..layers).for_each(|layer| run(layer, cells)),
                        }
                    }
                }
            }
        }
    }
}
