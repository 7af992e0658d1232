//! Takes fields from one division to another, as one more exchange.
//!
//! A field keeps its handle, and gets a new buffer. That has the block's own cells, of which some are
//! copied from the old buffer and the rest come in patches. Its halo is then fetched as usual.

use crate::board::{Errand, Job};
use crate::borders::Borders;
use crate::halos::{Exchange, Need};
use crate::itinerary::{Decision, DivisionId};
use crate::kept::Way;
use crate::launch::jobs_of;
use crate::margin::Margin;
use crate::memory::{Buffer, Line};
use crate::order::{Order, Progress, Wait, Wave};
use crate::queue::Former;
use crate::sinks::Sink;
use crate::strips::Route;
use crate::tiling::pieces;
use crate::{Area, Block, Field, Layout, Team};
use rustc_hash::FxBuildHasher;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

/// As a halo, this leaves out a block's own cells too.
const NOTHING: Margin = Margin([[i32::MIN / 4; 2]; 2]);

/// Some rows of the cells that stay with their block.
pub struct Staying {
    /// In the frame.
    area: Area,
    /// These pairs are the old and the new.
    layouts: [Arc<Layout>; 2],
    /// By field, with its layers.
    homes: Vec<([*mut Line; 2], usize)>,
    pub is_reverse: bool,
}

// SAFETY: the block keeps the memory of `homes` until the batch has ended, and orders all jobs on it.
unsafe impl Send for Staying {}

impl Staying {
    pub fn copy(&self) {
        for y in self.area.rows.clone() {
            let [(from, groups), (to, _)] = self.layouts.each_ref().map(|layout| {
                let row = Area { rows: y..y + 1, ..self.area.clone() }.within(&layout.held).tile();
                let x = layout.trimmed(row.y.start, row.x);
                (layout.start(row.y.start) + x.start as isize, x.len())
            });
            for &([old, new], layers) in self.homes.iter().filter(|_| groups > 0) {
                let [from, to] = [from, to].map(|group| group as usize * layers);
                // SAFETY: both layouts hold these groups, in two buffers that nothing else writes here.
                unsafe { new.add(to).copy_from_nonoverlapping(old.add(from), groups * layers) }
            }
        }
    }
}

impl Block {
    /// Comes before [`begin_step`](Self::begin_step), with the step's number if it is a loop's.
    pub fn enter_step(&mut self, step: Option<u64>, is_reverse: bool) {
        while let Some(team) = &mut self.team
            && let Some((_, decision)) = team.rounds.decisions.pop_front_if(|it| it.0 <= team.sure)
        {
            self.slide(decision);
        }
        if let Some(team) = &mut self.team {
            let id = team.course.take(step, is_reverse);
            team.of_step = id;
            self.enter(id);
        }
    }

    /// Slides the cuts, from the next batch of the first pass on. All blocks must call it alike.
    pub fn slide(&mut self, decision: Decision) {
        if let Some(Team { digest, course, .. }) = &mut self.team {
            *digest = FxBuildHasher.hash_one((*digest, &decision));
            course.itinerary.follow(decision, self.tuning.steps[0] as u64);
        }
    }

    /// Keeps repeats from filling all of its room. A move would then pass that, and drain the queue.
    pub fn keep_for_moves(&mut self, bytes: usize) {
        self.moving_bytes = bytes;
    }

    /// What is queued from now on runs in this division, until the next step begins.
    pub fn enter(&mut self, id: DivisionId) {
        if id != self.layout.division {
            self.flush();
            self.layout = self.team.as_mut().expect("only a team has others").course.layout(id);
        }
    }

    /// Ends the batch, and has it bring these fields to the present division.
    pub(crate) fn bring(&mut self, fields: &[Field]) {
        let id = self.layout.division;
        let foreign = fields.iter().filter(|field| field.division().is_some_and(|own| own != id));
        let _readers = Vec::from_iter(foreign.map(|field| self.sink(field, Sink::Count(0.into()))));
        self.flush();
    }

