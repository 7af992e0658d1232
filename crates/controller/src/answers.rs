//! What nodes ask of the leader.

use super::ledger::{
    Applied, Boot, Cause, Checkpoint, Command, Epoch, Job, Ledger, Member, Moment, NodeId, Report,
    Seat, Setback, Stamp,
};
use super::raft::{LogId, until_leading};
use super::roster::RosterDelta;
use super::schedule::SoftState;
use super::transcription::LONE_RECEIPT;
use super::voters::GroupState;
use super::{Bulletin, Controller, MoveReason, Raft, upgrades};
use crate::metrics::METRICS;
use bytes::Bytes;
use ebbtide_contract::Progress;
use ebbtide_protocol::timeouts::{
    ARCHIVE_INTERVAL, DOUBTFUL, HINT_KEPT, LEADER_PATIENCE, ROSTER_CALM, TICK, TURN_PATIENCE,
};
use ebbtide_protocol::tokens::{Bearer, Revoked};
use ebbtide_protocol::{
    Change, Drain, Error, JobId, Machine, Result, Spec, Spent, Stage, Status, Upload, Users, wire,
};
use ebbtide_store::{Backlog, Blob, Group, Hash};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// How many of the saved jobs a listing shows.
const SAVED_LISTED: usize = 100;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[derive(strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum LeaderRequest {
    /// Answered by the leader alone.
    Ping,
    /// Gives a [`View`], as soon as there is news for the node.
    Beat(Beat),
    /// These nodes have not answered one that watches them.
    Missed(Vec<Boot>),
    Commit(Command),
    /// Gives their fates and those of the results removed since the stamp, with the next stamp to ask with.
    Fates(Vec<Group>, Stamp),
    /// Gives those whose surplus copies may go, unless the roster of that stamp is out of date.
    MayTrim(Vec<Group>, Stamp),
    /// Gives the fates of the transcripts that this node has, each of which ends at its stamp.
    Transcripts(String, Vec<(Group, Stamp)>),
    /// Gives whether a result that was found by its label has been removed.
    IsRemoved(JobId, Blob),
    /// Gives the user's [`Reservation`](super::ledger::Reservation)s, if all these have one.
    Pinned(String, Vec<Hash>),
    /// Whether a node has joined at this address since this life began by a return.
    HasHad(String),
    /// Comes before the restore of another ledger's backup, with that one's last change. Gives
    /// whether this ledger lacks it, and so is to take the other's place.
    Replaces(Moment),
    /// Gives the list of revocations.
    Revoked,
    /// Fails while a silent machine may bring a revocation that would void a new token.
    MayGrant,
    /// Gives the jobs whose results were removed since the stamp, with the next stamp to ask with.
    Removed(Stamp),
    /// A request that a user has caused. It is refused if that user's token is void by then.
    As(Bearer, Box<LeaderRequest>),
    /// Gives a submission's [`Prospect`](super::ledger::Prospect), if it is yet to be planned.
    Prospect(String, Box<Spec>),
    /// Whether a submission names a result that is the user's already, and is not lost.
    Owns(String, Box<Spec>),
    /// Whether any job is to go on with no client, and has the memory to.
    AnyDetached,
    /// Gives a [`Status`](ebbtide_protocol::Status) once the job has ended, or after `hold`.
    Status {
        user: String,
        job: JobId,
        hold: Duration,
    },
    Jobs {
        user: String,
    },
    /// Gives the result's blob, or `None` if the ledger has never heard of the job.
    Result {
        user: String,
        job: JobId,
    },
    Machines,
    /// Gives JSON.
    DashboardQuery {
        user: String,
        query: super::DashboardQuery,
    },
    Users {
        user: String,
    },
    /// Gives all of it, for a backup.
    Ledger,
    /// Gives the receipts on a page of the archive.
    Page(Blob),
    /// Gives the blob under which a backup's result is to come back.
    Place(JobId, Upload),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Beat {
    pub member: Member,
    /// Until it has joined.
    pub former: Former,
    /// Whether its own nodes' file names it as a controller.
    pub is_named: bool,
    /// Whether the node wants to stop, and so to be given no more work.
    pub leaving: bool,
    /// Whether it has been told that the ledger is whole, or has waited long enough for that.
    pub is_sure: bool,
    pub roster_stamp: Stamp,
    pub bulletin: Bulletin,
    /// Those on its shelf, each with its last stamp.
    pub transcripts: Vec<(Group, Stamp)>,
    pub store_status: StoreStatus,
    /// The epochs that it takes part in, with the status of those that it leads.
    pub epochs: BTreeMap<Stamp, Option<EpochStatus>>,
    pub round_trip: Option<Duration>,
    /// Of its cores in its last job, where a usual machine has 1.
    pub speed: f64,
    pub hold: Duration,
    pub wall_clock: Duration,
}

/// What a node's folder was when it last joined, as far as that is known.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Former {
    pub address: Option<String>,
    /// A release has noted only this.
    pub id: Option<NodeId>,
    pub boot: Option<Boot>,
    /// As far as it had heard.
    pub was_drained: bool,
}

impl Former {
    /// Whether it is drained, if it comes from another address. Addresses may be dealt out afresh,
    /// so what the ledger says of that one holds only until another machine has it.
    fn brings_drain(&self, ledger: &Ledger, now: &Member) -> Option<bool> {
        if self.boot.is_some_and(|boot| ledger.notices.drained_boots.contains(&boot)) {
            return Some(true);
        }
        let listed = self.id.and_then(|id| ledger.members.get(&id)).map(|member| &member.address);
        let at = listed.or(self.address.as_ref()).filter(|&at| *at != now.address)?;
        let is_another =
            |it: &Member| it.address == *at && self.boot.is_some_and(|own| own != it.boot);
        let is_taken = listed.is_none() && ledger.members.values().any(is_another);
        Some(if is_taken { self.was_drained } else { ledger.notices.drained.contains_key(at) })
    }
}

/// How a node's part of the store stands.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoreStatus {
    /// That of the latest roster since which it has seen all its chunks in their places.
    pub placed_stamp: Stamp,
    /// The same, but only while it is drained and no longer needed.
    pub tidy_stamp: Stamp,
    pub backlog: Backlog,
    pub is_full: bool,
    pub scratch: Scratch,
}

/// The disk that a node's workers use.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Scratch {
    /// Whether it gives errors, or hangs.
    pub is_failing: bool,
    pub free_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochStatus {
    pub stage: Stage,
    pub progress: Progress,
    pub steps: u64,
    pub note: Option<String>,
    pub spent: Spent,
    /// For how long the cores of its busiest machine have worked.
    pub busiest_s: f64,
    /// By seat.
    pub efforts: Vec<ebbtide_protocol::Effort>,
}

impl EpochStatus {
    /// Gives the present phase all of the epoch's `age` that no phase has yet.
    pub fn clock(&mut self, age: Duration) {
        let Self { stage, progress, spent, .. } = self;
        let lap = (age.as_secs_f64() - spent.total_s()).max(0.0);
        *match stage {
            Stage::Starting if spent.threads == 0 => &mut spent.preparing_s,
            Stage::Starting => &mut spent.starting_s,
            Stage::Running if progress.reversed_steps == 0 => &mut spent.forward_s,
            Stage::Running => &mut spent.reverse_s,
            _ => &mut spent.saving_s,
        } += lap;
        spent.recomputed_steps = spent.recomputed_steps.max(progress.recomputed_steps);
    }
}

/// What the ledger means for one node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    pub stamp: Stamp,
    pub committed: Option<LogId>,
    /// The controllers, with their addresses.
    pub voters: BTreeMap<NodeId, String>,
    /// The addresses of the nodes that are about to become controllers.
    pub learners: Vec<String>,
    pub group: GroupState,
    pub bulletin: Bulletin,
    /// When a result, or somebody's access to one, was last taken away.
    pub withdrawn: Moment,
    /// Whether no machine that is silent can know more than the ledger.
    pub is_sure: bool,
    pub roster: Option<RosterDelta>,
    pub roles: BTreeMap<Stamp, Role>,
    /// Whether any job runs, anywhere.
    pub busy: bool,
    /// Whether any job runs on a node that is leaving.
    pub handing_over: bool,
    /// Whether a shared folder's controller is leaving, after which every node starts afresh.
    pub is_ending: bool,
    /// The builds whose executables the node may delete.
    pub unneeded: BTreeSet<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Role {
    /// Also stands for an epoch that the node is known to lead already.
    Follow,
    /// For a lead: the job should begin again elsewhere.
    Move(MoveReason),
    Lead(Box<Allocation>),
}

impl Allocation {
    /// How often that has interrupted the job since it last gained ground.
    pub fn count(&self, cause: Cause) -> usize {
        self.causes.iter().filter(|&&earlier| earlier == cause).count()
    }
}

/// All that the lead of an epoch needs to know.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Allocation {
    pub job: JobId,
    pub spec: Spec,
    /// That of all its workers.
    pub build: u32,
    /// The inputs in name order, then the program.
    pub blobs: Vec<Blob>,
    pub seats: Vec<Seat>,
    pub resume: Vec<Checkpoint>,
    /// The checkpoints that have been set aside, if one of them is later than those.
    pub aside: Vec<Checkpoint>,
    pub recoveries: u32,
    /// The sweeps' times in earlier epochs, as far as their last checkpoints.
    pub earlier: Spent,
    pub impatient: bool,
    /// Whether an idle cluster, with all its machines, would give it more.
    pub is_shrunk: bool,
    /// How often the job has shunned a machine or a link.
    pub blames: usize,
    /// The most that any machine's disk has free.
    pub disk_bytes: u64,
    /// Whether it has gone on finding disks full for as long as a job waits.
    pub has_awaited_room: bool,
    /// What has interrupted it since it last gained ground.
    pub causes: Vec<Cause>,
}

