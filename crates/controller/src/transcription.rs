//! The leader's writing of its own transcript, and its taking in of those that it does not know.

use super::ledger::{
    Claim, Command, DURABLE_COPIES, Era, Ledger, Merger, Moment, Page, Shelved, Stamp,
};
use super::raft::Proposal;
use super::transcript::{Piece, newest_first, replay};
use super::{Controller, LogId, Raft};
use bytes::Bytes;
use ebbtide_protocol::timeouts::{
    ARCHIVE_INTERVAL, QUORUM_PATIENCE, REJOIN_GRACE, RESULT_AWAITED, SEARCH_INTERVAL,
    SEARCH_PATIENCE, SURVEY_INTERVAL, SURVEY_PATIENCE,
};
use ebbtide_protocol::{Error, JobId, Result, stored};
use ebbtide_store::{Blob, Copies, Fate, Group, Logs, blocking};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// After so many, a new transcript is begun.
const ENTRIES_OF_A_TRANSCRIPT: u64 = 200;

const ON_ONE_DISK: &str = "the change has been made, but would not outlive the controller's disk";
pub const LONE_RECEIPT: &str = "waiting for a second disk to take the record of the result";

fn untaken() -> Error {
    let why =
        "since no other node has taken it yet: start the machines that are down, or drain them";
    Error::deferred(format_args!("{ON_ONE_DISK}, {why}"))
}

/// Lasts for one term.
#[derive(Default)]
pub struct Transcription {
    pub era: Era,
    /// The first stamp of the term, or that at which the ledger last took in another.
    began: Stamp,
    /// Whether users must wait, because the ledger may be about to learn what it has lost.
    is_closed: bool,
    /// The transcript that has been written in this term.
    current: Option<Group>,
    /// Those that nodes have told of until then. If they are several, it is written so that they go.
    earlier: BTreeSet<Group>,
    /// The store has all that was noted up to this.
    written: Moment,
    /// Why the last attempt to write failed, if it did.
    failure: Option<Error>,
    /// The nodes that have told of transcripts which the ledger does not know, and those.
    strays: BTreeSet<(String, Group, Stamp)>,
    /// How many there were when all had last been taken in, or found useless.
    tried: usize,
    /// The terms of entries that nodes have heard to be committed, and that the log lacks.
    forgotten: BTreeSet<u64>,
}

impl Transcription {
    /// No other log vouches for a lone controller's, so it first looks at what the store has.
    pub fn new(era: Era, began: Stamp, is_lone: bool) -> Self {
        Self { era, began, is_closed: is_lone, ..Self::default() }
    }
}

/// A piece that is to be written, and the index of the entry that it ends with.
struct Draft {
    group: Group,
    stamp: Stamp,
    bytes: Bytes,
    first: u64,
    last: u64,
}

impl Controller {
    pub(super) async fn keep_transcripts(&self, raft: &Raft) -> Infallible {
        let (mut state, mut era) = (self.transcription.subscribe(), 0);
        // Until then the nodes with its transcripts may be of another life, and refuse it.
        _ = self.life.clone().wait_for(|life| !life.is_pending()).await;
        _ = state.wait_for(|state| state.era != era).await;
        loop {
            era = self.transcription.borrow().era;
            let term = async {
                if self.voters == 1 {
                    self.consult_the_store(raft).await;
                }
                futures::join!(self.transcribe(raft, era), self.take_in_strays(raft))
            };
            tokio::select! {
                biased;
                _ = async { state.wait_for(|state| state.era != era).await.map(drop) } => {}
                (never, _) = term => match never {},
            }
        }
    }

    /// How many nodes its ledger lists, up or down.
    pub fn member_count(&self) -> usize {
        self.ledger.borrow().members.len()
    }

    /// A leader that lacks a committed entry keeps users waiting until it has looked for what it
    /// has forgotten.
    pub async fn check_memory(&self, committed: LogId) {
        let lacks = || self.log.lacks(committed);
        if lacks() && self.confirm_lead().await.is_ok() && lacks() {
            self.transcription.send_if_modified(|state| {
                let is_news = state.forgotten.insert(committed.leader_id.term);
                state.is_closed |= is_news;
                is_news
            });
        }
    }

    /// Returns once users may be answered.
    pub(super) async fn until_open(&self) -> Result<()> {
        let mut state = self.transcription.subscribe();
        let open = timeout(QUORUM_PATIENCE, state.wait_for(|state| !state.is_closed)).await;
        open.map(drop)
            .map_err(|_| Error::unavailable("the controllers are recovering their ledger"))
    }

