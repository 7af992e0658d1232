//! What nodes ask of the leader.

use super::beats::Beat;
use super::ledger::{
    Applied, Boot, Cause, Command, Job, Ledger, Member, Moment, NodeId, Report, Setback, Stamp,
};
use super::raft::until_leading;
use super::transcription::LONE_RECEIPT;
use super::voters::GroupState;
use super::{Controller, Raft};
use crate::metrics::METRICS;
use bytes::Bytes;
use ebbtide_protocol::timeouts::{
    ARCHIVE_INTERVAL, DOUBTFUL, HINT_KEPT, LEADER_PATIENCE, TICK, TURN_PATIENCE,
};
use ebbtide_protocol::tokens::{Bearer, Revoked};
use ebbtide_protocol::{
    Change, Drain, Error, JobId, Machine, Result, Spec, Stage, Status, Upload, Users, wire,
};
use ebbtide_store::{Blob, Group, Hash};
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
            LeaderRequest::Fates(groups, since) => wire::encode(&self.fates(groups, since)),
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
                    disk: soft_state.disk_of(member.boot),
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
            LeaderRequest::Ledger => wire::encode(&self.ledger_for_a_backup().await),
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

    pub(super) async fn hold(&self, at_most: Duration, until: impl FnMut(&Ledger) -> bool) {
        _ = timeout(at_most, self.ledger.subscribe().wait_for(until)).await;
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

/// The voters that are neither coming nor going, and so can be counted on.
fn settled_voters(raft: &Raft) -> BTreeSet<NodeId> {
    let metrics = raft.metrics();
    let metrics = metrics.borrow_watched();
    let groups = [&metrics.membership_config, &metrics.committed_membership_config];
    let configs = groups.iter().flat_map(|group| group.membership().get_joint_config());
    configs.cloned().reduce(|all, config| &all & &config).unwrap_or_default()
}
