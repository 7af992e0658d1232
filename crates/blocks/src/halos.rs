//! Copies the cells that a sweep needs of stored fields from the blocks that own them.
//!
//! Borders are cut into patches, each with a message of its own. A patch leaves as soon as the tasks
//! on it have ended, and only the tasks beside it wait for it, so the others' work hides its crossing.

use crate::area::{groups, lanes, meet};
use crate::kept::{Kept, Way};
use crate::margin::Margin;
use crate::post::{Header, Label};
use crate::strips::{Histories, Route};
use crate::sweep::Sweep;
use crate::tiling::{Tile, pieces};
use crate::{Area, Cells, Fault, Layout, Peers};
use ebbtide_ir::Array;
use ebbtide_kernels::rows::GROUP;
use parking_lot::Mutex;
use std::hash::{Hash, Hasher};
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
    /// Its tasks follow one another, through the tiles between them.
    histories: Mutex<Histories>,
}

pub struct Borders {
    pub patches: Vec<Patch>,
    peers: Peers,
}

impl Borders {
    /// A patch has at most so many `groups` along either side.
    pub fn new(peers: &Peers, layout: &Layout, groups: usize) -> Self {
        let &Peers { ref division, block, .. } = peers;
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
                let tiles = pieces(y, groups * GROUP).flat_map(across);
                for (part, (y, x)) in (0..).zip(tiles) {
                    if y.clone().any(|y| !layout.trimmed(y, x.clone()).is_empty()) {
                        let area = Area::from(&Tile { y, x }).meet(&shared);
                        let (is_sent, receiver) = (from == block, receiver.clone());
                        let histories = Mutex::default();
                        patches.push(Patch { peer, part, is_sent, area, receiver, histories });
                    }
                }
            }
        }
        Self { patches, peers: peers.clone() }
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
pub struct Need {
    pub value: usize,
    pub route: Route,
    /// Whether it comes as many steps after the route's last strip as that did after its own.
    pub follows: bool,
    pub way: Way,
}

impl Need {
    fn is_fetched(&self) -> bool {
        matches!(self.way, Way::Fetched(_))
    }
}

impl Hash for Need {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.value, self.route, self.follows, self.is_fetched()).hash(state);
    }
}

/// What a sweep's tasks need from other blocks.
pub struct Exchange {
    pub borders: Arc<Borders>,
    pub needs: Vec<Need>,
    pub sweep: u64,
    pub digest: u64,
    /// The strips that have come and are yet to be kept, each with its patch.
    unwritten: Mutex<Vec<(Arc<Kept>, usize, Array)>>,
}

impl Exchange {
    pub fn new(borders: Arc<Borders>, needs: Vec<Need>, sweep: u64, digest: u64) -> Self {
        Self { borders, needs, sweep, digest, unwritten: Mutex::default() }
    }

    pub fn keeps(&self) -> bool {
        self.needs.iter().any(|need| matches!(need.way, Way::Fetched(Some(_))))
    }

    /// Follows all of its patches. No tile waits for it.
    pub fn keep(&self) {
        let keep = self.borders.peers.keep.as_deref().expect("only then is anything kept");
        for (kept, patch, strip) in std::mem::take(&mut *self.unwritten.lock()) {
            kept.write(keep, patch, &strip);
        }
    }

    /// The message that a patch waits for, if any.
    pub fn awaited(&self, patch: &Patch) -> Option<Label> {
        let label = Label { from: patch.peer, sweep: self.sweep, part: patch.part };
        (!patch.is_sent && self.crosses(patch)).then_some(label)
    }

    pub fn is_offline(&self) -> bool {
        !self.needs.iter().any(Need::is_fetched)
    }

    fn crosses(&self, patch: &Patch) -> bool {
        let cells = |depth| patch.receiver.grown(depth).meet(&patch.area).cells();
        let mut fetched = self.needs.iter().filter(|need| need.is_fetched());
        fetched.any(|Need { route, .. }| cells(route.wants) > cells(route.has))
    }