    /// Returns once the store has the ledger as of a stamp, so that what is then told outlives the
    /// log. Neither full disks nor machines that stay away may keep users from their results.
    async fn transcribed(&self, stamp: Stamp) -> Result<()> {
        let age = self.time(&self.ledger.borrow()).stamp.saturating_sub(stamp);
        if u128::from(age) > RESULT_AWAITED.as_micros() {
            return Ok(());
        }
        let mut state = self.transcription.subscribe();
        let settled =
            state.wait_for(|state| state.written.stamp >= stamp || state.failure.is_some());
        _ = timeout(SEARCH_PATIENCE, settled).await;
        match &*self.transcription.borrow() {
            state if state.written.stamp >= stamp => Ok(()),
            Transcription { failure: Some(Error::Full(_)), .. } => Ok(()),
            Transcription { failure, .. } => Err(Error::Unavailable(format!(
                "the ledger is yet to be copied to the store{}",
                failure.as_ref().map_or(String::new(), |why| format!(": {why}"))
            ))),
        }
    }

    /// The same, of all that has been noted.
    pub(super) async fn all_transcribed(&self) -> Result<()> {
        let noted = self.ledger.borrow().history.noted.0;
        self.transcribed(noted.stamp).await
    }

    /// Whether only this node's log has what is committed, though the cluster has other disks.
    fn needs_a_second_disk(&self, ledger: &Ledger) -> bool {
        let mut others = ledger.members.values().filter(|it| it.id != self.log.id());
        self.raft().is_ok_and(|raft| raft.voter_ids().count() == 1)
            && !self.node.has_shared_disk()
            && others.any(|member| !ledger.is_drained(member))
    }

    /// Fails unless all that has been noted has as many copies as an input needs.
    pub(super) async fn as_safe_as_inputs(&self) -> Result<()> {
        let noted = self.ledger.borrow().history.noted.0;
        _ = self.transcribed(noted.stamp).await;
        let is_lone = self.needs_a_second_disk(&self.ledger.borrow());
        match &*self.transcription.borrow() {
            state if state.written.stamp >= noted.stamp || !is_lone => Ok(()),
            Transcription { failure: Some(Error::Full(why)), .. } => {
                Err(Error::Full(format!("{ON_ONE_DISK}: {why}")))
            }
            _ => Err(untaken()),
        }
    }

    /// The same, but in a cluster of two as well. There jobs go on with one copy while the other node
    /// is down, but that node's old transcript would undo a removal or a revocation.
    pub(super) async fn on_two_disks(&self) -> Result<()> {
        let noted = self.ledger.borrow().history.noted.0;
        self.as_safe_as_inputs().await?;
        let up = {
            let ledger = self.ledger.borrow();
            if ledger.members.len() > 2 || !self.needs_a_second_disk(&ledger) {
                return Ok(());
            }
            Vec::from_iter(ledger.up().map(|member| member.address.clone()))
        };
        let logs = self.node.store().find_logs(up, SEARCH_PATIENCE).await;
        let is_safe = |(group, end): (Group, Stamp)| {
            group.lease == noted.era
                && end >= noted.stamp
                && logs.outlives(group, self.node.address())
        };
        logs.ends().any(is_safe).then_some(()).ok_or_else(untaken)
    }

    /// Whether the nodes that are up have a transcript of all that has been noted, and would after the
    /// loss of any one of them.
    pub(super) async fn is_transcript_safe(&self) -> bool {
        let noted = self.ledger.borrow().history.noted.0;
        _ = self.transcribed(noted.stamp).await;
        let up = Vec::from_iter(self.ledger.borrow().up().map(|member| member.address.clone()));
        let logs = self.node.store().find_logs(up, SEARCH_PATIENCE).await;
        logs.ends().any(|(group, end)| {
            group.lease == noted.era && end >= noted.stamp && logs.has_two_of_each(group)
        })
    }

    /// In this term. After an earlier removal, the job may have been saved again, and that forgotten.
    pub(super) fn has_just_removed(&self, job: JobId) -> bool {
        let began = self.transcription.borrow().began;
        self.ledger.borrow().removed_at(job) >= Some(began)
    }

    /// Whether the job has been saved, and only a lone controller's disk says so.
    pub(super) fn has_lone_receipt(&self, ledger: &Ledger, job: JobId) -> bool {
        ledger.saved.get(&job).is_some_and(|receipt| self.is_lone(ledger, receipt.ended))
    }