impl Controller {
    pub async fn answer(&self, ask: LeaderRequest) -> Result<Bytes> {
        let (by, ask) = match ask {
            LeaderRequest::As(bearer, ask) => (Some(bearer), *ask),
            ask => (None, ask),
        };
        self.await_turn(0, by.as_ref()).await?;
        self.confirm_lead().await?;
        // One round of Raft confirms the lead for thousands, who must not all go on at once.
        self.await_turn(1, by.as_ref()).await?;
        if !matches!(ask, LeaderRequest::Ping | LeaderRequest::Beat(_) | LeaderRequest::Missed(_)) {
            self.until_open().await?;
        }
        by.iter().try_for_each(|bearer| self.ledger.borrow().check_token(bearer))?;
        METRICS.asks.with_label_values(&[<&str>::from(&ask)]).inc();
        let job = match &ask {
            &LeaderRequest::Status { job, .. }
            | &LeaderRequest::Result { job, .. }
            | &LeaderRequest::DashboardQuery {
                query: super::DashboardQuery::History(job), ..
            } => job,
            // These speak of all results.
            LeaderRequest::Ledger
            | LeaderRequest::Commit(Command::Change(_, Change::RemoveOlder { .. }, _)) => {
                self.check_sure()?;
                return self.reply(by, ask).await;
            }
            _ => return self.reply(by, ask).await,
        };
        let (sureness, reply) = (self.check_sure(), self.reply(by, ask).await);
        if reply == Err(Error::no_job(job)) && !self.has_just_removed(job) {
            sureness?;
        }
        reply
    }

