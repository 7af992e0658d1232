//! Turns the queue into a batch's jobs: its results get buffers, and its lanes and patches their waits.

use crate::batch::{Part, Plan};
use crate::board::{Errand, Job, Urgency};
use crate::cutter::Cutter;
use crate::halos::Exchange;
use crate::lane::Lane;
use crate::margin::Margin;
use crate::memory::{Buffer, Chain};
use crate::order::{Order, Progress, Wait, Wave};
use crate::queue::{Batch, Pattern};
use crate::sweep::{Sweep, SweepPlan};
use crate::team::Extent;
use crate::tiling::{self, Tiling};
use crate::{Area, Block, Field};
use std::sync::Arc;

/// Branches on data could make new patterns without end.
const MOST_PLANS: usize = 256;

impl Block {
    pub(crate) fn launch(&mut self, batch: Batch) {
        let plan = self.plan(&batch.pattern);
        let mut jobs = self.move_in(plan.inputs.iter().map(|&(value, _)| &batch.fields[value]));
        let prepare = |team: &mut crate::Team| {
            team.prepare((&batch, &plan, &self.layout), self.submitted, self.is_reverse)
        };
        let Extent { surplus, exchange } = self.team.as_mut().map(prepare).unwrap_or_default();
        let wanted = self.layout.own.grown(surplus).meet(&Area::whole(self.layout.shape));
        let mut sweeps = Vec::new();
        exchange.into_iter().for_each(|it| self.exchange(it.into(), &batch.fields, &mut jobs));

        let lanes = self.lanes_wanted(&plan, self.submitted + 1 - self.ended);
        let mut fields = Vec::from_iter(batch.fields.into_iter().map(Some));
        let mut works = batch.works.into_iter().enumerate();
        for Part { nodes, plan, spent } in &plan.sweeps {
            let tiling =
                plan.tiling((lanes, self.layout.division), || self.tiling(plan, &wanted, lanes));
            let areas = tiling.tiles.iter().map(Area::from);
            let (mut order, mut homes) =
                (self.wave(areas, plan.reach), vec![std::ptr::null_mut(); fields.len()]);
            let field = |value: usize| fields[value].as_ref().expect("it is not spent");
            for &value in &plan.inputs {
                order.reads(&mut field(value).buffer().uses());
                homes[value] = field(value).buffer().first();
            }
            for &value in &plan.results {
                field(value).house(self.buffer(field(value).layers()), &self.layout);
                order.replaces(&mut field(value).buffer().uses());
                homes[value] = field(value).buffer().first();
            }
            // The next sweep can then write over what this one reads, a few rows behind it.
            spent.iter().for_each(|&value| fields[value] = None);

            let own = works.by_ref().skip_while(|&(node, _)| node < nodes.start).take(nodes.len());
            let sweep = Arc::new(Sweep {
                is_reverse: self.is_reverse,
                plan: plan.clone(),
                tiling,
                layout: self.layout.clone(),
                works: own.map(|(_, work)| work).collect(),
                homes,
                wanted: wanted.clone(),
            });
            let lane = |tile| Errand::Lane(Lane::new(sweep.clone(), tile).into());
            jobs.extend(jobs_of(&order, plan.leads, lane));
            sweeps.push(sweep);
        }
        jobs.extend(self.write_behind());
        // New buffers take no memory until the batch runs.
        self.fit_pool();
        self.threads.submit(jobs, sweeps);
        self.submitted += 1;
    }

    /// Adds the jobs that deepen the halos of a batch's inputs.
    pub(crate) fn exchange(
        &mut self,
        exchange: Arc<Exchange>,
        fields: &[Field],
        jobs: &mut Vec<Job>,
    ) {
        let (patches, mut received) = (&exchange.borders.patches, Vec::new());
        for is_sent in [true, false] {
            let has_work = |&patch: &usize| {
                patches[patch].is_sent == is_sent && exchange.has_work(&patches[patch])
            };
            let busy = Vec::from_iter((0..patches.len()).filter(has_work));
            let areas = busy.iter().map(|&patch| patches[patch].area.clone());
            let mut order = self.wave(areas, Margin::default());
            for need in &exchange.needs {
                let buffer = fields[need.value].buffer();
                let uses = &mut buffer.uses();
                if is_sent { order.reads(uses) } else { order.amends(uses) }
            }
            let errand = |nth: usize| Errand::Patch(exchange.clone(), busy[nth], None);
            for (mut job, &patch) in jobs_of(&order, [0, 0], errand).zip(&busy) {
                // Its strips are predicted from those before them.
                if exchange.crosses(&patches[patch]) {
                    let last = &mut *patches[patch].last.lock();
                    job.waits.extend(last.replace(job.progress.clone()).map(Wait::for_end));
                }
                received.extend((!is_sent).then(|| Wait::for_end(job.progress.clone())));
                jobs.push(job);
            }
        }
        if exchange.keeps() {
            let (errand, progress) = (Errand::Keep(exchange, Urgency::Forward), self.progress(0));
            received.extend(self.last_writes[0].replace(progress.clone()).map(Wait::for_end));
            jobs.push(Job { errand, progress, waits: received, turn: 0, end: 1 });
        }
    }