    /// Whether the job is saved, and neither the user's share in that nor the start of its retention
    /// is on one disk alone.
    pub(super) fn is_safely_owned(&self, user: &str, job: JobId) -> bool {
        let ledger = self.ledger.borrow();
        let since = |claim: &Claim| match ledger.terms(user).keep_s {
            Some(_) => Some(claim.asked()),
            None => claim.rare.joined,
        };
        let since = ledger.saved.get(&job).map(|receipt| receipt.owners.get(user).and_then(since));
        since.is_some_and(|since| !since.is_some_and(|stamp| self.is_lone(&ledger, stamp)))
    }

    fn is_lone(&self, ledger: &Ledger, stamp: Stamp) -> bool {
        let Transcription { began, written, .. } = *self.transcription.borrow();
        let first = ledger.history.copied.map_or(began, |copied| copied.stamp + 1);
        stamp >= first.max(written.stamp + 1) && self.needs_a_second_disk(ledger)
    }

    /// How far this term has seen the store take the ledger, if nothing else outlives this disk.
    pub(super) fn copied(&self) -> Option<Moment> {
        let is_lone = self.needs_a_second_disk(&self.ledger.borrow());
        is_lone.then(|| self.transcription.borrow().written)
    }

    /// As far as it would outlive this disk.
    pub(super) async fn ledger_for_a_backup(&self) -> Ledger {
        let Some(_) = self.copied() else { return self.ledger.borrow().clone() };
        _ = self.all_transcribed().await;
        let ledger = self.ledger.borrow().clone();
        let known = self.copied().into_iter().chain(ledger.history.copied);
        match known.filter(|it| it.stamp > 0).max_by_key(|it| it.stamp) {
            Some(copied) => ledger.as_of(copied),
            None => ledger,
        }
    }

    /// Returns once the store has the job's receipt, if it has one.
    pub(super) async fn result_transcribed(&self, job: JobId) -> Result<()> {
        let saved = self.ledger.borrow().saved.get(&job).map(|receipt| receipt.ended);
        // Most controllers have what an earlier leader saved, and so most likely has its transcript.
        let is_earlier = self.voters > 1 && self.transcription.borrow().current.is_none();
        let transcribed = self.transcribed(saved.unwrap_or(0)).await;
        if self.has_lone_receipt(&self.ledger.borrow(), job) {
            return Err(Error::deferred(LONE_RECEIPT));
        }
        transcribed.or_else(|why| is_earlier.then_some(()).ok_or(why))
    }

    /// Users wait while the ledger takes in those of a node's transcripts that it does not know.
    pub(super) fn note_strays(&self, node: &str, held: &[(Group, Stamp)]) {
        for &(group, stamp) in held {
            if !self.ledger.borrow().knows(Moment { era: group.lease, stamp }) {
                self.transcription.send_if_modified(|state| {
                    let is_news = state.strays.insert((node.into(), group, stamp));
                    state.is_closed |= is_news;
                    is_news
                });
            }
        }
    }

    /// The nodes whose transcripts are yet to be taken in.
    pub(super) fn holders_of_news(&self) -> Vec<String> {
        let state = self.transcription.borrow();
        let strays = state.strays.iter().filter(|_| state.strays.len() > state.tried);
        strays.map(|(node, ..)| node.clone()).collect()
    }

    /// What is to become of a node's transcripts, each of which comes with its last stamp. One goes
    /// only when the ledger knows all of it, and the store has a later one with its last merger.
    pub(super) fn judge_transcripts(
        &self,
        node: &str,
        held: &[(Group, Stamp)],
    ) -> Vec<(Group, Fate)> {
        self.note_strays(node, held);
        for &(group, _) in held {
            self.transcription
                .send_if_modified(|it| it.current.is_none() && it.earlier.insert(group));
        }
        let Transcription { current, written, .. } = *self.transcription.borrow();
        let ledger = self.ledger.borrow();
        let current = current.filter(|_| written.stamp >= ledger.history.withdrawn.stamp);
        let judge = |&(group, stamp): &(Group, Stamp)| {
            let is_known = ledger.knows(Moment { era: group.lease, stamp });
            let is_older = |current: Group| group.lease != current.lease || group < current;
            match is_known && current.is_some_and(is_older) {
                true => (group, Fate::Dead),
                false => (group, Fate::Kept { copies: DURABLE_COPIES }),
            }
        };
        held.iter().map(judge).collect()
    }

