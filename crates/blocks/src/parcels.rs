//! Copies of a block's snapshots, which its partner keeps. See `journal/snapshots-with-a-partner.md`.
//!
//! A parcel has a tall, narrow tile of one field's own cells, packed row by row. A block that has
//! lost a snapshot gets its parcels back from the partner, and its halo from the neighbours.

use crate::board::{Errand, Job, Urgency};
use crate::borders::Borders;
use crate::halos::{Exchange, Need};
use crate::kept::Way;
use crate::margin::Margin;
use crate::memory::Line;
use crate::order::{Order, Wait};
use crate::post::{FIRST_PARCEL, Header, Label};
use crate::strips::Route;
use crate::tiling::{Tile, pieces};
use crate::{Area, Block, Cells, Fault, Field, Layout, Post};
use ebbtide_compression::Packer;
use ebbtide_kernels::rows::GROUP;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

/// Before packing.
const PARCEL_BYTES: usize = 512 << 10;
const PARCEL_ROWS: usize = 256;

/// The block that keeps another's copies. It is far away, since neighbours' links are the busiest.
pub fn partner(block: usize, blocks: usize) -> usize {
    (block + blocks / 2) % blocks
}

/// The block whose partner this one is.
pub fn ward(block: usize, blocks: usize) -> usize {
    (block + blocks - blocks / 2) % blocks
}

/// Takes one state's parcels to the partner, in any order.
pub trait Courier: Send + Sync {
    /// Once it does not, it never does again.
    fn wants_more(&self) -> bool;
    fn take(&self, nth: usize, parcel: Vec<u8>);
}

/// The parcels that a partner has of one state.
pub trait Parcels: Send + Sync {
    fn count(&self) -> usize;
    /// Gives it unchanged, or fails.
    fn read(&self, nth: usize) -> io::Result<Vec<u8>>;
}

/// Says which blocks have a state only with their partners. All blocks must name the same.
#[derive(Default)]
pub struct Absence {
    pub blocks: Arc<[usize]>,
    /// If this block's ward is one of them.
    pub parcels: Option<Arc<dyn Parcels>>,
}

/// A tile of a stored field.
pub struct Portion {
    home: *mut Line,
    layers: usize,
    layout: Arc<Layout>,
    tile: Tile,
}

// SAFETY: the block keeps the memory of `home` until the batch has ended, and orders all jobs on it.
unsafe impl Send for Portion {}
// SAFETY: as for `Send`.
unsafe impl Sync for Portion {}

pub enum Parcel {
    Pack(Portion, usize, Arc<dyn Courier>),
    /// To the ward.
    Return(Arc<dyn Parcels>, usize, Header, (Arc<dyn Post>, usize)),
    /// From the partner.
    Unpack(Portion, Header, usize),
}

impl Portion {
    /// They depend only on the block's cells, and not on the width of its vectors.
    pub fn all_of(field: &Field) -> Vec<Self> {
        let (layout, layers, home) = (field.layout(), field.layers(), field.buffer().first());
        let Tile { y, x } = layout.own.tile();
        let group_bytes = y.len().min(PARCEL_ROWS) * layers * size_of::<Line>();
        let Some(groups) = PARCEL_BYTES.checked_div(group_bytes) else { return Vec::new() };
        let across = |y: std::ops::Range<i32>| {
            pieces(x.clone(), groups.max(1)).map(move |x| Tile { y: y.clone(), x })
        };
        let tiles = pieces(y, PARCEL_ROWS).flat_map(across);
        let all = tiles.map(|tile| Self { home, layers, layout: layout.clone(), tile });
        all.filter(|portion| portion.rows().next().is_some()).collect()
    }

    /// For each row that has any, the groups that lie in memory. Each comes with its place in the
    /// tile's row, and its computed lanes.
    fn rows(&self) -> impl Iterator<Item = impl Iterator<Item = (usize, *mut [Line], u8)>> {
        let Self { home, layers, layout, tile } = self;
        tile.y.clone().filter_map(move |y| {
            let x = Some(layout.trimmed(y, tile.x.clone())).filter(|x| !x.is_empty())?;
            let group = move |(x, &lanes): (i32, &u8)| {
                let first = home.wrapping_add((layout.start(y) + x as isize) as usize * layers);
                let lines = std::ptr::slice_from_raw_parts_mut(first, *layers);
                ((x - tile.x.start) as usize * layers, lines, lanes)
            };
            Some(x.clone().zip(layout.lanes(Cells::Computed, y, x)).map(group))
        })
    }

    fn packer(&self) -> (Packer, Vec<Line>) {
        let groups = self.tile.x.len();
        (Packer::new(groups, self.layers), vec![Line::default(); groups * self.layers])
    }

    fn pack(&self) -> Vec<u8> {
        let ((mut packer, mut row), mut parcel) = (self.packer(), Vec::new());
        for groups in self.rows() {
            row.fill(Line::default());
            for (first, lines, lanes) in groups.filter(|&(.., lanes)| lanes != 0) {
                // SAFETY: the jobs that wrote these cells have ended, and their next writers wait.
                let lines = unsafe { &*lines };
                for (layer, line) in row[first..][..self.layers].iter_mut().enumerate() {
                    *line = crate::scans::only(lanes, &self.layout.vector.layer(lines, layer));
                }
            }
            packer.pack(row.as_flattened(), &mut parcel);
        }
        parcel
    }

