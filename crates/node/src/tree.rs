//! How the lead's tasks reach an epoch's seats, and their answers come back.
//!
//! The lead cuts the other seats into a fixed number of branches, and calls only the first of each.
//! That one does the same with the rest of its branch. So no node makes more calls in a large epoch
//! than in a small one. The tree is never mended, since the loss of any seat ends the epoch.

use super::epoch_error::EpochError;
use super::worker_group::Task;
use super::{Node, Request};
use bytes::Bytes;
use ebbtide_controller::ledger::{Boot, Cause, Stamp};
use ebbtide_protocol::timeouts::{RELAY_PATIENCE, REPORT_PATIENCE, TASK_PATIENCE};
use ebbtide_protocol::{Result, wire};
use futures::stream::{FuturesUnordered, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;
use tokio::time::Instant;

/// Two levels reach a thousand seats.
pub const FAN_OUT: usize = 32;

/// Some seats, and their tasks, which are all of one kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Branch {
    /// The number of tasks that must not be done twice.
    pub turn: Option<u64>,
    pub seats: Vec<Place>,
    /// One for each seat, or one for all.
    pub tasks: Vec<Task>,
}

/// A branch as it travels. What several of its tasks hold, such as a program, is sent once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedBranch {
    emptied: Branch,
    distinct: Vec<Bytes>,
    /// Which of those goes in each of the tasks' [`parts`](Task::parts).
    places: Vec<usize>,
}

impl PackedBranch {
    fn new(mut emptied: Branch) -> Self {
        let (mut distinct, mut known) = (Vec::new(), HashMap::new());
        let place = |part: &mut Bytes| {
            let part = std::mem::take(part);
            *known.entry((part.as_ptr(), part.len())).or_insert_with(|| {
                distinct.push(part);
                distinct.len() - 1
            })
        };
        let places = emptied.tasks.iter_mut().flat_map(Task::parts).map(place).collect();
        Self { emptied, distinct, places }
    }

