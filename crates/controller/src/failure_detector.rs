//! When the leader gives up on a node.

use super::ledger::{Boot, Cause, Command, Epoch, Ledger, Member, NodeId};
use super::raft::{Raft, pause_as_leader};
use super::{Beat, Controller, Probe, Request};
use ebbtide_protocol::scaling;
use ebbtide_protocol::timeouts::{
    BLAME_DOUBTED, DOUBTFUL, DOWN, ELECTION_MIN, LATE, LOSSES_GATHERED, MISSED, PROBE_PATIENCE,
    REGROWTH, REPLACED, TICK, Ticks, UNANSWERED, WARY,
};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// When many are late it is the leader that is slow, and calling them all would make it slower.
const PROBES_AT_ONCE: usize = 16;

/// When the leader last heard from each node in its term.
#[derive(Default)]
pub struct FailureDetector {
    pub now: Ticks,
    /// When the first tick of the term came.
    pub began: Option<Instant>,
    /// The leader before, which had been silent for a whole election when this term began.
    pub predecessor: Option<NodeId>,
    /// For how long that one had answered no call by then.
    predecessors_silence: Option<(NodeId, Ticks)>,
    /// Whether there are other controllers, who must have called a node before it is given up on.
    pub needs_opinions: bool,
    opinions: BTreeMap<Boot, Opinion>,
    /// How many members are up.
    up: usize,
    heard: BTreeMap<Boot, Heard>,
    /// When the leader was first told that each does not answer another node, and until when that
    /// holds. A busy leader may be slow to hear a node, so one late answer must not condemn it.
    missed: BTreeMap<Boot, Range<Ticks>>,
    /// When a large cluster gave up on a node, if that may yet prove to be the first of several.
    first_loss: Option<Ticks>,
    /// Their machines answer that nothing listens, which no load can cause.
    closed: BTreeSet<Boot>,
    /// When each late node last answered a call.
    answered: BTreeMap<Boot, Ticks>,
    /// Those that were given up on early.
    replaced: BTreeSet<Boot>,
    wary_until: Ticks,
}

/// What the controllers make of a node that the leader does not hear.
#[derive(Clone, Copy, PartialEq)]
enum Opinion {
    /// The others reach it no better.
    Silent,
    /// Another reaches it, so the fault may be the leader's.
    CutOff,
    /// That is so, but no other would make a better leader.
    Overruled,
}

struct Heard {
    at: Ticks,
    instant: Instant,
    next_by: Ticks,
    /// The cluster's at that time, which the node keeps until it is answered.
    slack: u32,
}

impl FailureDetector {
    pub fn hear(&mut self, beat: &Beat) {
        if self.replaced.remove(&beat.member.boot) && self.of(beat.member.boot) <= DOWN {
            self.wary_until = self.now + WARY;
        }
        self.answered.remove(&beat.member.boot);
        let next_by = self.now + beat.hold.div_duration_f32(TICK) as Ticks + LATE;
        let heard = Heard { at: self.now, instant: Instant::now(), next_by, slack: self.slack() };
        self.heard.insert(beat.member.boot, heard);
        self.missed.remove(&beat.member.boot);
        self.closed.remove(&beat.member.boot);
        self.opinions.remove(&beat.member.boot);
    }

    pub fn inherit(&mut self, silence: Option<(NodeId, Duration)>) {
        self.predecessors_silence =
            silence.map(|(id, it)| (id, it.div_duration_f32(TICK) as Ticks));
    }

    /// What a deposed leader has had of its time before this term.
    fn earlier_silence(&self, member: &Member) -> Ticks {
        let its = self.predecessors_silence.filter(|it| it.0 == member.id);
        its.filter(|_| self.is_deposed(member)).map_or(0, |it| it.1)
    }

    fn slack(&self) -> u32 {
        scaling::slack(self.up)
    }

    /// Tells whether that is news. The node's heartbeat is then due at once.
    fn miss(&mut self, boot: Boot, kept: Ticks) -> bool {
        if let Some(heard) = self.heard.get_mut(&boot) {
            heard.next_by = heard.next_by.min(self.now + LATE);
        }
        let is_news = !self.is_missed(boot);
        let span = self.missed.entry(boot).or_insert(self.now..self.now);
        span.end = span.end.max(self.now.saturating_add(kept));
        is_news
    }

