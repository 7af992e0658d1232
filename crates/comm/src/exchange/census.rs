//! The running count, over a tree of workers, that settles turns and closes rounds.
//!
//! Each worker reports how many turns its subtree has ended, and each turn's balance of frames.
//! Once its ranks can do no more in the next turn, and someone has demanded to know, it reports a
//! standstill too. Reports are taken at different moments, yet one wave is enough. A worker that
//! moved after reporting was woken by a frame; the first such frame was counted by its sender
//! and not by its receiver, so that link's counts differ and the balance is not zero.

use super::inquiry::{Findings, Inquiry};
use super::tally::{DEMANDING, ENDED};
use super::{Choice, Exchange, Tree, Trigger, Worker};
use crate::frame::Frame;
use crate::{Error, Halt, Place, lock};
use ebbtide_ir::{Array, Rank, Site};
use serde::{Deserialize, Serialize};
use std::sync::MutexGuard;
use std::sync::atomic::Ordering::SeqCst;

/// What travels along the tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Signal {
    /// Upwards, whenever it changes.
    Report(Report),
    /// In every direction: all news of the turns before this one is wanted at once.
    Demand(u64),
    /// Downwards: the turns before this one are over.
    Settle(u64),
    /// Downwards: the current round of the first unsettled turn is closed.
    Close { refuses: bool },
    /// Downwards: the first unsettled turn cannot end. Say why, and look up these lines.
    Inquire(Vec<(Rank, Site)>),
    /// Upwards, in answer.
    Findings(Findings),
    /// Downwards.
    Halt(Halt),
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    /// The turn of `ended[0]`.
    first: u64,
    /// The turns that all the subtree's ranks have ended.
    ended: Vec<Ending>,
    /// The turn after those, if each rank has ended it or is blocked in it.
    standstill: Option<Standstill>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Ending {
    balance: u64,
    has_open_sums: bool,
    goes_on: Option<Rank>,
    stops: Option<Place>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Standstill {
    round: u32,
    balance: u64,
    ready: bool,
    polling: bool,
    failure: Option<(Rank, Halt)>,
}

pub(super) struct Census {
    /// The latest report of each child.
    reports: Vec<Report>,
    reported: Report,
    /// All news of the turns before this one is reported at once, standstills included.
    demanded: u64,
    settled_when_nudged: Option<u64>,
    /// Counted frames that have overtaken the news of a closure.
    pub early: Vec<(Worker, Frame, Array)>,
    pub inquiry: Option<Inquiry>,
}

impl Census {
    pub fn new(tree: &Tree) -> Self {
        let is_alone = tree.parent.is_none() && tree.children.is_empty();
        Self {
            reports: vec![Report::default(); tree.children.len()],
            reported: Report::default(),
            demanded: if is_alone { u64::MAX } else { 0 },
            settled_when_nudged: None,
            early: Vec::new(),
            inquiry: None,
        }
    }
}

impl Report {
    fn position(&self) -> u64 {
        self.first.saturating_add(self.ended.len() as u64)
    }

    fn ending(&self, turn: u64) -> Option<&Ending> {
        self.ended.get(usize::try_from(turn.checked_sub(self.first)?).ok()?)
    }

    /// Adds a child's report, which starts no later than this one. `round` gives the current
    /// round of a turn: a standstill in an earlier one is out of date.
    fn merge(&mut self, child: &Self, round: impl Fn(u64) -> u32) {
        let position = self.position().min(child.position()).max(self.first);
        let share = |report: &Self| match report.ending(position) {
            Some(&Ending { balance, .. }) => {
                Some(Standstill { round: round(position), balance, ..Standstill::default() })
            }
            None => (report.standstill.clone())
                .filter(|still| report.position() == position && still.round == round(position)),
        };
        self.standstill = share(self).zip(share(child)).map(|(ours, theirs)| Standstill {
            round: ours.round,
            balance: ours.balance.wrapping_add(theirs.balance),
            ready: ours.ready || theirs.ready,
            polling: ours.polling || theirs.polling,
            failure: ours.failure.into_iter().chain(theirs.failure).min_by_key(|(rank, _)| *rank),
        });
        self.ended.truncate((position - self.first) as usize);
        for (turn, ours) in (self.first..).zip(&mut self.ended) {
            let theirs = child.ending(turn).expect("the child has ended this turn");
            ours.balance = ours.balance.wrapping_add(theirs.balance);
            ours.has_open_sums |= theirs.has_open_sums;
            ours.goes_on = ours.goes_on.into_iter().chain(theirs.goes_on).min();
            let stops = ours.stops.take().into_iter().chain(theirs.stops.clone());
            ours.stops = stops.min_by_key(|place| place.rank);
        }
    }

    /// Whether a parent that has `old` learns anything from this report.
    fn adds_to(&self, old: &Self) -> bool {
        self.position() != old.position()
            || self.standstill != old.standstill
            || (self.first..).zip(&self.ended).any(|(turn, new)| old.ending(turn) != Some(new))
    }
}

impl Exchange {
    /// To be called now and then where there are several workers. If nothing has been settled since
    /// the last call, this worker reports its standstill unasked, which is how a deadlock is found.
    /// Calling it too often costs a few frames, and can raise no false alarm.
    pub fn nudge(&self) {
        let (mut census, settled) = (lock(&self.census), self.settled());
        if census.settled_when_nudged.replace(settled) == Some(settled) {
            self.demand(&mut census, settled + 1, None);
            self.review(census);
        }
    }

    /// Has the turns before this one settled as soon as they can be.
    pub(crate) fn hasten(&self, before: u64) {
        let mut census = lock(&self.census);
        if before > census.demanded {
            self.demand(&mut census, before, None);
            self.review(census);
        }
    }

    /// Passes on, or at the root acts on, whatever has changed.
    pub(super) fn review(&self, mut census: MutexGuard<Census>) {
        while census.inquiry.is_none() {
            let mut report = self.own_report(&mut census);
            for child in &census.reports {
                report.merge(child, |turn| self.closure(turn).round);
            }
            if let Some(parent) = self.tree.parent {
                if report.adds_to(&census.reported) {
                    self.signal(parent, Signal::Report(report.clone()));
                    census.reported = report;
                }
                break;
            }
            if !self.decide(&mut census, report) {
                break;
            }
        }
        drop(census);
        self.flush();
    }

    /// Unless they are demanded, turns are reported a few at a time, which spares most frames.
    fn own_report(&self, census: &mut Census) -> Report {
        let mut report = self.observe(census);
        self.release_due(census.demanded);
        let due = census.demanded.max(self.batches.start(report.position()));
        report.ended.truncate(due.saturating_sub(report.first) as usize);
        report
    }

    fn observe(&self, census: &mut Census) -> Report {
        let mut report = Report { first: self.settled(), ..Report::default() };
        loop {
            let (turn, ranks) = (report.position(), self.local.len());
            let tally = self.tally(turn);
            let counts = tally.counts();
            if counts.still() < ranks {
                return report;
            }
            if counts.of(ENDED) < ranks {
                if counts.of(DEMANDING) > 0 {
                    self.demand(census, turn + 1, None);
                }
                report.standstill = (turn < census.demanded).then(|| self.standstill(turn));
                return report;
            }
            // An open sum nearly always completes soon, and then one report does for both.
            let has_open_sums = tally.open_sums.load(SeqCst) > 0;
            if has_open_sums && turn >= census.demanded {
                return report;
            }
            let (goes_on, stops) = (tally.goes_on(), tally.stops());
            report.ended.push(Ending { balance: tally.balance(), has_open_sums, goes_on, stops });
        }
    }

    fn standstill(&self, turn: u64) -> Standstill {
        let tally = self.tally(turn);
        let (round, balance) = (tally.closure().round, tally.balance());
        let mut standstill = Standstill { round, balance, ..Standstill::default() };
        if tally.counts().of(DEMANDING) == 0 {
            return standstill;
        }
        for &rank in self.local.iter().rev() {
            let inbox = lock(&self.mailbox(rank).inbox);
            match inbox.waiting.as_ref().filter(|w| w.turn == turn).map(|w| &w.choice) {
                Some(Choice::Ready) => standstill.ready = true,
                Some(Choice::Polling) => standstill.polling = true,
                Some(Choice::Failed(halt)) => standstill.failure = Some((rank, *halt.clone())),
                Some(Choice::None) | None => {}
            }
        }
        standstill
    }

    /// The root's verdict on the first unsettled turn. Returns whether anything came of it.
    fn decide(&self, census: &mut Census, report: Report) -> bool {
        let is_sound = |ending: &&Ending| {
            ending.balance == 0
                && !ending.has_open_sums
                && (ending.stops.is_none() || ending.goes_on.is_none())
        };
        let sound = report.ended.iter().take_while(is_sound).count() as u64;
        if sound > 0 {
            self.settle(report.first + sound);
            return true;
        }
        match (report.ended.into_iter().next(), report.standstill) {
            (Some(Ending { balance: 0, stops, goes_on, .. }), _) => {
                let disagreement = stops.zip(goes_on);
                let error =
                    disagreement.map(|(stops, goes_on)| Error::Disagreement { stops, goes_on });
                self.open_inquiry(census, error.map(Halt::from));
            }
            (None, Some(Standstill { balance: 0, ready, polling, failure, .. })) => {
                if failure.is_none() && (ready || polling) {
                    self.close(census, !ready).expect("the root holds no frame back");
                } else {
                    self.open_inquiry(census, failure.map(|(_, halt)| halt));
                }
            }
            _ => return false,
        }
        true
    }

    pub(super) fn hear(
        &self,
        census: &mut Census,
        from: Worker,
        signal: Signal,
    ) -> Result<(), String> {
        let child = self.tree.children.iter().position(|child| *child == from);
        let from_parent = self.tree.parent == Some(from);
        match (signal, child) {
            (Signal::Report(report), Some(child)) if report.first <= self.settled() => {
                census.reports[child] = report;
            }
            (Signal::Findings(findings), Some(_)) if census.inquiry.is_some() => {
                self.add_findings(census, findings);
            }
            (Signal::Demand(before), _) => self.demand(census, before, Some(from)),
            (Signal::Settle(before), _) if from_parent => {
                self.checked_tally(before)?;
                self.settle(before);
            }
            (Signal::Close { refuses }, _) if from_parent => self.close(census, refuses)?,
            (Signal::Inquire(sites), _) if from_parent => self.inquire(census, sites, None),
            (Signal::Halt(halt), _) if from_parent => self.announce(halt),
            _ => return Err("a signal is out of place".into()),
        }
        Ok(())
    }

    fn demand(&self, census: &mut Census, before: u64, from: Option<Worker>) {
        if before > census.demanded {
            census.demanded = before;
            let neighbours = self.tree.parent.iter().chain(&self.tree.children);
            for &neighbour in neighbours.filter(|neighbour| Some(**neighbour) != from) {
                self.signal(neighbour, Signal::Demand(before));
            }
        }
    }

    fn settle(&self, before: u64) {
        self.tell_children(&Signal::Settle(before));
        (self.settled()..before).for_each(|turn| self.tally(turn).clear());
        self.settled.store(before, SeqCst);
        let held_back = std::mem::take(&mut *lock(&self.held_back));
        for rank in held_back {
            self.wake_if(rank, None, |waiting| waiting.trigger == Trigger::Settlement);
        }
    }

    fn close(&self, census: &mut Census, refuses: bool) -> Result<(), String> {
        self.tell_children(&Signal::Close { refuses });
        let turn = self.settled();
        let has_choices = self.tally(turn).counts().of(DEMANDING) > 0;
        self.tally(turn).close_round(refuses);
        if has_choices {
            let served = if refuses { Choice::Polling } else { Choice::Ready };
            for &rank in &self.local {
                self.wake_if(rank, None, |waiting| {
                    waiting.turn == turn && waiting.choice == served
                });
            }
        }
        let mut early = std::mem::take(&mut census.early).into_iter();
        early.try_for_each(|(from, frame, payload)| self.accept(census, from, frame, payload, None))
    }

    pub(super) fn announce(&self, halt: Halt) {
        self.tell_children(&Signal::Halt(halt.clone()));
        self.halt(halt);
    }

    pub(super) fn tell_children(&self, signal: &Signal) {
        self.tree.children.iter().for_each(|&child| self.signal(child, signal.clone()));
    }

    pub(super) fn signal(&self, to: Worker, signal: Signal) {
        self.queue(to, &Frame::Signal(signal), &Array::default());
    }
}