    async fn reply(&self, by: Option<Bearer>, ask: LeaderRequest) -> Result<Bytes> {
        Ok(match ask {
            LeaderRequest::Ping => wire::encode(&()),
            LeaderRequest::Beat(beat) => wire::encode(&self.beat(beat).await?),
            LeaderRequest::Missed(boots) => {
                self.miss(&boots, HINT_KEPT);
                wire::encode(&())
            }
            LeaderRequest::Commit(command) => wire::encode(&self.carry_out(by, command).await?),
            LeaderRequest::Fates(mut groups, since) => {
                let (is_sure, ledger) = (self.check_sure().is_ok(), self.ledger.borrow());
                if !is_sure {
                    let fates = super::witnesses::cautious_fates(&ledger, &groups);
                    return Ok(wire::encode(&(fates, since.min(ledger.stamp))));
                }
                groups.extend(ledger.buried_since(since));
                wire::encode(&(ledger.fates(&groups), ledger.stamp))
            }
            LeaderRequest::MayTrim(groups, roster_stamp) => {
                wire::encode(&self.ledger.borrow().may_trim(&groups, roster_stamp))
            }
            LeaderRequest::Transcripts(node, held) => {
                wire::encode(&self.judge_transcripts(&node, &held))
            }
            LeaderRequest::IsRemoved(job, result) => {
                wire::encode(&self.ledger.borrow().has_removed(job, result))
            }
            LeaderRequest::Pinned(user, hashes) => {
                let ledger = self.ledger.borrow();
                let all = hashes.into_iter().map(|hash| ledger.reservation(&user, hash));
                wire::encode(&all.collect::<Option<Vec<_>>>())
            }
            LeaderRequest::HasHad(address) => {
                wire::encode(&self.ledger.borrow().has_returned(&address))
            }
            LeaderRequest::Replaces(moment) => {
                // A silent member may yet bring that ledger, and would be shut out.
                let (sureness, knows) = (self.check_sure(), self.ledger.borrow().knows(moment));
                wire::encode(&if knows { false } else { sureness.map(|()| true)? })
            }
            // What came before a new ledger spares its tokens.
            LeaderRequest::MayGrant if self.voters == 1 && self.log.is_new => wire::encode(&()),
            LeaderRequest::MayGrant => wire::encode(&self.check_sure()?),
            LeaderRequest::Revoked => wire::encode(&self.revoked()),
            LeaderRequest::Removed(since) => {
                let ledger = self.ledger.borrow();
                wire::encode(&(ledger.removed_since(since), ledger.stamp))
            }
            LeaderRequest::As(..) => return Err(Error::rejected("a request has one bearer")),
            LeaderRequest::Prospect(user, mut spec) => {
                self.search_for(&user, &mut spec).await?;
                let id = self.ledger.borrow().id_for(&user, &spec);
                match self.with_job(id, |_, _| ()).await {
                    Ok(()) | Err(Error::Lost(_)) => {
                        let ledger = self.ledger.borrow();
                        let soft_state = self.soft_state.lock().unwrap();
                        let disk_bytes = soft_state.roomiest_disk(&ledger);
                        let mut prospect =
                            ledger.prospect(id, self.node.has_shared_disk(), disk_bytes);
                        prospect
                            .iter_mut()
                            .for_each(|it| it.may_wait |= soft_state.has_sick(&ledger));
                        wire::encode(&prospect)
                    }
                    Err(error) => return Err(error),
                }
            }
            LeaderRequest::Owns(user, mut spec) => {
                self.search_for(&user, &mut spec).await?;
                let owned = self.search_for_owned(&user, &spec).await;
                let ledger = self.ledger.borrow();
                let receipt =
                    ledger.saved.get(&owned.unwrap_or_else(|| ledger.id_for(&user, &spec)));
                wire::encode(&receipt.is_some_and(|receipt| receipt.owners.contains_key(&user)))
            }
            LeaderRequest::AnyDetached => {
                let ledger = self.ledger.borrow();
                let outsized = &self.soft_state.lock().unwrap().outsized;
                let goes_on = |(&id, job): (&JobId, &Job)| {
                    let next = ledger.awaited_by(job).map_or(id, |(gradient, _)| gradient);
                    job.is_live() && job.spec.detached && !outsized.contains(&next)
                };
                wire::encode(&ledger.jobs.iter().any(goes_on))
            }
            LeaderRequest::Status { user, job, hold } => {
                let status = || self.with_job(job, |ledger, _| self.status(ledger, &user, job));
                let is_final = status().await??.stage.is_final();
                if let Some(result) = self.with_job(job, |l, _| l.result_of(job)).await? {
                    self.look_for(job, result).await;
                } else if !hold.is_zero() && !is_final {
                    self.attend(job);
                    self.hold(hold, |ledger| !ledger.jobs.get(&job).is_some_and(Job::is_live))
                        .await;
                }
                let status = status().await??;
                match self.result_transcribed(job).await {
                    Err(error) if error == Error::deferred(LONE_RECEIPT) => {
                        sleep(hold.min(ARCHIVE_INTERVAL)).await;
                        wire::encode(&still_saving(status))
                    }
                    transcribed => transcribed.map(|()| wire::encode(&status))?,
                }
            }
            LeaderRequest::Jobs { user } => {
                _ = self.all_transcribed().await;
                let ledger = self.ledger.borrow();
                let mut jobs = ledger.last_saved(&user, SAVED_LISTED);
                jobs.extend(ledger.jobs.iter().map(|(id, job)| (job.submitted, id)));
                let is_gone = |id| !ledger.jobs.contains_key(id) && !ledger.saved.contains_key(id);
                let left = ledger.results.left.iter().filter(|(id, _)| is_gone(*id));
                jobs.extend(left.filter_map(|(id, it)| Some((it.former.get(&user)?.asked(), id))));
                jobs.sort();
                let jobs = jobs.iter().filter_map(|(_, id)| self.status(&ledger, &user, **id).ok());
                let told = |it: Status| match self.has_lone_receipt(&ledger, it.job) {
                    true => still_saving(it),
                    false => it,
                };
                wire::encode(&Vec::from_iter(jobs.map(told)))
            }
            LeaderRequest::Machines => {
                self.await_voters(self.raft()?).await;
                let group = GroupState::of(self.raft()?, self.voters, None);
                let voters = settled_voters(self.raft()?);
                let ledger = self.ledger.borrow();
                let mut busy = BTreeMap::<_, (usize, u64)>::new();
                for seat in ledger.epochs().flat_map(|epoch| &epoch.seats) {
                    let (cores, bytes) = busy.entry(seat.boot).or_default();
                    *cores += seat.share.cores;
                    *bytes += seat.share.memory_bytes;
                }
                let soft_state = self.soft_state.lock().unwrap();
                let successors = soft_state.voters(&ledger, &voters, self.voters);
                // The store then stays on drained machines, so none is free to go.
                let has_no_heir = !self.node.has_shared_disk()
                    && ledger.members.values().all(|m| ledger.is_drained(m));
                let staying = voters.iter().filter_map(|id| ledger.members.get(id));
                let staying = staying.filter(|m| soft_state.stays(m) && !ledger.is_drained(m));
                let has_majority = !group.is_changing && 2 * staying.count() > voters.len();
                let drain = |member: &Member| {
                    let &since = ledger.notices.drained.get(&member.address)?;
                    let has_a_say = voters.contains(&member.id) || group.is_changing;
                    let is_spared = has_majority || !has_a_say || member.down_since.is_some();
                    let is_relieved = self.voters == 1 || (successors == voters && is_spared);
                    let is_tidy = member.down_since.is_some()
                        || (!has_no_heir && soft_state.is_tidy(member.boot, since));
                    let is_done = is_relieved && is_tidy && !busy.contains_key(&member.boot);
                    Some(if is_done { Drain::Drained } else { Drain::Draining })
                };
                let machine = |member: &Member| Machine {
                    drain: drain(member),
                    backlog: soft_state.backlog(member),
                    address: member.address.clone(),
                    zone: member.zone.clone(),
                    capacity: member.capacity,
                    used_cores: busy.get(&member.boot).map_or(0, |used| used.0),
                    used_bytes: busy.get(&member.boot).map_or(0, |used| used.1),
                    // Those of an earlier allocation would pass for its own, until they are probed.
                    up: member.down_since.is_none()
                        && (!self.node.has_shared_disk()
                            || soft_state.detector.has_heard(member.boot)),
                    controller: voters.contains(&member.id),
                    leader: member.id == self.log.id(),
                    builds: member.builds.iter().map(|build| build.id).collect(),
                    cluster_build: ledger.notices.build.map(|build| build.id),
                };
                wire::encode(&ledger.members.values().map(machine).collect::<Vec<_>>())
            }
            LeaderRequest::Result { user, job } => {
                let result =
                    self.with_job(job, |ledger, _| self.result(ledger, &user, job)).await??;
                self.result_transcribed(job).await?;
                wire::encode(&result)
            }
            LeaderRequest::DashboardQuery { user, query } => {
                wire::encode(&self.query(&user, query).await?.to_string())
            }
            LeaderRequest::Ledger => wire::encode(&*self.ledger.borrow()),
            LeaderRequest::Page(page) => wire::encode(&self.read_page(page).await?),
            LeaderRequest::Place(job, result) => wire::encode(&self.place_for(job, result).await?),
            LeaderRequest::Users { user } => {
                let ledger = self.ledger.borrow();
                wire::encode(&Users { removing: self.is_removing(&ledger), ..ledger.users(&user) })
            }
        })
    }

