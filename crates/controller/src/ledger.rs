//! The facts that the controllers agree on, and the commands that change them.
//!
//! Applying a command reads no clock and draws no random number, so every controller that applies
//! the same log holds the same ledger.

mod accounts;
mod admission;
mod backup;
mod calendar;
mod checkpoints;
mod claim;
mod command;
mod courses;
mod epochs;
mod fates;
mod history;
mod job;
mod leaps;
mod life;
mod members;
mod merger;
mod quotas;
mod recount;
mod released;
mod removals;
mod results;
mod retention;
mod rights;
mod searches;
mod tokens;
mod twins;
mod uploads;

pub use accounts::Notices;
pub use admission::{Predecessor, Prospect};
pub use backup::Catalogue;
pub use claim::{Claim, Owners};
pub use command::{Applied, Command, Edition, Report};
pub use courses::Course;
pub use epochs::{Epoch, Seat};
pub use fates::{DURABLE_COPIES, RESULT_SERIAL};
pub use history::{Era, Moment};
pub use job::{Cause, Checkpoint, Job, Setback, State};
pub use life::{Life, Origin};
pub use members::Member;
pub use merger::{Merged, Merger, Shelved};
pub use recount::Recount;
pub use results::{Filing, Page, Receipt};
pub use rights::Rights;
pub use twins::Twin;
pub use uploads::Reservation;

use ebbtide_protocol::timeouts::{PREDECESSORS_KEPT, STOPPED_JOBS_KEPT, UPLOADS_KEPT};
use ebbtide_protocol::{Allowance, Change, JobId, Result};
use ebbtide_store::Hash;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;
use uploads::Pin;

/// Microseconds for which the cluster has had a leader, nudged forward so that it grows with every
/// command. Ages are differences of stamps, so no wall clock can hurry a deletion. Epochs and leases
/// are stamps too. They count from the date on which the ledger began, so none is ever used twice,
/// even by a lone controller that has lost its disk.
pub type Stamp = u64;
/// Kept with a node's Raft log: a node that loses its log is a new node.
pub type NodeId = u64;
/// Drawn whenever a node starts.
pub type Boot = u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub stamp: Stamp,
    pub members: BTreeMap<NodeId, Member>,
    pub notices: Notices,
    /// When `members` or `notices` last changed.
    pub members_stamp: Stamp,
    /// When members went down: by stamp, and by the time that retention counts.
    absences: BTreeMap<Stamp, Duration>,
    /// The members that have been down since before this may know more than the ledger.
    #[serde(default)]
    pub doubted: Stamp,
    /// Their addresses, until each has been heard or drained, even if it is no longer a member.
    #[serde(default)]
    pub unheard: BTreeSet<String>,
    /// The addresses of the members that have lapsed, and when, by the time that retention counts.
    #[serde(default)]
    pub lapsed: BTreeMap<String, Duration>,
    /// The jobs that have no result.
    pub jobs: BTreeMap<JobId, Job>,
    /// The latest results.
    pub saved: BTreeMap<JobId, Receipt>,
    pub results: results::Results,
    #[serde(rename = "legacies")]
    pub predecessors: BTreeMap<admission::Line, Predecessor>,
    /// The latest numbered submissions, each by a hash, with the job that it gave and when, by
    /// the time that retention counts.
    requests: VecDeque<(u64, JobId, Duration)>,
    /// The latest numbered changes and cancellations, each by a hash.
    done: VecDeque<u64>,
    pins: BTreeMap<Hash, Pin>,
    accounts: BTreeMap<String, accounts::Account>,
    /// Everyone's, but for what their own says.
    allowance: Allowance,
    #[serde(default)]
    pub calendar: calendar::Calendar,
    #[serde(default)]
    pub history: history::History,
    #[serde(default)]
    leaps: leaps::Leaps,
    #[serde(default)]
    gaps: BTreeSet<leaps::Gap>,
    /// That of the command which is being applied.
    #[serde(skip)]
    pub(crate) edition: Edition,
}