    /// Sends a patch, or takes in the message that it has waited for.
    pub fn cross(&self, sweep: &Sweep, index: usize, got: Option<Vec<u8>>) -> Result<(), Fault> {
        let (patch, Peers { post, keep, .. }) = (&self.borders.patches[index], &self.borders.peers);
        let keep = || keep.as_deref().expect("only then is anything kept");
        let header = Header { sweep: self.sweep, part: patch.part, digest: self.digest };
        let histories = &mut *patch.histories.lock();
        histories.forget(|route| {
            let is_followed = self
                .needs
                .iter()
                .any(|need| need.follows && need.is_fetched() && need.route == *route);
            route.is_reverse == self.needs[0].route.is_reverse && !is_followed
        });
        let strips = self.needs.iter().filter(|need| need.is_fetched() || !patch.is_sent);
        let strips = strips.map(|need| (need, Strip::new(sweep, patch, need)));
        let strips = strips.filter(|(_, strip)| strip.len() > 0);
        if !patch.is_sent {
            let mut rest = got.as_ref().map_or(Ok(&[][..]), |message| header.body(message))?;
            for (Need { route, way, .. }, strip) in strips {
                let dense = match way {
                    Way::Read(kept) => kept.read(keep(), index, strip.len())?,
                    Way::Fetched(_) => {
                        histories.read(*route, strip.len(), &mut rest).ok_or(Fault::Diverged)?
                    }
                };
                // SAFETY: the tasks that wrote these cells have ended, and their readers wait.
                strip.visit(|at, cell| unsafe { cell.write(dense[at]) });
                if let Way::Fetched(Some(kept)) = way {
                    self.unwritten.lock().push((kept.clone(), index, dense));
                }
            }
        } else if self.crosses(patch) {
            let mut message = header.bytes().to_vec();
            for (need, strip) in strips {
                let mut dense = Array::scratch(strip.len());
                let elements = dense.make_mut();
                // SAFETY: the tasks that wrote these cells have ended, and their next writers wait.
                strip.visit(|at, cell| elements[at] = unsafe { cell.read() });
                histories.write(need.route, dense, !post.is_near(patch.peer), &mut message);
            }
            post.send(patch.peer, &message);
        }
        Ok(())
    }
}

/// The cells of one field that cross in a patch, in the same order on both blocks.
struct Strip {
    /// Where each lies in the first layer.
    cells: Vec<*mut f64>,
    layers: usize,
    /// From one layer to the next.
    stride: usize,
}

impl Strip {
    fn new(Sweep { layout, homes, .. }: &Sweep, patch: &Patch, need: &Need) -> Self {
        let Route { layers, has, wants, .. } = need.route;
        let (has, mut cells) = (patch.receiver.grown(has), Vec::new());
        let Area { rows, columns } = patch.receiver.grown(wants).meet(&patch.area);
        for y in rows {
            let gap = if has.rows.contains(&y) { has.columns.clone() } else { 0..0 };
            for side in [i32::MIN..gap.start, gap.end..i32::MAX].map(|x| meet(&x, &columns)) {
                let computed = layout.lanes(Cells::Computed, y, groups(&side));
                for (group, computed) in groups(&side).zip(computed) {
                    let first = (layout.start(y) + group as isize) * layers as isize;
                    let line = homes[need.value].wrapping_offset(first).cast::<f64>();
                    let lanes = lanes(group, &side).filter(|lane| computed >> lane & 1 == 1);
                    let places = lanes.map(|lane| layout.vector.place(layers, 0, lane));
                    cells.extend(places.map(|place| line.wrapping_add(place)));
                }
            }
        }
        Self { cells, layers, stride: layout.vector.0 }
    }

    fn len(&self) -> usize {
        self.layers * self.cells.len()
    }

    /// Gives each element's place in `[layers, cells]`, and in the field.
    #[inline]
    fn visit(&self, mut visit: impl FnMut(usize, *mut f64)) {
        for (first, cells) in (0..).step_by(GROUP).zip(self.cells.chunks(GROUP)) {
            for layer in 0..self.layers {
                let places = (layer * self.cells.len() + first..).zip(cells);
                places.for_each(|(at, cell)| visit(at, cell.wrapping_add(layer * self.stride)));
            }
        }
    }
}