    /// Until a new leader has heard a voter, its ledger may list one that has since lost its log.
    async fn await_voters(&self, raft: &Raft) {
        let is_any_awaited = || {
            let others = BTreeSet::from_iter(raft.voter_ids().filter(|&id| id != self.log.id()));
            let (ledger, soft_state) = (self.ledger.borrow(), self.soft_state.lock().unwrap());
            ledger.up().any(|it| others.contains(&it.id) && soft_state.detector.is_awaited(it.boot))
        };
        let start = Instant::now();
        while is_any_awaited() && start.elapsed() < TICK * DOUBTFUL as u32 {
            sleep(TICK / 4).await;
        }
    }

    /// Users are turned away before their callers give up, or all the work would be for nobody.
    async fn await_turn(&self, turnstile: usize, by: Option<&Bearer>) -> Result<()> {
        let Some(bearer) = by else { return Ok(()) };
        let turn = timeout(TURN_PATIENCE, self.turnstiles[turnstile].pass(&bearer.user));
        turn.await.map_err(|_| Error::busy())
    }

    /// By this controller's ledger.
    pub fn revoked(&self) -> Revoked {
        self.ledger.borrow().notices.revoked.clone()
    }

    /// Tells whether this controller leads, as soon as it does.
    pub async fn leads_within(&self, hold: Duration) -> Result<bool> {
        let elected = timeout(hold, until_leading(self.raft()?)).await;
        Ok(elected.is_ok() && self.confirm_lead().await.is_ok())
    }