    async fn transcribe(&self, raft: &Raft, era: Era) -> Infallible {
        let (mut ledger, mut state) = (self.ledger.subscribe(), self.transcription.subscribe());
        let mut last = None;
        loop {
            let written = self.transcription.borrow().written.stamp;
            let has_surplus = |it: &Transcription| it.current.is_none() && it.earlier.len() > 1;
            tokio::select! {
                biased;
                _ = async { ledger.wait_for(|it| it.is_noted_after(written)).await.map(drop) } => {}
                _ = async { state.wait_for(has_surplus).await.map(drop) } => {}
            }
            let draft = self.persist(raft, || self.draft(era, last.as_ref())).await;
            let Draft { group, stamp, bytes, .. } = &draft;
            self.persist(raft, || self.node.keep_log(*group, *stamp, bytes.clone())).await;
            if self.ledger.borrow().history.withdrawn.stamp > written {
                // No node serves users from a transcript that lacks it, so its last holder is awaited.
                let (store, all) = (self.node.store(), DURABLE_COPIES);
                let all = Copies { required: all, wanted: all };
                _ = timeout(SURVEY_PATIENCE, store.append(*group, *stamp, bytes.clone(), all))
                    .await;
            }
            self.transcription.send_if_modified(|state| {
                if state.era == era {
                    (state.current, state.written, state.failure) =
                        (Some(*group), Moment { era, stamp: *stamp }, None);
                }
                state.era == era
            });
            // Or a restart beside silent machines would leave it unknown whether those are saved.
            if self.ledger.borrow().has_receipts_copied_by(*stamp) {
                _ = self.commit(Command::Copied).await;
            }
            last = Some(Draft { bytes: Bytes::new(), ..draft });
        }
    }

    async fn persist<T, F>(&self, raft: &Raft, attempt: impl Fn() -> F) -> T
    where
        F: Future<Output = Result<T>>,
    {
        loop {
            if raft.is_leader() {
                match attempt().await {
                    Ok(done) => return done,
                    Err(error) => {
                        self.transcription.send_modify(|state| state.failure = Some(error))
                    }
                }
            }
            sleep(ARCHIVE_INTERVAL).await;
        }
    }

    /// The piece after `last`, or the first of a new transcript.
    async fn draft(&self, era: Era, last: Option<&Draft>) -> Result<Draft> {
        // So that each transcript is known to end later than all before it.
        if self.ledger.borrow().history.noted.0.era != era {
            self.commit(Command::Mark).await?;
        }
        let ledger = self.ledger.borrow();
        let (Moment { era: noted_in, stamp }, index) = ledger.history.noted;
        if noted_in != era {
            return Err(Error::no_leader());
        }
        let sequel = last.filter(|last| index < last.first + ENTRIES_OF_A_TRANSCRIPT);
        let sequel =
            sequel.and_then(|last| Some((last, self.log.proposals(last.last + 1..=index)?)));
        // Its start may have been written while the ledger knew of no other node.
        let is_merger = |(_, it): &(u64, Proposal)| matches!(it.command, Command::TakeIn(_));
        let sequel = sequel.filter(|(_, entries)| !entries.iter().any(is_merger));
        let (group, first, piece) = match sequel {
            Some((last, entries)) => {
                (last.group, last.first, Piece::Entries { first: last.last + 1, entries })
            }
            None => (Group::log(era, stamp), index, Piece::Ledger(ledger.clone().into())),
        };
        drop(ledger);
        Ok(Draft { group, stamp, bytes: blocking(|| stored::encode(&piece)), first, last: index })
    }

    /// A node may count as down for a moment after it has come back.
    async fn find_logs(&self, nodes: impl Fn() -> Vec<String>, patience: Duration) -> Logs {
        let (start, store) = (Instant::now(), self.node.store());
        loop {
            let is_last = start.elapsed() > REJOIN_GRACE;
            let logs = store.find_logs(nodes(), patience).await;
            if logs.is_complete() || is_last {
                return logs;
            }
            sleep(SURVEY_INTERVAL).await;
        }
    }

    async fn search_the_store(&self, raft: &Raft) -> Logs {
        let logs = self.find_logs(|| Vec::from_iter(self.everyone()), SURVEY_PATIENCE).await;
        // What fails now is tried again when a node tells of it.
        _ = self.take_in_all(raft, &logs).await;
        logs
    }

    async fn consult_the_store(&self, raft: &Raft) {
        let logs = self.search_the_store(raft).await;
        let (noted, found) = (self.ledger.borrow().history.noted.0, newest_first(&logs));
        // A write that no other disk has taken may still have left its piece on this one.
        let copied = self.ledger.borrow().history.copied.filter(|it| it.stamp < noted.stamp);
        let is_safe = |group| copied.is_none() || logs.outlives(group, self.node.address());
        let is_written = found.iter().any(|&(group, end)| end == noted && is_safe(group));
        // The others go only once this term has written one.
        if found.len() > 1 {
            _ = self.commit(Command::Mark).await;
        }
        self.transcription.send_modify(|state| {
            state.is_closed = !state.strays.is_empty();
            state.written = if is_written { noted } else { copied.unwrap_or_default() };
        });
    }