    /// A node that has yet to find this leader cannot be asked for a heartbeat. So the leader calls
    /// it, and an answer clears it as a heartbeat would.
    pub fn reach(&mut self, boot: Boot) {
        if !self.has_heard(boot) {
            self.missed.remove(&boot);
        }
    }

    pub fn is_missed(&self, boot: Boot) -> bool {
        self.missed.contains_key(&boot)
    }

    /// Whether it may have gone with a node that was just lost. News of that loss brings a heartbeat
    /// from every sound node, and the others are soon missed.
    pub fn is_unaccounted_for(&self, boot: Boot) -> bool {
        let is_unheard = |since| self.heard.get(&boot).is_some_and(|heard| heard.at < since);
        self.first_loss.is_some_and(is_unheard) && !self.is_missed(boot)
    }

    /// The nodes to ask the other controllers about, first those that they have not been.
    pub fn suspects<'a>(&self, ledger: &'a Ledger) -> Vec<&'a Member> {
        let is_suspect =
            |member: &&Member| self.is_late(member) || self.of(member.boot) >= DOUBTFUL;
        let opinion = |member: &Member| self.opinions.get(&member.boot).copied();
        let mut suspects = Vec::from_iter(ledger.up().filter(is_suspect));
        suspects.retain(|member| opinion(member) != Some(Opinion::Overruled));
        suspects.sort_by_key(|member| (opinion(member).is_some(), Reverse(self.of(member.boot))));
        suspects
    }

    pub fn note_opinion(&mut self, boot: Boot, is_cut_off: bool) {
        if self.is_overdue(boot) {
            self.opinions.insert(boot, if is_cut_off { Opinion::CutOff } else { Opinion::Silent });
        }
    }

    pub fn overrule(&mut self, boot: Boot) {
        self.opinions.entry(boot).and_modify(|opinion| *opinion = Opinion::Overruled);
    }

    /// It may have been heard while the others were asked.
    fn is_overdue(&self, boot: Boot) -> bool {
        self.heard.get(&boot).is_none_or(|heard| self.now > heard.next_by)
    }

    fn may_give_up_on(&self, member: &Member) -> bool {
        !self.needs_opinions
            || self.opinions.get(&member.boot).is_some_and(|&is| is != Opinion::CutOff)
    }

    pub fn has_heard(&self, boot: Boot) -> bool {
        self.heard.contains_key(&boot)
    }

    /// Whether a new leader has yet to hear from the node, and still expects to.
    pub fn is_awaited(&self, boot: Boot) -> bool {
        !self.has_heard(boot) && self.of(boot) < DOUBTFUL
    }

    /// Whether a controller is to lose its vote. Ticks stretch on a busy leader, so once they show
    /// that it is down, the clock counts too.
    pub fn is_gone_for_good(&self, member: &Member) -> bool {
        let since = self.heard.get(&member.boot).map(|heard| heard.instant).or(self.began);
        let before = if self.is_deposed(member) { ELECTION_MIN } else { Duration::ZERO };
        let is_long = since.is_some_and(|since| since.elapsed() + before > TICK * REPLACED as u32);
        self.of(member.boot) > if is_long { DOWN } else { REPLACED }
    }

    /// How long a node has been silent. A large cluster's heartbeats are further apart, so there it
    /// is mostly the node's neighbours who tell.
    pub fn of(&self, boot: Boot) -> Ticks {
        let (at, slack) = self.heard.get(&boot).map_or((0, 1), |heard| (heard.at, heard.slack));
        let missed = self.missed.get(&boot).map_or(0, |told| self.now - told.start + MISSED);
        ((self.now - at) / Ticks::from(slack.max(self.slack()))).max(missed)
    }

    /// A node that others have found silent, and for longer, is not given the full time again.
    pub fn take_down(&mut self, ledger: &Ledger, leaving: &BTreeSet<Boot>) -> Vec<Command> {
        self.up = ledger.up().count();
        self.missed.retain(|_, span| span.contains(&self.now));
        let is_accused = |boot| {
            let mut latest = ledger.jobs.values().filter_map(|job| job.setbacks.last());
            latest.any(|s| matches!(s.cause, Cause::Blame { by, on } if on == boot && by != on))
        };
        let lost = ledger.up().filter(|member| match self.of(member.boot) {
            _ if !self.may_give_up_on(member) => false,
            _ if self.closed.contains(&member.boot) => true,
            ..DOUBTFUL => false,
            DOUBTFUL..=DOWN => self.is_deposed(member) || is_accused(member.boot),
            _ => true,
        });
        let mut lost = Vec::from_iter(lost.map(|member| member.boot));
        self.first_loss.take_if(|at| self.now > *at + LOSSES_GATHERED);
        if lost.is_empty() {
            lost.extend(self.replace(ledger, leaving));
        } else if self.slack() > 1 {
            self.first_loss.get_or_insert(self.now);
        }
        lost.into_iter().map(Command::Down).collect()
    }

    /// The working nodes that seem gone, once the wait has cost as much as a false alarm would. Those
    /// that are lost together fall silent in turn, so none goes while another is in doubt. In a large
    /// cluster some are always late.
    fn replace(&mut self, ledger: &Ledger, leaving: &BTreeSet<Boot>) -> Vec<Boot> {
        let staying = || ledger.up().filter(|member| !leaving.contains(&member.boot));
        let late = Vec::from_iter(staying().filter(|member| self.is_late(member)));
        if late.is_empty() || self.slack() > 1 || self.now < self.wary_until {
            return Vec::new();
        }
        let seated = BTreeSet::from_iter(ledger.epochs().flat_map(|e| &e.seats).map(|s| s.boot));
        let late = Vec::from_iter(late.into_iter().filter(|m| seated.contains(&m.boot)));
        let cores = late.iter().map(|member| member.capacity.cores).max().unwrap_or(0);
        let is_spare = |member: &&Member| {
            let is_prompt = self.has_heard(member.boot) && !self.is_late(member);
            let is_free = !seated.contains(&member.boot) && !ledger.is_drained(member);
            is_prompt && is_free && member.capacity.cores >= cores
        };
        let gone = Vec::from_iter(late.iter().map(|member| member.boot));
        let part = |epoch: &Epoch| {
            let lost = epoch.seats.iter().filter(|seat| gone.contains(&seat.boot));
            lost.count() as f64 / epoch.seats.len() as f64
        };
        let missing = match staying().filter(is_spare).count() < late.len() {
            true => ledger.epochs().map(part).fold(0.0, f64::max),
            false => 0.0,
        };
        let patience = UNANSWERED + (missing * REGROWTH as f64) as Ticks;
        // An election has shown that most controllers do not hear that leader.
        let is_agreed = |it: &Member| self.may_give_up_on(it) || self.earlier_silence(it) > 0;
        if !late.iter().all(|it| self.is_unanswering(it, patience) && is_agreed(it)) {
            return Vec::new();
        }
        self.replaced.extend(&gone);
        gone
    }

    fn is_unanswering(&self, member: &Member, patience: Ticks) -> bool {
        let due = self.heard.get(&member.boot).map(|heard| heard.next_by);
        let since = due.max(self.answered.get(&member.boot).copied()).unwrap_or(0);
        self.is_late(member) && self.now + self.earlier_silence(member) > since + patience
    }

    /// One that answers has only stepped aside.
    fn is_deposed(&self, member: &Member) -> bool {
        self.predecessor == Some(member.id)
            && !self.has_heard(member.boot)
            && !self.answered.contains_key(&member.boot)
    }

    /// Others that a new leader has not heard from may be about to start, as after a power cut.
    fn is_late(&self, member: &Member) -> bool {
        let heard = self.heard.get(&member.boot);
        self.is_deposed(member)
            || heard.map_or(self.is_missed(member.boot), |heard| self.now > heard.next_by)
    }
}

