//! Finding the saved results and the inputs that have no copy left.
//!
//! A loss is only what the leader has seen. Nothing is deleted for it, so a result whose holders
//! return after all is saved again.

use super::ledger::{Cause, Ledger, Member, Stamp};
use super::{Controller, Raft};
use ebbtide_protocol::timeouts::{
    AUDIT_INTERVAL, RESULT_AWAITED, SEARCH_INTERVAL, SEARCH_PATIENCE,
};
use ebbtide_protocol::{Error, JobId};
use ebbtide_store::{self as store, Blob};
use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

const RESULTS_AT_ONCE: usize = 256;
/// The leader has other work, so it rests this many times as long as it has searched.
const REST_A_SEARCH: u32 = 4;
/// However large the archive, a round goes on with it for only about so long.
const ARCHIVE_TURN: Duration = Duration::from_secs(5);

/// What was amiss with results when they were last looked for.
#[derive(Default)]
pub struct Losses {
    /// Some part was on no machine that is up.
    missing: BTreeMap<JobId, Missing>,
    /// Some part was in this zone alone.
    confined: BTreeMap<JobId, (Blob, Option<String>)>,
}

struct Missing {
    result: Blob,
    since: Instant,
    is_lost: bool,
}

impl Losses {
    /// `Lost`, or `Unavailable` while its holders may yet come back.
    pub fn of(&self, job: JobId, result: Blob) -> Option<Error> {
        let missing = self.missing.get(&job).filter(|missing| missing.result == result)?;
        Some(match missing.is_lost {
            true => Error::Lost(format!(
                "the result of job {job} is lost: no machine that is up has a sound copy; submit \
                 the job again"
            )),
            false => Error::unavailable(format!(
                "the result of job {job} is on no machine that answers; it counts as lost after {} \
                 minutes, or once those that are down have been drained",
                RESULT_AWAITED.as_secs() / 60
            )),
        })
    }

    /// Says so if losing one zone would lose the result.
    pub fn lone_zone(&self, job: JobId) -> Option<String> {
        let (_, zone) = self.confined.get(&job)?;
        let zone =
            zone.as_ref().map_or("the machines with no zone".into(), |it| format!("zone {it}"));
        Some(format!("only {zone} could take some of the result, which is there until another can"))
    }

    /// How many are lost, and how many are only out of reach.
    pub fn counts(&self) -> (usize, usize) {
        let lost = self.missing.values().filter(|missing| missing.is_lost).count();
        (lost, self.missing.len() - lost)
    }

    fn miss(&mut self, job: JobId, result: Blob, is_certain: bool) {
        let new = || Missing { result, since: Instant::now(), is_lost: false };
        let missing = self.missing.entry(job).or_insert_with(new);
        if missing.result != result {
            *missing = new();
        }
        // In a large cluster some machine is always down, so certainty may never come.
        if !missing.is_lost && (is_certain || missing.since.elapsed() > RESULT_AWAITED) {
            missing.is_lost = true;
            tracing::error!(event = "result_lost", %job);
        }
    }
}

impl Controller {
    /// Looks for a job's result now, and tells what is amiss with it.
    pub(super) async fn look_for(&self, job: JobId, result: Blob) -> Option<Error> {
        let patience = SEARCH_PATIENCE * self.slack();
        let one = [(job, result)];
        _ = futures::join!(timeout(patience, self.search(&one)), self.note_zones(&one));
        self.soft_state.lock().unwrap().losses.of(job, result)
    }

    pub(super) async fn audit(&self, raft: &Raft) -> Infallible {
        let (mut audited, mut last) = (None, Instant::now());
        // The pages that have yet to be gone through. Changes do not send this back to the start.
        let mut pages = VecDeque::new();
        loop {
            sleep(SEARCH_INTERVAL).await;
            if !raft.is_leader() || self.confirm_lead().await.is_err() {
                continue;
            }
            let results: Vec<_> = {
                let (ledger, mut soft_state) =
                    (self.ledger.borrow(), self.soft_state.lock().unwrap());
                let state = Some((soft_state.term, ledger.members_stamp));
                let is_due = audited != state || last.elapsed() > AUDIT_INTERVAL;
                let Losses { missing, confined } = &mut soft_state.losses;
                // One that is about to be saved is noted first.
                confined.retain(|job, (result, _)| {
                    ledger.jobs.contains_key(job) || is_saved(&ledger, *job, *result)
                });
                missing.retain(|&job, missing| is_saved(&ledger, job, missing.result));
                let mut due = BTreeMap::from_iter(missing.iter().map(|(&job, m)| (job, m.result)));
                let at_hand = confined.iter().filter(|(job, _)| ledger.saved.contains_key(job));
                due.extend(at_hand.map(|(&job, &(result, _))| (job, result)));
                if is_due {
                    (audited, last) = (state, Instant::now());
                    due.extend(ledger.saved.iter().map(|(&job, receipt)| (job, receipt.result)));
                    let new = ledger.results.pages.keys().filter(|number| !pages.contains(*number));
                    pages.extend(Vec::from_iter(new));
                }
                due.into_iter().collect()
            };
            self.search_slowly(&results).await;
            let start = Instant::now();
            for _ in 0..pages.len() {
                let Some(number) = pages.pop_front_if(|_| start.elapsed() < ARCHIVE_TURN) else {
                    break;
                };
                let page = self.ledger.borrow().results.pages.get(&number).copied();
                let Some(page) = page else { continue };
                match self.read_page(page).await {
                    Ok(receipts) => {
                        let results = receipts.iter().map(|(&job, receipt)| (job, receipt.result));
                        self.search_slowly(&Vec::from_iter(results)).await;
                    }
                    Err(_) => pages.push_back(number),
                }
            }
        }
    }