    fn unpack(&self, mut parcel: &[u8]) -> Option<()> {
        let ((mut packer, mut row), vector) = (self.packer(), self.layout.vector);
        for groups in self.rows() {
            packer.unpack(&mut parcel, row.as_flattened_mut())?;
            for (first, lines, _) in groups {
                // SAFETY: the jobs that used these cells have passed, and their readers wait.
                let cells = unsafe { &mut *lines }.as_flattened_mut();
                for (layer, line) in row[first..][..self.layers].iter().enumerate() {
                    for (x, lanes) in (0..GROUP).step_by(vector.0).zip(line.chunks(vector.0)) {
                        cells[vector.place(self.layers, layer, x)..][..vector.0]
                            .copy_from_slice(lanes);
                    }
                }
            }
        }
        parcel.is_empty().then_some(())
    }
}

impl Parcel {
    pub fn awaited(&self) -> Option<Label> {
        let &Self::Unpack(_, Header { sweep, part, .. }, from) = self else { return None };
        Some(Label { from, sweep, part })
    }

    pub fn run(&self, got: Option<Vec<u8>>) -> Result<(), Fault> {
        match self {
            Self::Pack(portion, nth, courier) if courier.wants_more() => {
                courier.take(*nth, portion.pack())
            }
            Self::Pack(..) => {}
            Self::Return(parcels, nth, header, (post, to)) => {
                let parcel = parcels.read(*nth).or(Err(Fault::Lost))?;
                post.send(*to, &[header.bytes(), &parcel].concat());
            }
            Self::Unpack(portion, header, _) => {
                let message = got.expect("it has waited for one");
                portion.unpack(header.body(&message)?).ok_or(Fault::Diverged)?;
            }
        }
        Ok(())
    }
}

impl Block {
    fn parcel_header(&self, nth: usize) -> Header {
        let digest = self.team.as_ref().map_or(0, |team| team.digest);
        Header { sweep: self.submitted, part: FIRST_PARCEL + nth as u64, digest }
    }

    /// Adds the jobs that fill a new field's own cells, given the `parcels` of the fields before it.
    pub(crate) fn unpack(&mut self, field: &Field, parcels: &mut usize, jobs: &mut Vec<Job>) {
        let peers = &self.team.as_ref().expect("only one of several has a partner").peers;
        let (from, portions) =
            (partner(peers.block, peers.division.blocks()), Portion::all_of(field));
        let areas = portions.iter().map(|portion| Area::from(&portion.tile));
        let mut order = self.wave(areas, Margin::default());
        order.amends(&mut field.buffer().uses());
        for (nth, portion) in portions.into_iter().enumerate() {
            let parcel = Parcel::Unpack(portion, self.parcel_header(*parcels), from);
            jobs.push(order.job(nth, Errand::Parcel(parcel, Urgency::Forward, None)));
            *parcels += 1;
        }
    }

    /// Adds the jobs that send the ward its parcels. They wait until this block has the memory for one
    /// of its own `fields`, or the ward would have to hold those of the whole queue.
    pub(crate) fn return_parcels(
        &mut self,
        parcels: &Arc<dyn Parcels>,
        field: &Field,
        jobs: &mut Vec<Job>,
    ) {
        let peers = self.team.as_ref().expect("only one of several has a ward").peers.clone();
        let to = ward(peers.block, peers.division.blocks());
        let mut order: Order = self.wave(std::iter::empty(), Margin::default());
        order.amends(&mut field.buffer().uses());
        let users = order.waits(&Area::whole(self.layout.shape), [0, 0]);
        for nth in 0..parcels.count() {
            let (header, ward) = (self.parcel_header(nth), (peers.post.clone(), to));
            let parcel = Parcel::Return(parcels.clone(), nth, header, ward);
            let waits = users.iter().map(|user| Wait::for_end(user.on.clone())).collect();
            let (errand, progress) =
                (Errand::Parcel(parcel, Urgency::Reverse, None), self.progress(0));
            jobs.push(Job { errand, progress, waits, turn: 0, end: 1 });
        }
    }

    /// Adds the jobs that give the blocks which were `lacking` these fields the halos that all others have.
    pub(crate) fn complete_halos(
        &mut self,
        fields: &[Field],
        lacking: &Arc<[usize]>,
        jobs: &mut Vec<Job>,
    ) {
        let mut needs = BTreeMap::<_, Vec<_>>::new();
        for (value, field) in fields.iter().enumerate().filter(|(_, it)| it.layers() > 0) {
            let (has, wants) = (Margin::default(), field.deepen(Margin::default()).0);
            let route = Route { is_reverse: false, layers: field.layers(), has, wants, nth: value };
            let (home, way) = (field.buffer().first(), Way::Held(None, lacking.clone()));
            let need = Need { value, home, route, follows: false, way };
            needs.entry(field.layout().division).or_default().push(need);
        }
        for (nth, (id, needs)) in (0..).zip(needs) {
            self.enter(id);
            let team = self.team.as_ref().expect("only one of several lacks any");
            let division = team.course.itinerary.division(id);
            let shared = |from, to| match lacking.contains(&to) {
                true => [division.own(from).meet(&division.held(to)), division.own(to)],
                false => Default::default(),
            };
            let (size, first_part) = (self.tuning.patch, nth << u32::BITS);
            let borders = Borders::of(&team.peers, &self.layout, size, first_part, shared);
            let exchange = Exchange::new(borders.into(), needs, self.submitted, team.digest);
            self.exchange(exchange.into(), fields, jobs);
        }
    }
}

#[test]
fn every_block_is_the_partner_of_one_other() {
    for (blocks, block) in (2..9).flat_map(|blocks| (0..blocks).map(move |it| (blocks, it))) {
        assert_ne!(partner(block, blocks), block);
        assert_eq!(ward(partner(block, blocks), blocks), block);
    }
}
