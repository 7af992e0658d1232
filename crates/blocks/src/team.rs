//! Decides, for one of several blocks, how far beyond its own cells each batch computes, and which
//! halos it must fetch for that. All blocks decide alike, so none has to ask.

use crate::batch::Plan;
use crate::borders::Borders;
use crate::course::Course;
use crate::halos::{Exchange, Need};
use crate::kept::{Catalogue, Depths, Name, Way};
use crate::margin::Margin;
use crate::queue::{Batch, Kind, Work};
use crate::reach::Reach;
use crate::rounds::Rounds;
use crate::strips::Route;
use crate::{DivisionId, Field, Layout, Peers, Tuning};
use ebbtide_kernels::Library;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;
use std::sync::Arc;

pub struct Team {
    pub peers: Peers,
    pub course: Course,
    /// The division of the last step that has begun.
    pub of_step: DivisionId,
    /// Forward and in reverse, those of the division that last exchanged.
    borders: [Arc<Borders>; 2],
    patch: [usize; 2],
    pub rounds: Rounds,
    /// The batches whose rounds every block has waited for, by the time that it queues the next.
    pub sure: u64,
    /// Of the halo.
    pub depth: i32,
    /// Of all sweeps so far.
    pub digest: u64,
    /// How far the forward sweeps of loops have reached.
    pub span: Margin,
    /// By a field's place in the state, the deepest halo that a sweep has wanted of it.
    pub deepest: FxHashMap<usize, Margin>,
    pub kept: Option<Catalogue>,
    /// Those of the round that is open.
    pub steps: usize,
    pub offline_steps: u64,
    /// That at which any sweep has begun.
    pub latest_step: u64,
    /// Forward and in reverse, the last sweep that fetched, with its steps and those of the one before it.
    last: [(u64, [usize; 2]); 2],
    /// By kernel and output.
    reaches: FxHashMap<u32, FxHashMap<usize, Reach>>,
}

/// How far a sweep goes beyond the block's own cells.
#[derive(Default)]
pub struct Extent {
    pub surplus: Margin,
    pub exchange: Option<Exchange>,
}

impl Team {
    pub fn new(peers: &Peers, course: Course, tuning: &Tuning) -> Self {
        let borders = || Borders::new(peers, &course.home, tuning.patch, &peers.division).into();
        Self {
            peers: peers.clone(),
            borders: [borders(), borders()],
            patch: tuning.patch,
            course,
            of_step: DivisionId::HOME,
            sure: 0,
            rounds: Rounds::new(peers),
            depth: peers.division.depth,
            digest: FxBuildHasher.hash_one((&peers.division, tuning.patch)),
            span: Margin::default(),
            deepest: FxHashMap::default(),
            kept: peers.keep.clone().map(Catalogue::new),
            steps: 0,
            offline_steps: 0,
            latest_step: 0,
            last: Default::default(),
            reaches: FxHashMap::default(),
        }
    }

    pub fn close_round(&mut self, sweeps: u64) {
        self.rounds.close(sweeps, self.digest, self.course.take_effort());
        self.steps = 0;
    }

    /// The packer's pasts begin afresh whenever a direction's exchanges change their division.
    fn borders(&mut self, layout: &Arc<Layout>, is_reverse: bool) -> Arc<Borders> {
        let borders = &mut self.borders[usize::from(is_reverse)];
        if borders.layout.division != layout.division {
            let division = self.course.itinerary.division(layout.division);
            *borders = Borders::new(&self.peers, layout, self.patch, division).into();
        }
        borders.clone()
    }

    fn way(&mut self, key: (Name, Depths), patches: usize, sweep: u64) -> Way {
        let Some(kept) = &mut self.kept else { return Way::Fetched(None) };
        let way = kept.way(key, patches, [self.sure, sweep]).unwrap_or_else(|fault| {
            // No task runs after a fault, so the other blocks never learn of this choice.
            self.peers.inbox.0.fail(fault);
            Way::Fetched(None)
        });
        if let Way::Fetched(Some(kept)) = &way {
            self.rounds.open.push(kept.failures.clone());
        }
        way
    }