    async fn search_slowly(&self, results: &[(JobId, Blob)]) {
        for batch in results.chunks(RESULTS_AT_ONCE) {
            let start = Instant::now();
            self.search(batch).await;
            // Only those are listed. Any other is looked for when its status is asked.
            let is_at_hand =
                |(job, _): &(JobId, Blob)| self.ledger.borrow().saved.contains_key(job);
            let at_hand = Vec::from_iter(batch.iter().copied().filter(is_at_hand));
            self.note_zones(&at_hand).await;
            sleep(SEARCH_INTERVAL.min(REST_A_SEARCH * start.elapsed())).await;
        }
    }

    /// Whether the nodes that were up in that roster are all that can still have anything.
    pub(super) fn has_asked_all(&self, ledger: &Ledger, roster_stamp: Stamp) -> bool {
        let now = self.time(ledger).stamp.max(ledger.stamp);
        let is_awaited = |member: &Member| {
            let absence = member.down_since.map(|since| Duration::from_micros(now - since));
            absence.is_some_and(|absence| absence < RESULT_AWAITED) && !ledger.is_drained(member)
        };
        self.node.has_shared_disk()
            || (roster_stamp == ledger.members_stamp && !ledger.members.values().any(is_awaited))
    }

    /// Inputs count as lost when a result would. The nodes of that roster have just been asked.
    pub(super) fn lost_inputs(&self, job: JobId, roster_stamp: Stamp) -> Option<Error> {
        let ledger = self.ledger.borrow();
        let searches =
            ledger.jobs.get(&job)?.setbacks.iter().rev().map_while(|it| match it.cause {
                Cause::InputsAway { as_of } => Some(Some(as_of)),
                Cause::HoldersAway { .. } | Cause::CheckpointAway(_) | Cause::CutOff(_) => {
                    Some(None)
                }
                _ => None,
            });
        // The holders were down by the first search, whichever machines have gone since.
        let missed = searches.flatten().last().unwrap_or(roster_stamp);
        let absence = Duration::from_micros(self.time(&ledger).stamp.saturating_sub(missed));
        let is_overdue = absence > RESULT_AWAITED;
        let is_lost = self.has_asked_all(&ledger, roster_stamp)
            || (is_overdue && roster_stamp == ledger.members_stamp);
        let why =
            "no machine that is up has a sound copy of the job's inputs; submit the job again";
        is_lost.then(|| Error::Lost(why.into()))
    }

    pub(super) async fn note_zones(&self, results: &[(JobId, Blob)]) {
        let blobs = Vec::from_iter(results.iter().map(|&(_, result)| result));
        let zones = self.node.store().confined(&blobs).await;
        let confined = &mut self.soft_state.lock().unwrap().losses.confined;
        for &(job, result) in results {
            match zones.get(&result.group) {
                Some(zone) => confined.insert(job, (result, zone.clone())),
                None => confined.remove(&job),
            };
        }
    }

    async fn search(&self, results: &[(JobId, Blob)]) {
        let blobs = Vec::from_iter(results.iter().map(|&(_, result)| result));
        let Some((roster_stamp, unheld)) = self.node.unheld(&blobs).await else { return };
        let ledger = self.ledger.borrow();
        let asked_all = self.has_asked_all(&ledger, roster_stamp);
        let losses = &mut self.soft_state.lock().unwrap().losses;
        for &(job, result) in results.iter().filter(|(job, r)| is_saved(&ledger, *job, *r)) {
            match unheld.get(&result.group) {
                Some(why) => {
                    losses.miss(job, result, asked_all && matches!(why, store::Error::Lost(_)))
                }
                None => _ = losses.missing.remove(&job),
            }
        }
    }
}

/// Whether some machine is down that the ledger's own time still allows to come back.
pub(super) fn is_timing_an_absence(ledger: &Ledger) -> bool {
    let mut absences = ledger.members.values().filter_map(|member| member.down_since);
    absences.any(|since| Duration::from_micros(ledger.stamp - since) < RESULT_AWAITED)
}

fn is_saved(ledger: &Ledger, job: JobId, result: Blob) -> bool {
    let is_filed = ledger.page_for(job).is_some();
    ledger.result_of(job) == Some(result)
        || (is_filed && !ledger.results.buried.contains_key(&result.group.lease))
}