    /// Commits a command, once the ledger has the receipt that it is about, or a blame is checked.
    async fn carry_out(&self, by: Option<Bearer>, mut command: Command) -> Result<Applied> {
        match &mut command {
            Command::Submit { user, spec, searched, owned, .. } => {
                *searched = self.search_for(user, spec).await?;
                self.ledger.borrow().suit_to_checkpoints(user, spec);
                *owned = self.search_for_owned(user, spec).await;
            }
            Command::Restore { job, searched, .. } | Command::Discard { job, searched, .. } => {
                *searched = self.search_to_restore(*job).await?.1
            }
            // First, so that it is never called saved without its note.
            &mut Command::Report(job, _, Report::Saved { result, .. }) => {
                self.note_zones(&[(job, result)]).await
            }
            Command::Mend(job) if self.search_to_restore(*job).await?.0.is_none() => {
                return Ok(Applied::Done);
            }
            Command::Change(_, Change::Reinstate { job }, _) => {
                self.with_job(*job, |_, _| ()).await?
            }
            Command::Reserve(user, _) => {
                let stranded = {
                    let ledger = self.ledger.borrow();
                    ledger.stranded(user, self.time(&ledger).stamp)
                };
                if !stranded.is_empty() {
                    self.commit(Command::Abandon(user.clone(), stranded)).await?;
                }
            }
            &mut Command::Report(
                job,
                epoch,
                Report::Interrupted(Setback {
                    cause: cause @ (Cause::Blame { .. } | Cause::CutOff(_)),
                    ..
                }),
            ) => {
                if let Some(machines) = self.beyond_the_cut(cause, epoch).await {
                    self.commit(Command::Report(job, epoch, Report::Shun(machines))).await?;
                }
            }
            &mut Command::Report(
                job,
                epoch,
                Report::Interrupted(Setback { cause: Cause::InputsAway { as_of }, .. }),
            ) => {
                if let Some(lost) = self.lost_inputs(job, as_of) {
                    command = Command::Report(job, epoch, Report::Failed(lost));
                }
            }
            &mut Command::Change(ref user, Change::Remove { job, saved_by }, request) => {
                if let Some(page) = self.with_job(job, |_, lacking| lacking).await? {
                    command =
                        Command::Disclaim { user: user.clone(), job, saved_by, request, page };
                }
            }
            _ => {}
        }
        // A drain must work with too few nodes up, since it is the way out of that. A `Revoke` is a
        // node's own entry in the list, and a calibration's next iterate makes up for a lost one.
        let is_light = matches!(
            command,
            Command::Change(
                _,
                Change::Revoke { .. } | Change::Reach { .. } | Change::Conclude { .. },
                _
            )
        );
        let (is_decision, is_restore) = (command.is_decision(), command.is_restore());
        let is_cancellation = matches!(command, Command::Cancel(..));
        let is_withdrawal = command.is_withdrawal();
        let is_drain = matches!(command, Command::Change(_, Change::Drain { .. }, _));
        let submitter =
            if let Command::Submit { user, .. } = &command { Some(user.clone()) } else { None };
        let removal = match &command {
            Command::Change(user, change @ Change::Remove { job, .. }, _) => {
                self.check_sure().is_err().then(|| (user.clone(), *job, change.clone()))
            }
            _ => None,
        };
        let recalled = self.recall_gradients(&command).await?;
        let applied = self.commit_for(by, command).await?;
        drop(recalled);
        // A silent machine may know of a later claim. A second removal finds nothing, and disclaims that.
        if let Some((user, job, change)) = removal
            && self.ledger.borrow().has_none_for(&user, job)
        {
            self.commit(Command::Change(user, change, None)).await?;
        }
        if let Applied::Submitted(job) = applied {
            self.attend(job);
            self.all_transcribed().await?;
            // Full disks keep no owner from a result that is saved.
            if !submitter.is_some_and(|user| self.is_safely_owned(&user, job)) {
                self.as_safe_as_inputs().await?;
            }
        } else if is_restore {
            self.all_transcribed().await?;
            self.as_safe_as_inputs().await?;
        } else if is_cancellation {
            self.as_safe_as_inputs().await?;
        } else if is_drain {
            // Nodes that differ on who is drained refuse one another's writes. A silent one is not awaited.
            let told = timeout(LEADER_PATIENCE * self.slack(), self.tell_all());
            _ = futures::join!(told, self.all_transcribed());
        } else if is_light {
            _ = self.all_transcribed().await;
        } else if is_decision {
            self.on_two_disks().await?;
        }
        if is_withdrawal {
            self.tell_all().await?;
        }
        Ok(applied)
    }