    pub fn unpack(self) -> Branch {
        let Self { mut emptied, distinct, places } = self;
        let parts = emptied.tasks.iter_mut().flat_map(Task::parts);
        parts.zip(places).for_each(|(part, place)| *part = distinct[place].clone());
        emptied
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Place {
    pub seat: usize,
    pub boot: Boot,
    pub address: String,
}

/// A failure, and the seat that met with it.
pub type SeatError = (usize, EpochError);

impl Task {
    pub fn is_numbered(&self) -> bool {
        matches!(self, Self::Spawn(..) | Self::Run(_) | Self::Propose | Self::Capture(_))
    }

    /// Whether it is large and the same for every seat, and so is sent once to a branch.
    pub fn is_common(&self) -> bool {
        matches!(self, Self::Configure(_) | Self::Run(_))
    }

    /// Those that other seats' tasks may have too.
    fn parts(&mut self) -> Vec<&mut Bytes> {
        match self {
            Self::Fetch(inputs) => {
                inputs.values_mut().flat_map(|(_, it)| &mut it.enclosed).collect()
            }
            Self::Start(start) => {
                start.portions.values_mut().flat_map(|it| it.classes.values_mut()).collect()
            }
            _ => Vec::new(),
        }
    }

    /// Whether a sound node answers within moments, and may be asked again.
    fn is_prompt(&self) -> bool {
        matches!(self, Self::Report { .. } | Self::Diagnose)
    }
}

impl Node {
    /// Does the first task of a branch, and passes the others on.
    pub(super) async fn relay(
        &self,
        epoch: Stamp,
        Branch { turn, seats, tasks }: Branch,
    ) -> Result<Vec<Bytes>, SeatError> {
        let calls = branches(seats.len(), self.host.fan_out()).map(|part| {
            // This node has counted the turn already, when it was given the branch.
            let turn = turn.filter(|_| part.start > 0);
            let tasks = if tasks.len() == 1 { &tasks[..] } else { &tasks[part.clone()] }.to_vec();
            self.call_branch(epoch, Branch { turn, seats: seats[part].to_vec(), tasks })
        });
        in_order(Vec::from_iter(calls)).await
    }

    /// Gives each seat's answer, encoded.
    pub(super) async fn call_branch(
        &self,
        epoch: Stamp,
        mut branch: Branch,
    ) -> Result<Vec<Bytes>, SeatError> {
        let Place { seat, boot, address } = branch.seats[0].clone();
        let (is_prompt, turn) = (branch.tasks[0].is_prompt(), branch.turn);
        // Whoever is nearest to a silent seat gives up first, and so names the right one.
        let levels = height(branch.seats.len(), self.host.fan_out());
        let patience =
            if is_prompt { REPORT_PATIENCE } else { TASK_PATIENCE } + RELAY_PATIENCE * levels;
        let task = if levels == 0 {
            branch.tasks.remove(0)
        } else {
            Task::Relay(PackedBranch::new(branch))
        };
        let call = async |task| {
            let (asked, request) = (Instant::now(), Request::WorkerGroup { epoch, turn, task });
            let answer = self.calls.send_within(&address, request, patience).await;
            answer.map_err(|error| (error, asked.elapsed()))
        };
        let again = is_prompt.then(|| task.clone());
        let answer = match (call(task).await, again) {
            // One reset connection is no verdict, nor is a silence that this node slept through.
            (Err((_, took)), Some(task)) if !is_about(took, patience) => call(task).await,
            (answer, _) => answer,
        };
        match answer {
            Ok(answer) if levels == 0 => opened::<()>(seat, &answer).map(|()| vec![answer]),
            Ok(answers) => opened(seat, &answers)?,
            Err((error, _)) => {
                Err((seat, EpochError::setback(Cause::Blame { by: self.me.boot, on: boot }, error)))
            }
        }
    }
}

/// As `()`, it reads only whether the seat has failed.
pub fn opened<T: DeserializeOwned>(seat: usize, answer: &[u8]) -> Result<T, SeatError> {
    let answer = wire::decode(answer).unwrap_or_else(|error| Err(EpochError::from(error)));
    answer.map_err(|failure| (seat, failure))
}

/// Joins the branches' answers, or gives the first failure without waiting for the rest.
pub async fn in_order<T>(
    calls: Vec<impl Future<Output = Result<Vec<T>, SeatError>>>,
) -> Result<Vec<T>, SeatError> {
    let open = FuturesUnordered::new();
    for (place, call) in calls.into_iter().enumerate() {
        open.push(async move { call.await.map(|answers| (place, answers)) });
    }
    let mut all: Vec<_> = open.try_collect().await?;
    all.sort_by_key(|(place, _)| *place);
    Ok(all.into_iter().flat_map(|(_, answers)| answers).collect())
}

/// The first of so many seats alone, and the rest in at most `fan_out` runs.
pub fn branches(seats: usize, fan_out: usize) -> impl Iterator<Item = Range<usize>> {
    let len = (seats - 1).div_ceil(fan_out).max(1);
    let rest = (1..seats).step_by(len).map(move |first| first..seats.min(first + len));
    std::iter::once(0..1).chain(rest)
}

/// How many times a task is passed on in a branch of so many seats.
fn height(seats: usize, fan_out: usize) -> u32 {
    if seats == 1 { 0 } else { 1 + height((seats - 1).div_ceil(fan_out), fan_out) }
}

fn is_about(elapsed: Duration, expected: Duration) -> bool {
    (expected..expected + Duration::from_secs(1)).contains(&elapsed)
}

#[test]
fn branches_hold_every_seat_once_and_are_lower_than_their_tree() {
    for (seats, fan_out) in (2..1100).flat_map(|seats| [(seats, 2), (seats, FAN_OUT)]) {
        let all = Vec::from_iter(branches(seats, fan_out));
        assert!(all.len() <= 1 + fan_out && all.iter().cloned().flatten().eq(0..seats));
        assert!(all.iter().all(|branch| height(branch.len(), fan_out) < height(seats, fan_out)));
    }
    assert_eq!([33, 34, 1000].map(|seats| height(seats, FAN_OUT)), [1, 2, 2]);
}
