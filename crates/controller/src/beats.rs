//! A node's beat, which tells the leader how it stands, and the view that it gets back.

use super::ledger::{
    Boot, Cause, Checkpoint, Command, Epoch, Job, Ledger, Member, Moment, NodeId, Seat, Stamp,
};
use super::raft::LogId;
use super::roster::RosterDelta;
use super::schedule::SoftState;
use super::voters::GroupState;
use super::{Bulletin, Controller, MoveReason, Raft, upgrades};
use ebbtide_contract::DiskSpace;
use ebbtide_contract::Progress;
use ebbtide_protocol::timeouts::ROSTER_CALM;
use ebbtide_protocol::{JobId, Result, Spec, Spent, Stage};
use ebbtide_store::{Backlog, Blob, Group};
use openraft::async_runtime::WatchReceiver;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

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
    #[serde(default)]
    pub is_in_memory: bool,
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
    /// Whether the ledger has yet to note who those are. Until it has, no time limit makes a node sure.
    #[serde(default)]
    pub has_unlogged_doubt: bool,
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
    /// By seat, as last heard.
    #[serde(default)]
    pub disks: Vec<DiskSpace>,
    /// Whether it has gone on finding disks full for as long as a job waits.
    pub has_awaited_room: bool,
    /// What has interrupted it since it last gained ground.
    pub causes: Vec<Cause>,
}

impl Controller {
    /// The voters by this node's own log, which may be newer than anything that a leader has said.
    pub fn voter_addresses(&self) -> Vec<String> {
        self.raft().map_or(Vec::new(), |raft| standing(raft).1.into_values().collect())
    }

    pub(super) async fn beat(&self, mut beat: Beat) -> Result<View> {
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
            self.keep_the_version(&beat.member).await?;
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
        let has_unlogged_doubt = !is_sure && !self.has_logged_its_doubt();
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
            has_unlogged_doubt,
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
        disks: epoch.seats.iter().map(|seat| heard.disk_of(seat.boot)).collect(),
        has_awaited_room: heard.disks.has_awaited_room(heard.detector.now, id),
        causes: job.setbacks.iter().map(|setback| setback.cause).collect(),
    }))
}
