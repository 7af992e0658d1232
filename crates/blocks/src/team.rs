//! Decides, for one of several blocks, how far beyond its own cells each sweep computes, and which
//! halos it must fetch for that. All blocks decide alike, so none has to ask.

use crate::halos::{Borders, Exchange, Need};
use crate::margin::Margin;
use crate::queue::{Batch, Kind, Work};
use crate::reach::Reach;
use crate::rounds::Rounds;
use crate::strips::Route;
use crate::sweep::Plan;
use crate::{Field, Layout, Peers, Tuning};
use ebbtide_kernels::Library;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;
use std::sync::Arc;

pub struct Team {
    pub peers: Peers,
    pub borders: Arc<Borders>,
    pub rounds: Rounds,
    /// Of the halo.
    pub depth: i32,
    /// Of all sweeps so far.
    pub digest: u64,
    /// What reversed sweeps have needed of stored fields.
    reverse_reach: Margin,
    /// Forward and in reverse, the last sweep, with its steps and those of the one before it.
    last: [(u64, [usize; 2]); 2],
    /// By kernel and output.
    reaches: FxHashMap<u32, FxHashMap<usize, Reach>>,
}

impl Team {
    pub fn new(peers: &Peers, layout: &Layout, tuning: &Tuning) -> Self {
        let place = (&peers.division, peers.block);
        Self {
            peers: peers.clone(),
            borders: Borders::new(place, layout, peers.post.clone(), tuning.patch_groups).into(),
            rounds: Rounds::new(peers),
            depth: peers.division.depth,
            digest: FxBuildHasher.hash_one((&peers.division, tuning.patch_groups)),
            reverse_reach: Margin::default(),
            last: Default::default(),
            reaches: FxHashMap::default(),
        }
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

    /// Gives the margin that a sweep computes beyond the block's own cells, and what it must fetch.
    ///
    /// States that are stored for the reverse pass are computed with the halos that it will need.
    /// Fetching those would take more bytes than all other halos together.
    pub fn prepare(
        &mut self,
        (batch, plan): (&Batch, &Plan),
        sweep: u64,
        is_reverse: bool,
        feeds_reverse: bool,
    ) -> (Margin, Option<Exchange>) {
        if is_reverse {
            self.reverse_reach = self.reverse_reach.max(plan.reach);
        }
        assert!(plan.span.widest() <= self.depth, "a sweep reaches beyond the halo");
        let wanted = if feeds_reverse { self.reverse_reach } else { Margin::default() };
        let surplus = wanted.zip(plan.span, |wanted, span| wanted.min(self.depth - span));
        let last = &mut self.last[usize::from(is_reverse)];
        let (before, steps) = std::mem::replace(last, (sweep, [batch.steps, last.1[0]]));
        let mut needs = Vec::<Need>::new();
        for &(value, margin) in &plan.inputs {
            let field = &batch.fields[value];
            let (has, wants) = field.deepen(margin + surplus);
            let first = Route { is_reverse, layers: field.layers(), has, wants, nth: 0 };
            let nth = needs.iter().filter(|need| Route { nth: 0, ..need.route } == first).count();
            let follows = field.sweep().get() == Some(&before) && steps[0] == steps[1];
            needs.extend((has != wants).then_some(Need {
                value,
                route: Route { nth, ..first },
                follows,
            }));
        }
        for field in batch.pattern.kept.iter().map(|&value| &batch.fields[value]) {
            field.deepen(surplus);
            field.sweep().get_or_init(|| sweep);
        }
        for (node, work) in batch.pattern.nodes.iter().zip(&batch.works) {
            if let (Kind::Sink, Work::Sink(sink)) = (node.kind, work) {
                self.rounds.open.push(sink.clone());
            }
        }
        self.digest = FxBuildHasher.hash_one((self.digest, &batch.pattern, &needs));
        let (borders, digest) = (self.borders.clone(), self.digest);
        (surplus, (!needs.is_empty()).then_some(Exchange { borders, needs, sweep, digest }))
    }
}