impl Ledger {
    pub fn apply(&mut self, proposed: Stamp, command: Command) -> Result<Applied> {
        self.stamp = proposed.max(self.stamp + 1);
        let (now, may_end_a_search) = (self.stamp, command.may_end_a_search());
        match command {
            Command::Join(member) => {
                self.note_return_of(&member.address);
                self.join(member)
            }
            Command::CarryDrain(address) => {
                self.notices.drained.entry(address).or_insert(now);
                self.members_stamp = now;
            }
            Command::LiftDrain(address) => self.lift_drain(&address),
            Command::Scrap(job, epoch) => self.bury_abandoned(job, epoch),
            Command::Leave(boots) => self.note_leaving(&boots),
            Command::Down(boot) => self.take_down(|m| m.boot == boot, "stopped answering"),
            Command::Reserve(user, uploads) => self.reserve(&user, &uploads)?,
            Command::ReserveForSearch(user, asker, uploads) => {
                self.reserve_for_search(&user, asker, &uploads)?
            }
            Command::Sent(user, blob) => self.note_sent(&user, blob)?,
            Command::Abandon(user, uploads) => self.abandon(&user, &uploads),
            Command::Renew(user, hash) => self.renew(&user, hash),
            Command::Pin(user, uploads) => self.reserve_for_anyone(&user, &uploads)?,
            Command::PinPage(page) => self.pin(uploads::NOBODY, &[page]),
            Command::Submit { user, spec, blobs, searched, owned } => {
                return self.submit(user, *spec, &blobs, searched, owned).map(Applied::Submitted);
            }
            Command::Cancel(user, job, request) => {
                self.once((&user, job), request, |ledger| ledger.cancel(&user, job))?
            }
            Command::Change(user, change, request) => {
                self.once((&user, &change), request, |ledger| ledger.change(&user, change.clone()))?
            }
            Command::Recall(page, receipts) => self.recall(page, receipts),
            Command::File { page, old, new, filed } => self.file(page, (old, new), &filed)?,
            Command::Recount(recount) => self.recount(recount)?,
            Command::Stop(id, error) => {
                if let Some(job) = self.jobs.get_mut(&id).filter(|job| job.is_live()) {
                    job.stop(State::Failed(error), now);
                }
            }
            Command::Refuse(id, settings, error) => {
                if let Some(job @ Job { state: State::Queued, .. }) = self.jobs.get_mut(&id)
                    && job.spec.identity_with_settings() == settings
                {
                    job.stop(State::Failed(error), now);
                }
            }
            Command::Begin { job, seats, impatient, is_shrunk } => {
                self.begin(job, seats, impatient, is_shrunk)?
            }
            Command::Report(id, epoch, report) => self.report(id, epoch, report)?,
            Command::Pardon(id) => {
                if let Some(job) = self.jobs.get_mut(&id) {
                    (job.blames, job.pardons) = (Vec::new(), job.pardons + 1);
                }
            }
            Command::Expire(lived) => self.expire(lived),
            Command::Date(offset) => self.calendar.set(now, offset),
            Command::Mark | Command::Copied => {}
            Command::Unheard(addresses) => self.unheard = addresses,
            Command::Choose { twin, kept } => self.choose(twin, kept),
            Command::Doubt => self.doubted = now,
            Command::Lapse(members) => self.lapse(&members),
            Command::Upgrade(build) => {
                (self.notices.build, self.members_stamp) = (Some(build), now)
            }
            Command::Rebuild(id, build) => {
                if let Some(job @ Job { state: State::Queued, .. }) = self.jobs.get_mut(&id) {
                    job.rebuilt = Some(build);
                }
            }
            Command::BeginLife(life) => self.begin_life(life),
            Command::TakeIn(merged) => self.take_in(*merged)?,
            Command::RestoreRights(rights) => self.restore_undated_rights(rights),
            Command::MergeRights(rights, issuers) => self.restore_rights(rights, &issuers),
            Command::Disclaim { user, job, saved_by, request, page } => {
                let what = (&user, Change::Remove { job, saved_by });
                self.once(what, request, |ledger| ledger.remove(&user, job, saved_by, Some(page)))?
            }
            Command::Mend(job) => self.mend(job),
            Command::Restored(listing, omitted) => self.note_restored(listing, omitted),
            Command::Bury(job, lease) => self.bury_unlisted(job, lease),
            Command::Discard { job, lease, searched } => self.discard(job, lease, searched)?,
            Command::Await(job, result) => self.await_result(job, result),
            Command::Restore { job, receipt, searched, request } => {
                self.once(job, Some(request), |ledger| ledger.restore(job, *receipt, searched))?
            }
        }
        if may_end_a_search {
            self.end_orphans();
        }
        Ok(Applied::Done)
    }

    fn expire(&mut self, lived: Duration) {
        self.age_results(lived);
        let leaps = self.all_leaps();
        let within = |since: Stamp, time: Duration| since > leaps.before(self.stamp, time);
        self.jobs.retain(|_, job| {
            let wanted = job.epoch().is_some() || (job.is_live() && job.spec.detached);
            wanted || within(job.changed, STOPPED_JOBS_KEPT)
        });
        self.results.left.retain(|_, left| within(left.removed, STOPPED_JOBS_KEPT));
        let live = self.jobs.values().filter(|job| job.is_live());
        let needed = live.flat_map(|job| job.spec.uploads()).map(|upload| upload.hash);
        let pages = self.results.pages.values().map(|page| page.hash);
        let needed: BTreeSet<_> = needed.chain(pages).collect();
        self.predecessors.retain(|_, predecessor| within(predecessor.ended, PREDECESSORS_KEPT));
        // A page, which no user holds, may be one that an unheard machine's ledger still lists.
        let is_doubted = |pin: &Pin| {
            !self.unheard.is_empty() && pin.holds.is_empty() && pin.group.lease <= self.doubted
        };
        self.pins.retain(|hash, pin| {
            needed.contains(hash) || within(pin.used, UPLOADS_KEPT) || is_doubted(pin)
        });
        for pin in self.pins.values_mut() {
            pin.holds.retain(|_, hold| hold.is_used || within(hold.asked, UPLOADS_KEPT));
        }
        let awaited = &mut self.results.awaited;
        let abandoned = awaited.extract_if(.., |_, it| !within(it.group.lease, STOPPED_JOBS_KEPT));
        Vec::from_iter(abandoned).into_iter().for_each(|(_, it)| self.bury(it.group.lease));
        self.forget_absent_members();
        self.expire_removals(leaps.before(self.stamp, STOPPED_JOBS_KEPT));
    }
}