    pub(crate) fn buffer(&self, layers: usize) -> Buffer {
        self.buffer_for(Some(Chain::of(self.is_reverse, self.is_early)), layers)
    }

    /// With no chain, it is the one that will be free soonest.
    pub(crate) fn buffer_for(&self, chain: Option<Chain>, layers: usize) -> Buffer {
        let room_bytes = self.room_bytes.saturating_sub(self.moving_bytes);
        self.pool.take(self.layout.capacity * layers, chain, (self.ended, room_bytes))
    }

    pub(crate) fn progress(&mut self, first_row: i32) -> Arc<Progress> {
        self.jobs += 1;
        Progress::new(
            self.jobs - 1,
            first_row,
            self.team.as_ref().and_then(|team| team.course.timer()),
        )
    }

    pub(crate) fn wave(&mut self, areas: impl Iterator<Item = Area>, reach: Margin) -> Order {
        let parts = areas.map(|area| (area.clone(), self.progress(area.rows.start))).collect();
        let wave = Wave {
            batch: self.submitted,
            is_reverse: self.is_reverse,
            division: self.layout.division,
            reach,
            parts,
        };
        Order::new(wave, self.ended)
    }

    fn plan(&mut self, pattern: &Pattern) -> Arc<Plan> {
        if let Some(plan) = self.plans.get(pattern) {
            return plan.clone();
        } else if self.plans.len() >= MOST_PLANS {
            self.plans.clear();
        }
        let plan = self.cheapest_plan(pattern);
        self.plans.entry(pattern.clone()).or_insert(plan.into()).clone()
    }

    /// Sweeps of fewer steps move more to and from memory, but have narrower margins and smaller rings.
    fn cheapest_plan(&self, pattern: &Pattern) -> Plan {
        let Self { layout, library, tuning, threads, team, .. } = self;
        let plan = |steps| Plan::new(pattern, steps, team.is_none(), (layout, library, tuning));
        let cost = |plan: &Plan| {
            let (lanes, room_bytes) = (self.lanes_wanted(plan, u64::MAX), threads.ring_room());
            let each = |Part { plan, .. }: &Part| match plan.fits(room_bytes) {
                true => tiling::cost(layout, &plan.usual, lanes, tuning),
                false => f64::INFINITY,
            };
            plan.sweeps.iter().map(each).sum::<f64>()
        };
        let mut steps = tuning.fused[usize::from(self.is_reverse)].min(pattern.steps.len().max(1));
        let mut best = plan(steps);
        // Among several, what matters is how soon a row comes through.
        while steps > 1 && team.is_none() {
            steps = steps.div_ceil(2);
            let shorter = plan(steps);
            if cost(&best) < cost(&shorter) {
                break;
            }
            best = shorter;
        }
        best
    }

    /// For each sweep, while so many batches are running. The more sweeps follow one another down
    /// the rows, the fewer each needs.
    fn lanes_wanted(&self, plan: &Plan, batches: u64) -> usize {
        let (threads, sweeps) = (self.threads.count(), plan.sweeps.len().max(1));
        if threads == 1 {
            return 1;
        }
        let most = match self.team {
            // The next batch of one of several waits for the others.
            Some(_) => self.tuning.followers.min(2),
            None => (self.tuning.followers / sweeps).clamp(1, batches as usize),
        };
        let together = sweeps << most.ilog2();
        (threads as f64 * self.tuning.tasks_a_thread / together as f64).max(1.0) as usize
    }

    fn tiling(&self, plan: &SweepPlan, wanted: &Area, lanes: usize) -> Tiling {
        let Self { layout, threads, tuning, team, .. } = self;
        let tiles = match team {
            Some(_) => Cutter::new((layout, wanted), &plan.usual, lanes, tuning).tiles(),
            None if tuning.followers == 1 => {
                crate::solo::tiles(layout, &plan.usual, threads.count(), tuning)
            }
            None => tiling::tiles(layout, tiling::extents(layout, &plan.usual, lanes, tuning)),
        };
        let room_bytes = threads.ring_room();
        let tiles = tiles.into_iter().flat_map(|tile| plan.narrowed(tile, room_bytes)).collect();
        Tiling::new(tiles, plan, threads.count(), tuning)
    }
}

/// One for each part of a wave.
pub fn jobs_of(
    order: &Order,
    leads: [i32; 2],
    errand: impl Fn(usize) -> Errand,
) -> impl Iterator<Item = Job> {
    order.wave.parts.iter().enumerate().map(move |(nth, (area, progress))| Job {
        errand: errand(nth),
        progress: progress.clone(),
        waits: order.waits(area, leads),
        turn: area.rows.start,
        end: area.rows.end,
    })
}