impl Controller {
    pub(super) fn miss(&self, boots: &[Boot], kept: Ticks) {
        let detector = &mut self.soft_state.lock().unwrap().detector;
        if boots.iter().filter(|&&boot| detector.miss(boot, kept)).count() > 0 {
            self.misses.notify_waiters();
        }
    }

    /// Returns once the node has shown that it is sound, or is down. Then its epochs are over, and
    /// so no link to it is blamed.
    pub(super) async fn check_on(&self, boot: Boot) {
        self.miss(&[boot], Ticks::MAX);
        let start = Instant::now();
        let is_in_doubt = || {
            let is_up = self.ledger.borrow().up().any(|member| member.boot == boot);
            is_up && self.soft_state.lock().unwrap().detector.is_missed(boot)
        };
        while is_in_doubt() && start.elapsed() < BLAME_DOUBTED {
            sleep(TICK).await;
        }
    }

    /// A node that is sound answers this with its next heartbeat.
    pub(super) async fn until_missed(&self, boot: Boot) {
        loop {
            let news = self.misses.notified();
            if self.soft_state.lock().unwrap().detector.is_missed(boot) {
                return;
            }
            news.await;
        }
    }

    /// Tells a node that has died from one that is only silent, and that from one that is late.
    pub(super) async fn probe(&self, raft: &Raft) -> Infallible {
        loop {
            pause_as_leader(raft, TICK).await;
            if !raft.is_leader() {
                continue;
            }
            let late: Vec<_> = {
                let (ledger, soft_state) = (self.ledger.borrow(), self.soft_state.lock().unwrap());
                // Nodes that leave together stay listed, so that the next allocation's controller
                // does not begin with its first node alone.
                let staying = ledger.up().filter(|member| !soft_state.is_leaving(member.boot));
                let mut late: Vec<_> = staying.filter(|m| soft_state.detector.is_late(m)).collect();
                late.sort_by_key(|member| Reverse(soft_state.detector.of(member.boot)));
                late.into_iter().take(PROBES_AT_ONCE).cloned().collect()
            };
            let probes = late.iter().map(|Member { address, boot, .. }| async move {
                let probe = self.node.probe(address, Request::Ping, PROBE_PATIENCE).await;
                let detector = &mut self.soft_state.lock().unwrap().detector;
                match probe {
                    Probe::Answered => {
                        detector.answered.insert(*boot, detector.now);
                        detector.reach(*boot);
                    }
                    Probe::Refused => {
                        detector.closed.insert(*boot);
                        self.news.notify_one();
                    }
                    Probe::Unanswered => {}
                }
            });
            futures::future::join_all(probes).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ebbtide_protocol::timeouts::HINT_KEPT;

    fn large_cluster() -> Ledger {
        let mut ledger = Ledger::default();
        for id in 1..=1000 {
            let member = Member { address: format!("{id}:1"), ..crate::tests::member(id, 1, 1) };
            ledger.apply(id, Command::Join(member)).unwrap();
        }
        ledger
    }

    #[test]
    fn a_node_is_given_up_only_if_its_neighbours_go_on_missing_it() {
        let (ledger, mut detector) = (large_cluster(), FailureDetector::default());
        let (late, lost) = (7, 8);
        detector.miss(late, HINT_KEPT);
        let verdict = loop {
            detector.miss(lost, HINT_KEPT);
            detector.now += MISSED / 2;
            match detector.take_down(&ledger, &BTreeSet::new()) {
                none if none.is_empty() => assert!(detector.now < DOWN),
                verdict => break verdict,
            }
        };
        assert!(matches!(verdict[..], [Command::Down(boot)] if boot == lost), "{verdict:?}");
    }

    #[test]
    fn a_new_leader_calls_a_node_that_is_missed_and_keeps_it_if_it_answers() {
        let (ledger, mut detector) = (large_cluster(), FailureDetector::default());
        let (sound, lost) = (7, 8);
        assert!(detector.miss(sound, Ticks::MAX) && detector.miss(lost, Ticks::MAX));
        let called = ledger.up().filter(|member| detector.is_late(member));
        assert_eq!(Vec::from_iter(called.map(|member| member.boot)), [sound, lost]);
        detector.reach(sound);
        detector.now = DOWN;
        let verdict = detector.take_down(&ledger, &BTreeSet::new());
        assert!(matches!(verdict[..], [Command::Down(boot)] if boot == lost), "{verdict:?}");
    }
}
