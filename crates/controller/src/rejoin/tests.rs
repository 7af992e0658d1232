use super::*;
use crate::ledger::Stamp;
use crate::log::tests::{File, entry, log_id};
use crate::raft::{Entry, Membership};
use crate::{Controller, Message, Probe};
use async_trait::async_trait;
use bytes::Bytes;
use ebbtide_protocol::timeouts::REJOIN_GRACE;
use ebbtide_protocol::{Error, Result, wire};
use ebbtide_store::{self as store, Blob, Group};
use openraft::raft::{AppendEntriesRequest, VoteRequest};
use openraft::storage::{RaftLogStorage, RaftLogStorageExt};
use openraft::{BasicNode, EntryPayload};
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

const ME: NodeId = 1;

/// The nodes that answer a survey. The controllers are `a`, which is this one, `b` and `c`.
struct Others(BTreeMap<&'static str, RaftStatus>);

fn record() -> ClusterRecord {
    let addresses = |all: &str| all.chars().map(String::from).collect();
    ClusterRecord {
        committed: None,
        controllers: addresses("abc"),
        members: addresses("abcd"),
        seats: 3,
    }
}

fn status(last: Option<u64>, heard: Option<u64>) -> RaftStatus {
    let record = ClusterRecord { committed: heard.map(|index| log_id(1, index)), ..record() };
    let last_entry = last.map(|index| log_id(1, index));
    RaftStatus { id: 0, ledger: Some(7), vote: Some(Vote::new(4, ME)), last_entry, record }
}

#[async_trait]
impl Environment for Others {
    fn address(&self) -> &str {
        "a"
    }

    fn wall_clock(&self) -> Duration {
        Duration::ZERO
    }

    fn has_shared_disk(&self) -> bool {
        false
    }

    async fn request(&self, address: &str, _: Request, _: Duration) -> Result<Bytes> {
        self.0.get(address).map(wire::encode).ok_or_else(Error::no_leader)
    }

    async fn probe(&self, _: &str, _: Request, _: Duration) -> Probe {
        Probe::Unanswered
    }

    async fn keep(&self, _: Blob, _: Bytes) -> Result<()> {
        Err(Error::no_leader())
    }

    async fn keep_log(&self, _: Group, _: u64, _: Bytes) -> Result<()> {
        Err(Error::no_leader())
    }

    fn store(&self) -> store::Store {
        unreachable!("only a leader reads the store")
    }

    fn outsiders(&self) -> Vec<String> {
        Vec::new()
    }

    fn everyone(&self) -> Vec<String> {
        record().members
    }

    fn random(&self) -> u64 {
        1
    }

    async fn read_kept(&self, _: Blob, _: &str) -> Result<Bytes> {
        Err(Error::no_leader())
    }

    async fn is_safe(&self, _: Blob) -> bool {
        unreachable!()
    }

    async fn unheld(&self, _: &[Blob]) -> Option<(Stamp, BTreeMap<Group, store::Error>)> {
        None
    }
}

/// Comes back with a log that ends at entry 2.
async fn restarted(
    others: impl IntoIterator<Item = (&'static str, RaftStatus)>,
) -> Arc<Controller> {
    let file = File::default();
    file.log(ME).blocking_append((0..3).map(|index| entry(1, index))).await.unwrap();
    started_from(&file, others).await
}

async fn started_from(
    file: &File,
    others: impl IntoIterator<Item = (&'static str, RaftStatus)>,
) -> Arc<Controller> {
    let own = status(file.copy().log(0).last().map(|last| last.index), None);
    let others = Others(others.into_iter().chain([("a", own)]).collect());
    let life = tokio::sync::watch::channel(crate::ledger::Life::FIRST).1;
    let controller = Arc::new(Controller::new(file.copy().log(0), Arc::new(others), 3, life));
    let running = controller.clone();
    tokio::spawn(async move { running.run(async { None }, record).await });
    sleep(REJOIN_GRACE / 2).await;
    controller
}

async fn hears_a_candidate(controller: &Controller, last: u64) -> bool {
    let request = VoteRequest::new(Vote::new(9, 3), Some(log_id(1, last)));
    controller.receive(ME, Message::Vote(request)).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn an_old_disk_helps_to_elect_no_log_that_is_shorter_than_another_controllers() {
    let controller = restarted([("b", status(Some(8), None)), ("c", status(Some(2), None))]).await;
    assert_eq!(controller.log.vote(), Some(Vote::new(5, ME)), "it may have led in term 4");
    assert!(!hears_a_candidate(&controller, 7).await);
    assert!(hears_a_candidate(&controller, 8).await);
}

#[tokio::test(start_paused = true)]
async fn nor_one_that_lacks_what_any_node_has_heard_to_be_committed() {
    let controller = restarted([("c", status(Some(2), None)), ("d", status(None, Some(8)))]).await;
    sleep(REJOIN_GRACE).await;
    assert!(!hears_a_candidate(&controller, 7).await);
    assert!(hears_a_candidate(&controller, 8).await);
}

#[tokio::test(start_paused = true)]
async fn it_waits_a_while_for_a_silent_controller_and_for_good_without_a_majority() {
    let controller = restarted([("c", status(Some(2), None))]).await;
    assert!(!hears_a_candidate(&controller, 2).await);
    sleep(REJOIN_GRACE).await;
    assert!(hears_a_candidate(&controller, 2).await);

    let controller = restarted([]).await;
    sleep(100 * REJOIN_GRACE).await;
    assert!(!hears_a_candidate(&controller, 2).await);
}

/// As joining another life leaves it.
async fn emptied() -> File {
    let file = File::default();
    let mut log = file.log(ME);
    log.save_vote(&Vote::new(2, ME)).await.unwrap();
    log.blocking_append((0..3).map(|index| entry(1, index))).await.unwrap();
    log.forget("a").unwrap();
    file.copy()
}

#[tokio::test(start_paused = true)]
async fn a_log_that_was_emptied_under_its_id_votes_as_warily_as_an_old_disk() {
    let controller = started_from(&emptied().await, [("b", status(Some(8), None))]).await;
    sleep(REJOIN_GRACE).await;
    assert_eq!((controller.log.id(), controller.log.last()), (ME, None));
    assert!(controller.term() > Some(5), "the silent one may have seen it lead in the next term");
    assert!(!hears_a_candidate(&controller, 7).await);
    assert!(hears_a_candidate(&controller, 8).await);
}

/// Raft takes each list of voters that it is sent for the present one.
#[tokio::test(start_paused = true)]
async fn nor_does_it_lead_by_a_list_of_voters_that_it_passes_on_its_way() {
    for (longest, may_lead) in [(8, false), (0, true)] {
        let others = ["b", "c"].map(|it| (it, status(Some(longest), None)));
        let controller = started_from(&emptied().await, others).await;
        let alone = Membership::from(BTreeMap::from([(ME, BasicNode::new("a"))]));
        let append = AppendEntriesRequest {
            vote: Vote::new_committed(9, 2),
            prev_log_id: None,
            entries: vec![Entry { log_id: log_id(1, 0), payload: EntryPayload::Membership(alone) }],
            leader_commit: None,
        };
        controller.receive(ME, Message::Append(append)).await.unwrap();
        let raft = controller.raft().unwrap();
        let leads = tokio::time::timeout(20 * REJOIN_GRACE, crate::raft::until_leading(raft));
        assert_eq!(leads.await.is_ok(), may_lead);
    }
}

/// Raft has threads of its own, so it can stop just after the branch that would end the node is polled.
#[test]
fn every_chore_yields_once_raft_has_stopped() {
    let (tell, told) = std::sync::mpsc::channel();
    let poll = async move {
        let controller = restarted(["b", "c"].map(|it| (it, status(Some(2), None)))).await;
        let raft = controller.raft().unwrap();
        raft.shutdown().await.unwrap();
        tell.send(tokio::time::timeout(REJOIN_GRACE, controller.do_chores(raft)).await)
    };
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build().unwrap();
    std::thread::spawn(move || runtime.block_on(poll));
    assert!(told.recv_timeout(Duration::from_secs(60)).is_ok(), "a chore spins");
}