    /// How far each of a kernel's outputs would reach, if it were queued now.
    pub fn reaches(
        &mut self,
        (library, kernel): (&Library, u32),
        args: &[Option<Field>],
        outputs: usize,
    ) -> Vec<Margin> {
        let of = || Reach::of(library.row_kernel(kernel).expect("a kernel on fields has rows"));
        let reaches = self.reaches.entry(kernel).or_insert_with(of);
        let before = |arg: usize| args[arg].as_ref().map(Field::reach).unwrap_or_default();
        let after = |output| reaches.get(&output).map(|reach| reach.after(before));
        (0..outputs).map(|output| after(output).unwrap_or_default()).collect()
    }

    /// A loop that will be reversed computes its states with the halos that the adjoint needs.
    /// Fetching those would take more bytes than all other halos together.
    pub fn prepare(
        &mut self,
        (batch, plan, layout): (&Batch, &Plan, &Arc<Layout>),
        sweep: u64,
        is_reverse: bool,
    ) -> Extent {
        assert!(plan.span.widest() <= self.depth, "a sweep reaches beyond the halo");
        let name = |value: usize| batch.fields[value].name().get().filter(|_| !is_reverse);
        let mut surplus = Margin::default();
        if self.peers.reverses && plan.inputs.iter().any(|&(value, _)| name(value).is_some()) {
            // Short sweeps take the same as long ones, so that those need the same halos in each pass.
            self.span = self.span.max(plan.span);
            let side = |span: i32| (self.depth - span).min(self.span.widest());
            surplus = Margin(self.span.0.map(|sides| sides.map(side)));
        }
        self.steps += batch.steps;
        self.course.count(layout, batch.steps);
        let (before, steps) = self.last[usize::from(is_reverse)];
        let mut needs = Vec::<Need>::new();
        for &(value, margin) in &plan.inputs {
            let field = &batch.fields[value];
            let (has, mut wants) = field.deepen(margin + surplus);
            if let Some((_, place)) = name(value).filter(|_| has != wants) {
                // A short sweep then finds what a long one has kept.
                let deepest = self.deepest.entry(*place).or_default();
                wants = field.deepen(*deepest).1;
                *deepest = wants;
            }
            let first = Route { is_reverse, layers: field.layers(), has, wants, nth: 0 };
            let nth = needs.iter().filter(|need| Route { nth: 0, ..need.route } == first).count();
            let follows = field.sweep().get() == Some(&before) && steps[0] == steps[1];
            if has != wants {
                let patches = self.borders(layout, is_reverse).patches.len();
                let kept =
                    |&name| self.way((name, ([has, wants], layout.division)), patches, sweep);
                let way = name(value).map_or(Way::Fetched(None), kept);
                let home = field.buffer().first();
                needs.push(Need { value, home, route: Route { nth, ..first }, follows, way });
            }
        }
        // Repeats that read the log may come between two sweeps that follow one another.
        if needs.iter().any(Need::is_fetched) {
            self.last[usize::from(is_reverse)] = (sweep, [batch.steps, steps[0]]);
        }
        // Repeats start from the states that are stored without their successors. With all the
        // halo that this sweep computes, those need no more until its end.
        let step = |value| name(value).map(|&(step, _)| step);
        let steps = Vec::from_iter(plan.results.iter().filter_map(|&(value, _)| step(value)));
        for &(value, margin) in &plan.results {
            let field = &batch.fields[value];
            field.deepen(surplus);
            field.sweep().get_or_init(|| sweep);
            if step(value).is_some_and(|step| !steps.contains(&(step + 1))) {
                field.deepen(surplus + margin);
            }
        }
        for (node, work) in batch.pattern.nodes.iter().zip(&batch.works) {
            if let (Kind::Sink, Work::Sink(sink)) = (node.kind, work) {
                self.rounds.open.push(sink.clone());
            }
        }
        self.digest =
            FxBuildHasher.hash_one((self.digest, &batch.pattern, &needs, layout.division));
        let exchange = (!needs.is_empty())
            .then(|| Exchange::new(self.borders(layout, is_reverse), needs, sweep, self.digest));
        let start = plan.inputs.iter().filter_map(|&(value, _)| step(value)).max();
        let is_repeat = start.is_some_and(|start| start < self.latest_step);
        self.latest_step = self.latest_step.max(start.unwrap_or(0));
        let has_kept = self.kept.as_ref().is_some_and(|kept| kept.has_kept);
        if is_repeat && has_kept && exchange.as_ref().is_none_or(Exchange::is_offline) {
            self.offline_steps += batch.steps as u64;
        }
        Extent { surplus, exchange }
    }
}
