//! Merges what leaves the fields over all blocks, so that each gets the whole grid's results.
//!
//! The sinks of a few sweeps make a round. Each block sends one message up a tree, and takes its
//! children's in any order. The root's result comes back down. The blocks' efforts go up with it,
//! and new cuts may come down.

use crate::balancer::Effort;
use crate::itinerary::Decision;
use crate::post::{Header, Label, Post, ROUND};
use crate::sinks::{Share, Sink};
use crate::threads::Threads;
use crate::{Fault, Peers};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A thousand blocks are then three levels deep.
const CHILDREN: usize = 16;

struct Round {
    /// It has the sweeps before the one that this names.
    header: Header,
    sinks: Vec<Arc<Sink>>,
    /// The children that have not been heard, until its share has gone up.
    unheard: Option<Vec<usize>>,
    /// This block's, which is complete once its sweeps have ended.
    own: Option<Timed>,
    efforts: Vec<Effort>,
    decision: Option<Decision>,
}

/// An effort, with the nanoseconds that its jobs add up, and the threads that share them.
pub type Timed = (Effort, Arc<AtomicU64>, usize);

pub struct Rounds {
    post: Arc<dyn Post>,
    parent: Option<usize>,
    children: Range<usize>,
    /// Those of the sweeps from `closed` on.
    pub open: Vec<Arc<Sink>>,
    pub closed: u64,
    running: VecDeque<Round>,
    /// The sweeps whose sinks have their results.
    pub merged: u64,
    /// Each after the sweeps of the round that brought it.
    pub decisions: VecDeque<(u64, Decision)>,
}

impl Rounds {
    pub fn new(Peers { division, block, post, .. }: &Peers) -> Self {
        let first_child = |block: usize| (block * CHILDREN + 1).min(division.blocks());
        Self {
            post: post.clone(),
            parent: block.checked_sub(1).map(|before| before / CHILDREN),
            children: first_child(*block)..first_child(block + 1),
            open: Vec::new(),
            closed: 0,
            running: VecDeque::new(),
            merged: 0,
            decisions: VecDeque::new(),
        }
    }

    pub fn close(&mut self, sweeps: u64, digest: u64, own: Option<Timed>) {
        self.closed = sweeps;
        self.running.push_back(Round {
            header: Header { sweep: sweeps, part: ROUND, digest },
            sinks: std::mem::take(&mut self.open),
            unheard: Some(self.children.clone().collect()),
            own,
            efforts: Vec::new(),
            decision: None,
        });
    }

    /// Does what can be done without waiting, now that so many sweeps have ended here.
    /// The first block has all blocks' efforts judged.
    pub fn advance(
        &mut self,
        ended: u64,
        threads: &Threads,
        mut judge: impl FnMut(&[Effort]) -> Option<Decision>,
    ) -> Result<(), Fault> {
        let mail = |from, Header { sweep, part, .. }| threads.take(Label { from, sweep, part });
        for round in self.running.iter_mut().take_while(|round| round.header.sweep <= ended) {
            let Some(mut unheard) = round.unheard.take() else { continue };
            if let Some((effort, timer, threads)) = round.own.take() {
                let busy_s = (effort.busy_s + 1e-9 * timer.load(Relaxed) as f64) / threads as f64;
                round.efforts.push(Effort { busy_s, theft: self.post.theft(), ..effort });
            }
            for child in std::mem::take(&mut unheard) {
                match mail(child, round.header) {
                    Some(message) => round.read(&message, Sink::add)?,
                    None => unheard.push(child),
                }
            }
            match self.parent {
                _ if !unheard.is_empty() => round.unheard = Some(unheard),
                Some(parent) => self.post.send(parent, &round.write()),
                None => {}
            }
        }
        while let Some(round) = self.running.front_mut().filter(|round| round.unheard.is_none()) {
            let message = match self.parent.map(|parent| mail(parent, round.header)) {
                Some(Some(message)) => round.read(&message, Sink::set).map(|()| message)?,
                Some(None) => break,
                None => {
                    round.decision = judge(&std::mem::take(&mut round.efforts));
                    round.write()
                }
            };
            self.children.clone().for_each(|child| self.post.send(child, &message));
            self.merged = round.header.sweep;
            self.decisions.extend(round.decision.take().map(|it| (self.merged, it)));
            self.running.pop_front();
        }
        Ok(())
    }
}

impl Round {
    fn write(&self) -> Vec<u8> {
        let shares = Vec::from_iter(self.sinks.iter().map(|sink| sink.share()));
        postcard::to_extend(&(shares, &self.efforts, &self.decision), self.header.bytes().to_vec())
            .expect("a vector can grow")
    }

    fn read(&mut self, message: &[u8], apply: fn(&Sink, Share) -> Option<()>) -> Result<(), Fault> {
        let (shares, efforts): (Vec<Share>, Vec<Effort>);
        (shares, efforts, self.decision) =
            postcard::from_bytes(self.header.body(message)?).or(Err(Fault::Diverged))?;
        if shares.len() != self.sinks.len() {
            return Err(Fault::Diverged);
        }
        self.efforts.extend(efforts);
        let mut pairs = self.sinks.iter().zip(shares);
        pairs.try_for_each(|(sink, share)| apply(sink, share)).ok_or(Fault::Diverged)
    }
}