    /// The voters by this node's own log, which may be newer than anything that a leader has said.
    pub fn voter_addresses(&self) -> Vec<String> {
        self.raft().map_or(Vec::new(), |raft| standing(raft).1.into_values().collect())
    }

    async fn hold(&self, at_most: Duration, until: impl FnMut(&Ledger) -> bool) {
        _ = timeout(at_most, self.ledger.subscribe().wait_for(until)).await;
    }

    async fn beat(&self, mut beat: Beat) -> Result<View> {
        upgrades::check_version(&self.ledger.borrow(), &beat.member)?;
        // The leader's own has not travelled, and must be found as it was logged.
        beat.member = ebbtide_protocol::stored::as_all_know_it(beat.member)?;
        let boot = beat.member.boot;
        self.note_strays(&beat.member.address, &beat.transcripts);
        self.hear_witness(&beat);
        let had = self.grant_lease(&beat.member.address, beat.bulletin);
        if self.soft_state.lock().unwrap().hear(&beat) {
            self.news.notify_one();
        }
        if self.ledger.borrow().members.get(&beat.member.id) != Some(&beat.member) {
            // First, so that there is no moment at which it could be given a job or a result.
            let (address, is_drained) =
                (beat.member.address.clone(), self.ledger.borrow().is_drained(&beat.member));
            let brings_drain = beat.former.brings_drain(&self.ledger.borrow(), &beat.member);
            match brings_drain {
                Some(true) => _ = self.commit(Command::CarryDrain(address)).await?,
                Some(false) if is_drained => _ = self.commit(Command::LiftDrain(address)).await?,
                _ => {}
            }
            self.commit(Command::Join(beat.member.clone())).await?;
        }
        let seated = |epoch: &&Epoch| epoch.seats.iter().any(|seat| seat.boot == boot);
        let news = |ledger: &Ledger| {
            let epochs: BTreeSet<_> =
                ledger.epochs().filter(seated).map(|epoch| &epoch.id).collect();
            !epochs.into_iter().eq(beat.epochs.keys())
        };
        // In a large cluster, not every change of the members may set off a beat from each of them.
        let calm = beat.hold.min(if self.slack() > 1 { ROSTER_CALM } else { Duration::ZERO });
        if !calm.is_zero() {
            self.hold(calm, news).await;
        }
        let any_news = |ledger: &Ledger| ledger.members_stamp != beat.roster_stamp || news(ledger);
        tokio::select! {
            biased;
            () = self.hold(beat.hold - calm, any_news) => {}
            () = self.until_missed(boot) => {}
            () = self.until_bulletin_after(had) => {}
        }

        // First, since it vouches for all that is read after it.
        let bulletin = self.bulletin();
        let learners = learners(self.raft()?);
        let (committed, voters) = standing(self.raft()?);
        let is_sure = self.is_sure_for(&beat, voters.contains_key(&beat.member.id));
        let ledger = self.ledger.borrow();
        let soft_state = self.soft_state.lock().unwrap();
        let is_drained = |seat: &Seat| ledger.notices.drained.contains_key(&seat.address);
        let roles = ledger.jobs.iter().filter_map(|(&id, job)| {
            let epoch = job.epoch().filter(seated)?;
            let role = match epoch.seats[0].boot == boot {
                true if !beat.epochs.contains_key(&epoch.id) => {
                    allocation(&ledger, id, job, epoch, &soft_state)
                }
                true if epoch.seats.iter().any(is_drained) => Role::Move(MoveReason::Drain),
                true => soft_state.move_reason(epoch.id).map_or(Role::Follow, Role::Move),
                false => Role::Follow,
            };
            Some((epoch.id, role))
        });
        let me = ledger.members.get(&self.log.id());
        let is_ending =
            self.node.has_shared_disk() && me.is_some_and(|me| soft_state.is_leaving(me.boot));
        Ok(View {
            is_ending,
            unneeded: if is_sure { upgrades::unneeded(&ledger, &beat.member) } else { [].into() },
            is_sure,
            stamp: ledger.stamp,
            committed,
            voters,
            learners,
            group: GroupState::of(self.raft()?, self.voters, soft_state.intent),
            bulletin,
            withdrawn: ledger.history.withdrawn,
            roster: self.rosters.lock().unwrap().since(beat.roster_stamp, &ledger),
            roles: roles.collect(),
            busy: ledger.epochs().next().is_some(),
            handing_over: ledger
                .epochs()
                .flat_map(|e| &e.seats)
                .any(|s| is_ending || soft_state.is_leaving(s.boot)),
        })
    }

