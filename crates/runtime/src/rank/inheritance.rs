//! Lets blocks that resume go on with the snapshots and the halos that they have on disk.
//!
//! Each says what it has, and all draw the same conclusion from that. A block that has nothing is an
//! *heir*. One of the others, the *donor*, gives it what all blocks hold alike: the notes of the log,
//! the samples, and the snapshots' labels. See `journal/snapshots-with-a-partner.md`.

mod verdict;

use super::Stop;
use super::block::{Copies, Holding, Links, Testament};
use super::shelf::Sealed;
use super::timeline::Timeline;
use crate::{Boundary, PhasePlan};
use ebbtide_blocks::Memoir;
use ebbtide_comm::{Extent, Index};
use ebbtide_schedule::Early;
use serde::{Deserialize, Serialize};
use std::io;
use verdict::{Claim, Has, Verdict};

/// The donor's messages are about this long.
const MESSAGE_BYTES: usize = 1 << 20;
/// An heir does without any more samples. It then waits for its repeats' rounds.
const MOST_SAMPLE_BYTES: usize = 64 << 20;
/// If more than one step in so many must be swept again, that is done beside the reversal.
const FEW_STEPS: u64 = 8;

/// A phase, and a position on its disk level.
type Place = (usize, u64);

#[derive(Serialize, Deserialize)]
enum Gift {
    Memoir(Box<Memoir>),
    Note(u64, Vec<u8>),
    Samples(u64, Vec<(usize, Vec<u8>)>),
    Label(Place, ebbtide_blocks::DivisionId, Sealed),
}

impl Timeline {
    /// Comes once the checkpoint has been read, if there is one.
    pub async fn inherit(
        &mut self,
        from: Option<Boundary>,
        plans: &[PhasePlan],
    ) -> Result<(), Stop> {
        let around = self.machine.around.clone();
        if let Some((copies, links)) = around.copies.as_ref().zip(around.links.as_ref()) {
            if let Some(from) = from {
                self.has_inherited = self.agree(copies, links, from, plans).await?;
            }
            if !self.has_inherited {
                copies.estate.renounce();
            }
            copies.open();
        }
        for (phase, plan) in plans.iter().enumerate().take(self.trails.len()) {
            let (anchors, steps) = (self.loadable(phase, plan), self.trails[phase].steps);
            let trail = &mut self.trails[phase];
            // The last two stretches may have had their states in memory.
            let covered = (trail.shelved.inherited() + 2) * plan.schedule.disk.period;
            if !self.has_inherited || steps.saturating_sub(covered) > steps / FEW_STEPS {
                let early = |rhythm| Early::new(&mut trail.cursor, &anchors, steps, rhythm);
                trail.early = around.plan.rhythm(plan).and_then(early);
            }
        }
        Ok(())
    }

    /// The states on disk that the rest of the job would read, and does not write itself.
    fn places(&self, from: Boundary, plans: &[PhasePlan]) -> Vec<Place> {
        let of = |(phase, (trail, plan)): (usize, (&super::timeline::Trail, &PhasePlan))| {
            let is_reversing = from.is_reverse() && phase + 1 == self.trails.len();
            let (disk, end) = (plan.schedule.disk, trail.steps + u64::from(is_reversing));
            let count = end.saturating_sub(1).checked_div(disk.period).unwrap_or(0);
            (0..count.min(disk.states)).map(move |position| (phase, position))
        };
        self.trails.iter().zip(plans).enumerate().flat_map(of).collect()
    }

