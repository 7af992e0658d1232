//! A block's way through the divisions: which it is in, what it reports, and when new cuts hold.

use crate::balancer::{Balancer, Effort, Prospect};
use crate::itinerary::{Decision, DivisionId, Itinerary};
use crate::rounds::Timed;
use crate::{Layout, Peers, Slider};
use ebbtide_ir::Frame;
use rustc_hash::FxHashMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

/// The steps that are repeated while new cuts are found and come into force.
const FORESIGHT: u64 = 400;

pub struct Course {
    pub itinerary: Itinerary,
    frame: Frame,
    peers: Peers,
    threads: usize,
    pub home: Arc<Layout>,
    /// Those in which any field lies.
    layouts: FxHashMap<DivisionId, Weak<Layout>>,
    /// The step of a loop that is being queued.
    step: Option<u64>,
    pub has_turned: bool,
    /// These two are of the round that is open.
    effort: Effort,
    timer: Arc<AtomicU64>,
    /// The cost of all the loops' steps so far.
    pub cost: u64,
    /// The first block has it, if cuts may slide.
    balancer: Option<Balancer>,
}

impl Course {
    pub fn new(frame: &Frame, peers: &Peers, home: &Arc<Layout>, threads: usize) -> Self {
        let Peers { division, block, .. } = peers;
        let balancer = || Balancer::new(Slider::new(frame, division.clone()), division.blocks());
        let (step, has_turned, effort, timer, cost) = Default::default();
        Self {
            itinerary: Itinerary::new(division.clone()),
            frame: frame.clone(),
            peers: peers.clone(),
            threads,
            home: home.clone(),
            layouts: FxHashMap::from_iter([(DivisionId::HOME, Arc::downgrade(home))]),
            step,
            has_turned,
            effort,
            timer,
            cost,
            balancer: (*block == 0 && division.may_slide()).then(balancer),
        }
    }

    /// Gives the division of a step that begins.
    pub fn take(&mut self, step: Option<u64>, is_reverse: bool) -> DivisionId {
        (self.step, self.has_turned) = (step, self.has_turned || is_reverse);
        step.map_or(DivisionId::HOME, |step| self.itinerary.take(step, is_reverse))
    }

    pub fn layout(&mut self, id: DivisionId) -> Arc<Layout> {
        self.layouts.retain(|_, layout| layout.strong_count() > 0);
        self.layouts.get(&id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let mut layout = Layout::of(&self.frame, self.itinerary.division(id), self.peers.block);
            (layout.division, layout.vector) = (id, self.home.vector);
            let layout = Arc::new(layout);
            self.layouts.insert(id, Arc::downgrade(&layout));
            layout
        })
    }

    /// What the jobs that are queued now add their time to. Work outside the loops is not dealt evenly.
    pub fn timer(&self) -> Option<Arc<AtomicU64>> {
        let is_timed = self.step.is_some() && self.peers.division.may_slide();
        (is_timed && self.peers.post.cell_s().is_none()).then(|| self.timer.clone())
    }

    /// Counts a batch of so many steps.
    pub fn count(&mut self, layout: &Layout, steps: usize) {
        if self.step.is_some() {
            let Effort { busy_s, cells, batches, .. } = &mut self.effort;
            let cost = layout.cost() * steps;
            *busy_s += self.peers.post.cell_s().unwrap_or(0.0) * cost as f64;
            (*cells, *batches) = (*cells + cost as f64, *batches + 1.0);
            self.effort.steps += steps as f64;
            self.cost += cost as u64;
        }
    }

    /// For a round that ends.
    pub fn take_effort(&mut self) -> Option<Timed> {
        let effort = Effort { block: self.peers.block, ..std::mem::take(&mut self.effort) };
        let timed = || (effort, std::mem::take(&mut self.timer), self.threads);
        self.peers.division.may_slide().then(timed)
    }

    pub fn judge(&mut self, efforts: &[Effort]) -> Option<Decision> {
        let prospect = match self.has_turned {
            true => {
                let step = self.step?;
                Prospect::Repeats(step.saturating_sub(FORESIGHT)..step, self.peers.keep.is_some())
            }
            false => Prospect::FirstPass(self.peers.keep.is_some()),
        };
        self.balancer.as_mut()?.judge(efforts, &self.itinerary, prospect)
    }
}