    async fn take_in_strays(&self, raft: &Raft) -> Infallible {
        let (mut state, mut sought) = (self.transcription.subscribe(), 0);
        loop {
            _ = state.wait_for(|s| s.strays.len() > s.tried || s.forgotten.len() > sought).await;
            let forgotten = self.transcription.borrow().forgotten.len();
            if std::mem::replace(&mut sought, forgotten) < forgotten {
                self.search_the_store(raft).await;
            }
            let strays = self.transcription.borrow().strays.clone();
            let is_known = |&(_, group, stamp): &(String, Group, Stamp)| {
                self.ledger.borrow().knows(Moment { era: group.lease, stamp })
            };
            let unknown = strays.iter().filter(|stray| !is_known(stray));
            let nodes = BTreeSet::from_iter(unknown.map(|(node, ..)| node.clone()));
            let logs = self.find_logs(|| Vec::from_iter(nodes.clone()), SEARCH_PATIENCE).await;
            let taken = self.take_in_all(raft, &logs).await;
            self.transcription.send_modify(|state| {
                state.is_closed =
                    state.forgotten.len() > sought || state.strays.len() > strays.len();
            });
            match strays.iter().all(is_known) || (logs.is_complete() && taken.is_ok()) {
                true => self.transcription.send_modify(|state| state.tried = strays.len()),
                false => _ = timeout(SEARCH_INTERVAL, state.wait_for(|s| s.is_closed)).await,
            }
        }
    }

    /// Fails if another attempt may do better.
    async fn take_in_all(&self, raft: &Raft, logs: &Logs) -> Result<()> {
        let mut outcome = Ok(());
        for (group, end) in newest_first(logs) {
            if !raft.is_leader() || self.ledger.borrow().knows(end) {
                continue;
            }
            let taken = async {
                let theirs = replay(&self.node.store(), logs, group).await?;
                if self.ledger.borrow().knows(theirs.history.noted.0) {
                    return Ok(());
                }
                if !self.ledger.borrow().can_take_in(&theirs) {
                    let why = "a transcript is of another life of an earlier version, and is left";
                    return Err(Error::rejected(why));
                }
                self.transcription.send_modify(|state| state.is_closed = true);
                self.take_in(&theirs).await
            };
            if let Err(error) = taken.await {
                tracing::warn!(event = "upkeep_failed", reason = %error);
                outcome = outcome.and(if error.is_transient() { Err(error) } else { Ok(()) });
            }
        }
        outcome
    }

    async fn take_in(&self, theirs: &Ledger) -> Result<()> {
        let ours = self.ledger.borrow().clone();
        let mut merger = blocking(|| Merger::new(&ours, theirs));
        for (number, [own, other]) in merger.pages() {
            let own_page = self.read_shelved(own).await?;
            let other_page =
                if other == own { own_page.clone() } else { self.read_shelved(other).await? };
            blocking(|| merger.merge_page(number, [own_page, other_page]));
        }
        // Our page may be long deleted, so none of these is waited for.
        let read = async |page: Option<Blob>| {
            let bytes = self.node.store().get(page?).await.ok()?;
            blocking(|| stored::decode::<Page, _>(&bytes).ok())
        };
        for [own, other] in merger.outdated_pages() {
            if let (Some(own), Some(other)) = (read(Some(own)).await, read(Some(other)).await) {
                blocking(|| merger.reprieve([own, other]));
            }
        }
        for (number, [before, after]) in merger.own_pages() {
            let page = read(before).await;
            let next = if after == before { page.clone() } else { read(after).await };
            blocking(|| merger.withhold(number, [page, next]));
        }
        let merged = merger.finish();
        let unlogged = Vec::from_iter(merged.twins().filter(|_| !stored::is_upgraded()));
        self.commit(Command::TakeIn(merged.into())).await?;
        self.unlogged_twins.lock().unwrap().extend(unlogged);
        let stamp = self.ledger.borrow().stamp;
        self.transcription.send_modify(|state| state.began = stamp);
        tracing::warn!(event = "ledger_recovered", results = self.ledger.borrow().results.count);
        Ok(())
    }

    async fn read_shelved(&self, shelved: Shelved) -> Result<Option<Page>> {
        match shelved {
            Shelved::Nothing => Ok(Some(Page::new())),
            Shelved::Superseded => Ok(None),
            Shelved::Page(page) => match self.read_page(page).await {
                Err(Error::Lost(_)) => Ok(None),
                read => read.map(Some),
            },
        }
    }
}