    /// Adds the jobs that move those of a batch's inputs which lie in other divisions.
    pub(crate) fn move_in<'a>(&mut self, inputs: impl Iterator<Item = &'a Field>) -> Vec<Job> {
        let (mut foreign, mut jobs) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        let (here, mut left) = (self.layout.division, Vec::new());
        for field in inputs {
            let Some(id) = field.division().filter(|&id| id != here) else { continue };
            left.push(field.as_former());
            let is_it = |former: &mut Former| former.is_of(field, here);
            match self.formers.iter_mut().find_map(|all| all.extract_if(.., is_it).next()) {
                Some(former) => field.return_to(former),
                None => foreign.entry(id).or_default().push(field),
            }
        }
        // The adjoint comes back across each cut that the repeats pass, for the same state and constants.
        if !left.is_empty() {
            let is_repeat = self.has_turned && !self.is_reverse;
            let last = std::mem::take(&mut self.formers[1]);
            self.formers = if is_repeat { [last, left] } else { Default::default() };
        }
        for (nth, fields) in (1..).zip(foreign.values()) {
            self.move_from_one(fields, nth << u32::BITS, &mut jobs);
        }
        jobs
    }

    fn move_from_one(&mut self, fields: &[&Field], first_part: u64, jobs: &mut Vec<Job>) {
        let layouts = [fields[0].layout(), self.layout.clone()];
        let old = Vec::from_iter(fields.iter().map(|field| field.buffer()));
        // Repeats would take these for their own, and then wait for the adjoint that still reads them.
        let directions = Vec::from_iter(old.iter().map(|buffer| buffer.uses().is_reverse));
        fields.iter().for_each(|it| it.rehouse(self.buffer(it.layers()), &self.layout));
        let buffers = [old, Vec::from_iter(fields.iter().map(|field| field.buffer()))];

        let team = self.team.as_mut().expect("only a team moves");
        let (ids, layers) = (
            layouts.each_ref().map(|it| it.division),
            Vec::from_iter(fields.iter().map(|it| it.layers())),
        );
        team.digest = FxBuildHasher.hash_one((team.digest, ids, &layers));
        let (peers, digest) = (team.peers.clone(), team.digest);
        let [before, after] = ids.map(|id| team.course.itinerary.division(id).clone());
        let passing = |from, to| before.own(from).meet(&after.own(to));

        for (side, is_sent) in [true, false].into_iter().enumerate() {
            let shared = |from, to| {
                let area = if is_sent == (from == peers.block) {
                    passing(from, to)
                } else {
                    Area::default()
                };
                [area.clone(), area]
            };
            let borders =
                Borders::of(&peers, &layouts[side], self.tuning.patch, first_part, shared);
            let need = |(value, (buffer, &layers)): (usize, (&Arc<Buffer>, &usize))| {
                let (is_reverse, wants) = (self.is_reverse, Margin::default());
                let route = Route { is_reverse, layers, has: NOTHING, wants, nth: value };
                Need { value, home: buffer.first(), route, follows: false, way: Way::Fetched(None) }
            };
            let needs = buffers[side].iter().zip(&layers).enumerate().map(need).collect();
            let exchange = Arc::new(Exchange::new(borders.into(), needs, self.submitted, digest));
            let areas = exchange.borders.patches.iter().map(|patch| patch.area.clone());
            let parts = areas.map(|area| (area.clone(), self.progress(area.rows.start))).collect();
            let order = self.order_on(parts, &layouts[side], &buffers[side], is_sent);
            jobs.extend(jobs_of(&order, [0, 0], |nth| Errand::Patch(exchange.clone(), nth, None)));
        }
        let homes = (0..layers.len())
            .map(|nth| (buffers.each_ref().map(|all| all[nth].first()), layers[nth]));
        let (area, homes) = (passing(peers.block, peers.block), homes.collect());
        self.copy(Staying { area, layouts, homes, is_reverse: self.is_reverse }, &buffers, jobs);
        buffers[0].iter().zip(directions).for_each(|(it, way)| it.uses().is_reverse |= way);
    }

    /// Adds a job for each band of rows, so that the batch can follow the last one down the rows.
    fn copy(&mut self, all: Staying, buffers: &[Vec<Arc<Buffer>>; 2], jobs: &mut Vec<Job>) {
        let bands =
            pieces(all.area.rows.clone(), self.tuning.patch[0]).filter(|_| !all.area.is_empty());
        let bands = Vec::from_iter(bands.map(|rows| Area { rows, ..all.area.clone() }));
        let tops = all.layouts.each_ref().map(|layout| layout.held.rows.start);
        // Jobs of both layouts follow it, and each counts rows from its own top.
        let progress = |band: &Area| self.progress(band.rows.start - tops[0].max(tops[1]));
        let progresses = Vec::from_iter(bands.iter().map(progress));
        let orders = [0, 1].map(|side| {
            let areas = bands.iter().map(|band| band.within(&all.layouts[side].held));
            let parts = areas.zip(progresses.iter().cloned()).collect();
            self.order_on(parts, &all.layouts[side], &buffers[side], side == 0)
        });
        for (nth, (area, progress)) in bands.into_iter().zip(progresses).enumerate() {
            let waits = [0, 1].into_iter().flat_map(|side| {
                let waits = orders[side].waits(&orders[side].wave.parts[nth].0, [0, 0]);
                waits.into_iter().map(move |wait| Wait { lag: wait.lag - tops[side], ..wait })
            });
            let (waits, turn, end) = (waits.collect(), area.rows.start, area.rows.end);
            let band =
                Staying { area, layouts: all.layouts.clone(), homes: all.homes.clone(), ..all };
            jobs.push(Job { errand: Errand::Copy(band), progress, waits, turn, end });
        }
    }

    fn order_on(
        &self,
        parts: Vec<(Area, Arc<Progress>)>,
        layout: &Layout,
        buffers: &[Arc<Buffer>],
        reads: bool,
    ) -> Order {
        let (batch, is_reverse, division) = (self.submitted, self.is_reverse, layout.division);
        let wave = Wave { batch, is_reverse, division, reach: Margin::default(), parts };
        let mut order = Order::new(wave, self.ended);
        for buffer in buffers {
            if reads { order.reads(&mut buffer.uses()) } else { order.amends(&mut buffer.uses()) }
        }
        order
    }
}
