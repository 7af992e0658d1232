//! A rank's side of [kept payloads](crate::Keeper).
//!
//! A message is kept with the step that sent it, and comes back when that step is repeated, as it
//! would from the network. So one that is received late needs nothing special.

use super::Endpoint;
use crate::compression::{Compressor, Transcript};
use crate::exchange::Outcome;
use crate::frame::{Decoded, Frame};
use crate::kept::{BLOCKS, Blocks};
use crate::message::{Kind, Message};
use crate::{Keeper, Pass, Repeats, Step};
use ebbtide_ir::{Array, Rank};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Poll, ready};

/// A total is a whole number below 2^53.
const BLOCKS_A_TOTAL: usize = BLOCKS / 2;

pub(super) struct Kept {
    keeper: Arc<Keeper>,
    /// The rank's position among those of its worker.
    seat: usize,
    /// The steps of the first pass for which more may come.
    unsettled: VecDeque<Noted>,
    transcript: Transcript,
    /// What reads the transcript in reverse, and the step after the last that it has read.
    compressor: Compressor,
    next: u64,
    is_closed: bool,
    stays_online: bool,
    /// How many reversals it has begun, and how many steps it has taken from the keeper.
    reversals: usize,
    taken: usize,
    /// Of the sums of the step that is being repeated, by request.
    totals: Vec<(i64, Array)>,
}

struct Noted {
    turn: u64,
    step: u64,
    frames: Vec<Vec<u8>>,
    frame_bytes: usize,
    sums: Vec<(i64, Arc<Outcome>)>,
}

impl Noted {
    /// A rank's part of a step is its totals, and then a frame for each message. Totals are set a
    /// moment after their sum counts as complete.
    fn part(&self) -> Vec<u8> {
        let totals = Vec::from_iter(self.sums.iter().map(|(of, sum)| (of, &sum.result.wait().0)));
        let mut part = postcard::to_stdvec(&totals).expect("memory can be written");
        part.reserve_exact(self.frames.iter().map(Vec::len).sum());
        self.frames.iter().for_each(|frame| part.extend_from_slice(frame));
        part
    }
}

impl Kept {
    /// Opens a step of the first pass.
    pub fn open(&mut self, turn: u64, Step { number, in_loop, .. }: Step) {
        if turn == 0 {
            self.keeper.start_at(number);
        }
        if in_loop.is_some() && self.keeper.wants(number) {
            let (frames, frame_bytes, sums) = Default::default();
            self.unsettled.push_back(Noted { turn, step: number, frames, frame_bytes, sums });
        }
    }

    pub fn note_sum(&mut self, turn: u64, request: i64, outcome: &Arc<Outcome>) {
        if let Some(noted) = self.unsettled.back_mut().filter(|noted| noted.turn == turn) {
            noted.sums.push((request, outcome.clone()));
        }
    }

    /// Gives the keeper the steps before this turn. The rank must have all their messages. Many may
    /// settle at once, so up to a `window` of steps stay here while the keeper is short of room.
    pub fn hand_over(&mut self, settled: u64, window: usize) {
        while let Some(noted) = self.unsettled.front()
            && noted.turn < settled
            && noted.sums.iter().all(|(_, sum)| sum.result.get().is_some())
            && (self.unsettled.len() > window || self.keeper.is_ready_for(noted.step))
        {
            self.keeper.put(self.seat, noted.step, noted.part());
            self.unsettled.pop_front();
        }
    }

    /// Gives the messages of a step, and takes in its totals.
    fn unpack(&mut self, step: u64, part: &[u8]) -> Vec<Message> {
        if step == self.keeper.keeping.run_start(step) {
            self.compressor = Compressor::default();
        }
        let mut rest;
        (self.totals, rest) = postcard::take_from_bytes(part).unwrap_or_default();
        let message = || match Frame::decode(&mut rest, &mut self.compressor) {
            Ok(Some(Decoded { frame: Frame::Message { header, .. }, payload, .. })) => {
                Some(Message::new(header, payload))
            }
            Ok(None) => None,
            _ => unreachable!("its checksum was right"),
        };
        std::iter::from_fn(message).collect()
    }

    pub fn totals(&self, request: i64) -> Option<Array> {
        self.totals.iter().find(|(of, _)| *of == request).map(|(_, totals)| totals.clone())
    }

    /// Whether a step is held by a worker, or with `None` by all.
    fn is_held(&self, step: u64, worker: Option<crate::Worker>) -> bool {
        let (each, all) = self.keeper.holders.get().expect("the workers have compared");
        let blocks = worker.map_or(*all, |worker| each[worker.0 as usize]);
        self.keeper.keeping.block(step).is_some_and(|block| blocks >> block & 1 == 1)
    }
}

impl Endpoint {
    /// Makes the rank keep payloads. Either all of a job's ranks do so, from the start, or none.
    pub fn keep(&mut self, keeper: Arc<Keeper>) {
        let seat =
            keeper.keeping.ranks.binary_search(&self.rank).expect("the rank is the keeper's");
        let history_bytes = keeper.keeping.history_bytes() / keeper.keeping.ranks.len();
        self.exchange.is_keeping.store(true, SeqCst);
        self.kept = Some(Kept {
            keeper,
            seat,
            unsettled: VecDeque::new(),
            transcript: Transcript::within(history_bytes),
            compressor: Compressor::default(),
            next: 0,
            is_closed: false,
            stays_online: false,
            reversals: 0,
            taken: 0,
            totals: Vec::new(),
        });
    }