    /// Gives whether all blocks go on with what they have kept.
    async fn agree(
        &mut self,
        Copies { estate, .. }: &Copies,
        links: &Links,
        from: Boundary,
        plans: &[PhasePlan],
    ) -> Result<bool, Stop> {
        let (places, mut testament) = (self.places(from, plans), estate.testament(from));
        places.iter().for_each(|&place| self.shelf.expect_label(place));
        let slot = |(phase, position): Place| plans[phase].offset + position;
        let has = |&place: &Place| {
            let Some(newest) = testament.as_ref().map(|it| it.memoir.newest()) else {
                return Has::default();
            };
            // A later division's number will be given to other cuts.
            estate.change(slot(place), |Holding { label, copy, .. }| {
                label.take_if(|id| *id > newest || self.shelf.sealed(place).is_err());
                copy.take_if(|(id, _)| *id > newest);
            });
            let Holding { label, has_rows, copy } = estate.holding(slot(place));
            let label = label.is_some_and(|id| id <= newest);
            Has { label, rows: label && has_rows, copy: copy.is_some_and(|(id, _)| id <= newest) }
        };
        let claim =
            Claim::new(testament.as_ref().map(|it| it.memoir.digest), places.iter().map(has));
        let Some(verdict) = Verdict::of(&links.gather(claim).await.ok_or(Stop::Halted)?) else {
            return Ok(false);
        };

        let me = self.machine.rank.0 as usize;
        if verdict.heirs.contains(&me) {
            estate.renounce();
            testament = None;
        }
        let mut is_sound = true;
        for (block, lacks) in verdict.needy() {
            let labels = lacks.iter().map(|&nth| (places[nth], slot(places[nth])));
            if me == verdict.donor {
                let mut giving = Giving { links, to: block, message: Vec::new() };
                let testament = testament.as_ref().filter(|_| verdict.heirs.contains(&block));
                let end = if from.is_reverse() { from.step() + 2 } else { u64::MAX };
                is_sound &= self.give(&mut giving, testament, end, labels).is_ok();
                giving.finish();
            } else if me == block {
                loop {
                    let message = links.receive(verdict.donor).await.ok_or(Stop::Halted)?;
                    if message.is_empty() {
                        break;
                    }
                    is_sound = is_sound && self.accept(&message, &mut testament, plans).is_ok();
                }
            }
        }
        let has_failed = links.any((!is_sound || testament.is_none()).into()).await;
        if has_failed.ok_or(Stop::Halted)? != 0 {
            return Ok(false);
        }

        self.machine.fields().inherit(testament.expect("none lacks one"), &verdict.heirs, from)?;
        for (&(phase, position), absent) in places.iter().zip(verdict.absent) {
            self.trails[phase].shelved.inherit(position, absent);
        }
        for trail in &mut self.trails {
            trail.cursor.lack(trail.shelved.holes().collect());
        }
        Ok(true)
    }

    /// An heir gets the `testament` too, with the samples of the steps before `end`.
    fn give(
        &self,
        giving: &mut Giving,
        testament: Option<&Testament>,
        end: u64,
        labels: impl Iterator<Item = (Place, u64)>,
    ) -> io::Result<()> {
        let estate = &self.machine.around.copies.as_ref().expect("it has inherited").estate;
        let log = &*estate.log;
        if let Some(Testament { memoir, notes, samples }) = testament {
            giving.add(Gift::Memoir(memoir.clone().into()));
            notes.visit(log, &mut |step, note| giving.add(Gift::Note(step, note.clone())))?;
            let mut bytes = 0;
            samples.visit(log, &mut |step, extents| {
                if step < end && bytes < MOST_SAMPLE_BYTES {
                    bytes += extents.iter().map(|(_, extent)| extent.len).sum::<usize>();
                    let read = |(at, extent): &(usize, Extent)| Some((*at, extent.read(log).ok()?));
                    giving.add(Gift::Samples(step, extents.iter().filter_map(read).collect()));
                }
            })?;
        }
        for (place, slot) in labels {
            let division = estate.holding(slot).label.ok_or(io::ErrorKind::NotFound)?;
            giving.add(Gift::Label(place, division, self.shelf.sealed(place)?));
        }
        Ok(())
    }

    fn accept(
        &self,
        mut message: &[u8],
        testament: &mut Option<Testament>,
        plans: &[PhasePlan],
    ) -> io::Result<()> {
        let estate = &self.machine.around.copies.as_ref().expect("it has inherited").estate;
        let log = &*estate.log;
        while !message.is_empty() {
            let gift;
            (gift, message) = postcard::take_from_bytes(message).map_err(io::Error::other)?;
            match (gift, testament.as_mut()) {
                (Gift::Memoir(memoir), _) => {
                    let (notes, samples) = (Index::default(), Index::default());
                    *testament = Some(Testament { memoir: *memoir, notes, samples });
                }
                (Gift::Note(step, note), Some(own)) => own.notes.insert(step, note, log)?,
                (Gift::Samples(step, arrays), Some(own)) => {
                    let write = |(at, bytes): (_, Vec<u8>)| Ok((at, Extent::write(log, &bytes)?));
                    let extents = arrays.into_iter().map(write).collect::<io::Result<_>>()?;
                    own.samples.insert(step, extents, log)?;
                }
                (Gift::Label(place @ (phase, position), division, sealed), Some(_)) => {
                    self.shelf.seal(place, &sealed)?;
                    estate.change(plans[phase].offset + position, |holding| {
                        (holding.label, holding.has_rows) = (Some(division), false);
                    });
                }
                (_, None) => return Err(io::ErrorKind::InvalidData.into()),
            }
        }
        Ok(())
    }
}

/// The donor's messages to one block. The last is empty.
struct Giving<'a> {
    links: &'a Links,
    to: usize,
    message: Vec<u8>,
}

impl Giving<'_> {
    fn add(&mut self, gift: Gift) {
        postcard::to_io(&gift, &mut self.message).expect("a vector can grow");
        if self.message.len() >= MESSAGE_BYTES {
            self.links.tell(self.to, &std::mem::take(&mut self.message));
        }
    }

    fn finish(self) {
        if !self.message.is_empty() {
            self.links.tell(self.to, &self.message);
        }
        self.links.tell(self.to, &[]);
    }
}