    fn attend(&self, job: JobId) {
        if self.soft_state.lock().unwrap().attend(job) {
            self.news.notify_one();
        }
    }

    fn result(&self, ledger: &Ledger, user: &str, job: JobId) -> Result<Option<Blob>> {
        let has_left = ledger.results.left.get(&job).is_some_and(|it| it.former.contains_key(user));
        if !ledger.jobs.contains_key(&job) && !ledger.saved.contains_key(&job) && !has_left {
            return ledger.withheld_from(user, job).map_or(Ok(None), |_| Err(Error::withheld(job)));
        }
        let status = self.status(ledger, user, job)?;
        match status.stage {
            // A result that was lost may have come back, which reading it will show.
            Stage::Saved | Stage::Failed(Error::Lost(_)) if status.was_saved => {
                Ok(ledger.result_of(job))
            }
            Stage::Failed(error) if !error.is_transient() => Err(error),
            Stage::Failed(error) => Err(Error::Rejected(format!("job {job} failed: {error}"))),
            _ => Err(Error::Rejected(format!("job {job} has not finished"))),
        }
    }
}

fn still_saving(mut status: Status) -> Status {
    (status.stage, status.note) = (Stage::Saving, Some(LONE_RECEIPT.into()));
    (status.was_saved, status.misfit, status.times.ended) = (false, None, None);
    status
}