    /// Tells every worker which steps the others hold. All ranks call it once, after the first pass
    /// has finished or instead of it.
    pub fn compare_kept(&mut self) -> Poll<()> {
        let Some(kept) = &mut self.kept else { return Poll::Ready(()) };
        if !std::mem::replace(&mut kept.is_closed, true) {
            let rest = kept.unsettled.drain(..).map(|noted| (noted.step, noted.part()));
            kept.keeper.close(kept.seat, rest.collect());
            kept.transcript = Transcript::within(0);
        }
        let (keeper, config) = (kept.keeper.clone(), &self.exchange.config);
        let held = ready!(keeper.held(self.rank));
        let workers = config.placement.iter().max().map_or(0, |last| last.0 as usize + 1);
        let mut share = Vec::new();
        if kept.seat == 0 {
            share.resize(2 * workers, 0.0);
            let halves = [held % (1 << BLOCKS_A_TOTAL), held >> BLOCKS_A_TOTAL];
            share[2 * config.worker.0 as usize..][..2].copy_from_slice(&halves.map(|h| h as f64));
        }
        let totals = ready!(self.confer(2 * workers, &share));
        keeper.holders.get_or_init(|| {
            let whole =
                |halves: &[f64]| halves[0] as Blocks | (halves[1] as Blocks) << BLOCKS_A_TOTAL;
            let each: Vec<_> = totals.chunks(2).map(whole).collect();
            let all = each.iter().fold(Blocks::MAX, |all, blocks| all & blocks);
            (each, all)
        });
        Poll::Ready(())
    }

    /// Announces all the steps that the next reversal will repeat, so that they can be read ahead.
    pub fn foresee(&mut self, repeats: impl FnOnce() -> Repeats) {
        if let Some(kept) = &mut self.kept {
            kept.keeper.foresee(kept.reversals, repeats);
            kept.reversals += 1;
        }
    }

    /// While this is set, every step is a turn, so that snapshots soon become complete. All ranks
    /// must set it for the same steps.
    pub fn stay_online(&mut self, stays: bool) {
        self.kept.iter_mut().for_each(|kept| kept.stays_online = stays);
    }

    /// Whether the step that is under way, or else the last one, is repeated without the network.
    pub fn is_offline(&self) -> bool {
        self.shares_turn && self.is_kept_by_all(self.step.number)
    }

    pub fn keeps_payloads(&self) -> bool {
        self.kept.is_some()
    }

    /// Whether a step could be repeated offline.
    pub fn is_kept_by_all(&self, step: u64) -> bool {
        self.kept.as_ref().is_some_and(|kept| kept.is_held(step, None))
    }

    pub(super) fn can_go_offline(&self, step: Step) -> bool {
        let stays_online = self.kept.as_ref().is_some_and(|kept| kept.stays_online);
        step.pass == Pass::Repeat && !stays_online && self.is_kept_by_all(step.number)
    }

    /// Whether a rank has what the step under way would send to it.
    pub(super) fn has_kept(&self, peer: Rank) -> bool {
        let (config, Step { number, pass, .. }) = (&self.exchange.config, self.step);
        let worker = config.placement[peer.0 as usize];
        let is_held = |kept: &Kept| kept.is_held(number, Some(worker));
        pass == Pass::Repeat && worker != config.worker && self.kept.as_ref().is_some_and(is_held)
    }

    pub(super) fn note_message(&mut self, message: &mut Message) {
        let original = message.original.take().map(|original| *original);
        let (config, header) = (&self.exchange.config, &message.header);
        if let Some(kept) = &mut self.kept
            && header.kind == Kind::Ordinary(Pass::First)
            && config.placement[header.stamp.source.0 as usize] != config.worker
            && let Some(noted) = kept.unsettled.iter_mut().rfind(|n| n.step == header.stamp.step)
        {
            let run = kept.keeper.keeping.run_start(noted.step);
            let frame = kept.transcript.frame(run, self.rank, message, original);
            noted.frame_bytes += frame.len();
            noted.frames.push(frame);
            // A burst for later steps is more than the plan has room to keep.
            if noted.frame_bytes > self.reserve.in_flight {
                kept.keeper.lose(noted.step);
                kept.unsettled.retain(|noted| kept.keeper.wants(noted.step));
            }
        }
    }

    /// Takes in what was kept of a step that is about to be repeated, if this worker holds it.
    pub(super) fn recall(&mut self, step: u64) -> Poll<()> {
        let here = Some(self.exchange.config.worker);
        let Some(kept) = self.kept.as_mut().filter(|kept| kept.is_held(step, here)) else {
            return Poll::Ready(());
        };
        let messages = loop {
            let next = kept.keeper.keeping.lead_in(kept.next, step);
            let part = ready!(kept.keeper.take(kept.seat, kept.taken, next));
            (kept.taken, kept.next) = (kept.taken + 1, next + 1);
            let messages = kept.unpack(next, &part);
            if next == step {
                break messages;
            }
        };
        for mut message in messages {
            message.header.kind = Kind::Ordinary(Pass::Repeat);
            self.repeated.push(message);
        }
        self.measure();
        Poll::Ready(())
    }
}