fn standing(raft: &Raft) -> (Option<LogId>, BTreeMap<NodeId, String>) {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let group = metrics.membership_config.membership();
    let voters = group.voter_ids().filter_map(|id| Some((id, group.get_node(&id)?.addr.clone())));
    (metrics.last_applied, voters.collect())
}

fn learners(raft: &Raft) -> Vec<String> {
    let group = raft.metrics().borrow_watched().membership_config.clone();
    let group = group.membership();
    Vec::from_iter(
        group.non_write_voter_ids().filter_map(|id| Some(group.get_node(&id)?.addr.clone())),
    )
}

/// The voters that are neither coming nor going, and so can be counted on.
fn settled_voters(raft: &Raft) -> BTreeSet<NodeId> {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let groups = [&metrics.membership_config, &metrics.committed_membership_config];
    let configs = groups.iter().flat_map(|group| group.membership().get_joint_config());
    configs.cloned().reduce(|all, config| &all & &config).unwrap_or_default()
}

fn allocation(ledger: &Ledger, id: JobId, job: &Job, epoch: &Epoch, heard: &SoftState) -> Role {
    let blob = |upload| ledger.pinned(upload).expect("a live job's uploads stay pinned");
    Role::Lead(Box::new(Allocation {
        job: id,
        spec: job.spec.clone(),
        build: job.build(),
        blobs: job.spec.uploads().map(blob).collect(),
        seats: epoch.seats.iter().map(Seat::as_used).collect(),
        resume: epoch.resume.clone(),
        aside: job.later_checkpoint().map_or(Vec::new(), |_| job.aside.clone()),
        recoveries: job.epochs - 1,
        earlier: Spent::in_sweeps(&job.attempts),
        impatient: epoch.impatient,
        // What it shuns now it will have again, so a lack of memory here is not final.
        is_shrunk: epoch.is_shrunk || !job.blames.is_empty(),
        // All the machines beyond one cut count once.
        blames: job.blames.len().min(job.epochs as usize - 1),
        disk_bytes: heard.roomiest_disk(ledger),
        has_awaited_room: heard.disks.has_awaited_room(heard.detector.now, id),
        causes: job.setbacks.iter().map(|setback| setback.cause).collect(),
    }))
}
