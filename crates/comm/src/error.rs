//! Why a job stops early: a model's own mistake, or a machine's fault.

use crate::Worker;
use ebbtide_ir::{DType, Rank, Site};
use serde::{Deserialize, Serialize};
use std::fmt;

/// How many ranks a message names before it gives a count instead.
const NAMED: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Halt {
    /// Every worker is told the same one, on every run.
    Model(Box<Error>),
    /// What a rank passed to [`Endpoint::fail`](crate::Endpoint::fail). Every worker is told.
    Failed(Vec<u8>),
    /// Other workers may not be told. Running again may succeed.
    Fault(Fault),
}

impl From<Error> for Halt {
    fn from(error: Error) -> Self {
        Self::Model(Box::new(error))
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Fault {
    #[error("the link to worker {} failed: {cause}", peer.0)]
    Link { peer: Worker, cause: String },
    #[error("messages or their record could not be kept on disk: {0}")]
    Disk(String),
    #[error("the disk has no room for messages or their record: {0}")]
    Full(String),
    #[error("kept payloads could not be used: {0}")]
    Kept(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The likely cause comes first. `ended` is a rank that it waits for in vain.
    #[error("deadlock:{}{}", Lines(stuck), Lines(ended.as_slice()))]
    Deadlock { stuck: Vec<Stuck>, ended: Option<Ended> },
    #[error("mismatched collectives:{}", Lines(.0))]
    Mismatch(Vec<UnfinishedSum>),
    #[error("{sent} sent a message with tag {tag} that rank {} never received", destination.0)]
    Unreceived { sent: Place, destination: Rank, tag: i64 },
    #[error(
        "rank {} leaves more than {limit} bytes of messages waiting; {sent} sent the oldest. \
         Receive them all, and sooner, or give the job more memory", destination.0
    )]
    Backlog { sent: Place, destination: Rank, limit: usize },
    #[error("truncated receive: {at} has room for {room} elements, but {sent} sent {count}")]
    Truncated { at: Place, room: usize, sent: Place, count: usize },
    #[error(
        "{at} expects {expected:?} elements, but {sent} sent {found:?} elements; give the receive that `dtype`"
    )]
    WrongType { at: Place, expected: DType, sent: Place, found: DType },
    #[error(
        "{at} receives what {sent} sent, and only one of them is inside a function with a custom \
         rule, so the derivative would be lost. Move both ends to the same side"
    )]
    CrossesRule { at: Place, sent: Place },
    #[error("{stops} stops its time loop, but rank {} goes on", goes_on.0)]
    Disagreement { stops: Place, goes_on: Rank },
    #[error("{at} {misuse}")]
    Misuse { at: Place, misuse: Misuse },
}

/// A mistake that one rank can see by itself.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Misuse {
    #[error("names rank {peer}, but the job has {ranks} ranks")]
    Peer { peer: i64, ranks: usize },
    #[error("uses the negative tag {0}")]
    Tag(i64),
    #[error("sends {count} elements, where 0 to {most} are possible")]
    Count { count: i64, most: usize },
    #[error("uses a request that is not open: it was waited for already, or never made")]
    Request,
    #[error("waits for a request that was posted with another communicator or tag")]
    Channel,
    #[error(
        "leaves more requests open than fit in the {0} bytes planned for them; wait for each one"
    )]
    Abandoned(usize),
    #[error("sends {0} elements or more in one step, past its communicator's bound of {1}")]
    SentPastBound(u64, u64),
    #[error("receives {0} elements or more in one step, past its communicator's bound of {1}")]
    ReceivedPastBound(u64, u64),
    #[error("shares a sum with a custom function; wait inside one for what is started inside it")]
    CrossesRule,
    #[error("starts a sum over a group that it is not in, or that repeats a rank")]
    Group,
    #[error("asks for {asked} totals of a sum, where {possible} are possible")]
    Totals { asked: usize, possible: usize },
    #[error("makes more than {0} messages or requests in one step")]
    TooMany(u32),
    #[error("communicates differently when its step is repeated")]
    Diverged,
}

/// Where and when a rank did something.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub rank: Rank,
    /// The step within its time loop, if it was in one.
    pub step: Option<u64>,
    /// The model's `file:line`.
    pub line: String,
    /// Only the rank's own worker can turn this into `line`.
    pub(crate) site: Site,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("rank {} has ended that step", .0.0)]
pub struct Ended(pub Rank);

/// A rank that cannot move.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stuck {
    pub at: Place,
    pub awaits: Awaited,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Awaited {
    /// `None` stands for any.
    Message {
        source: Option<Rank>,
        tag: Option<i64>,
    },
    /// One of several requests, whose named sources these are.
    OneOf(Vec<Rank>),
    /// A sum that these ranks have not started.
    Sum(Vec<Rank>),
    Cotangent(Rank),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnfinishedSum {
    /// The lowest rank that started it.
    pub started: Place,
    pub totals: usize,
    pub missing: Vec<Rank>,
}

impl Fault {
    pub(crate) fn of_disk(error: &std::io::Error) -> Self {
        let kind = if ebbtide_persist::is_full(error) { Self::Full } else { Self::Disk };
        kind(error.to_string())
    }
}

impl Place {
    pub(crate) fn new(rank: Rank, step: Option<u32>, site: Site) -> Self {
        let step = step.map(|step| u64::from(step) + u64::from(site.later));
        Self { rank, step, line: String::new(), site }
    }
}

impl Error {
    /// Follows who waits for whom from the first rank. The cause is where that chain ends.
    pub(crate) fn deadlock(mut rest: Vec<Stuck>) -> Self {
        let mut stuck: Vec<Stuck> = Vec::new();
        let mut next = rest.first().map(|first| first.at.rank);
        while let Some(index) = rest.iter().position(|other| Some(other.at.rank) == next) {
            next = rest[index].awaits.first_rank();
            stuck.push(rest.remove(index));
        }
        let cycle = stuck.iter().position(|other| Some(other.at.rank) == next);
        let cause = cycle.unwrap_or(stuck.len().saturating_sub(1));
        stuck.rotate_left(cause);
        stuck.extend(rest);
        Self::Deadlock { stuck, ended: next.filter(|_| cycle.is_none()).map(Ended) }
    }

    /// The place to look at first.
    pub fn place(&self) -> Place {
        self.clone().places_mut().swap_remove(0).clone()
    }

    pub(crate) fn places_mut(&mut self) -> Vec<&mut Place> {
        match self {
            Self::Deadlock { stuck, .. } => stuck.iter_mut().map(|stuck| &mut stuck.at).collect(),
            Self::Mismatch(sums) => sums.iter_mut().map(|sum| &mut sum.started).collect(),
            Self::Unreceived { sent, .. } | Self::Backlog { sent, .. } => vec![sent],
            Self::Truncated { at, sent, .. }
            | Self::WrongType { at, sent, .. }
            | Self::CrossesRule { at, sent } => vec![at, sent],
            Self::Disagreement { stops: at, .. } | Self::Misuse { at, .. } => vec![at],
        }
    }
}

impl Awaited {
    fn first_rank(&self) -> Option<Rank> {
        match self {
            Self::Message { source, .. } => *source,
            Self::OneOf(ranks) | Self::Sum(ranks) => ranks.first().copied(),
            Self::Cotangent(rank) => Some(*rank),
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "rank {}", self.rank.0)?;
        if let Some(step) = self.step {
            write!(f, " in step {step}")?;
        }
        write!(f, " at {}", self.line)
    }
}

impl fmt::Display for Stuck {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} waits for ", self.at)?;
        match &self.awaits {
            Awaited::Message { source, tag } => {
                match source {
                    Some(source) => write!(f, "a message from rank {}", source.0)?,
                    None => write!(f, "a message from any rank")?,
                }
                tag.map_or(Ok(()), |tag| write!(f, " with tag {tag}"))
            }
            Awaited::OneOf(ranks) if ranks.is_empty() => write!(f, "one of several requests"),
            Awaited::OneOf(ranks) => write!(f, "one of several requests, from {}", Ranks(ranks)),
            Awaited::Sum(ranks) => write!(f, "{} to join a collective", Ranks(ranks)),
            Awaited::Cotangent(rank) => write!(f, "an adjoint message from rank {}", rank.0),
        }
    }
}

impl fmt::Display for UnfinishedSum {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (started, totals, missing) = (&self.started, self.totals, Ranks(&self.missing));
        write!(f, "{started} starts a collective of length {totals} without {missing}")
    }
}

struct Ranks<'a>(&'a [Rank]);

impl fmt::Display for Ranks<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let named: Vec<_> = self.0.iter().take(NAMED).map(|rank| rank.0.to_string()).collect();
        write!(f, "rank{} {}", if named.len() == 1 { "" } else { "s" }, named.join(", "))?;
        if self.0.len() > NAMED {
            write!(f, " and {} more", self.0.len() - NAMED)?;
        }
        Ok(())
    }
}

struct Lines<'a, T>(&'a [T]);

impl<T: fmt::Display> fmt::Display for Lines<'_, T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().take(NAMED).try_for_each(|line| write!(f, "\n  {line}"))?;
        if self.0.len() > NAMED {
            write!(f, "\n  and {} more", self.0.len() - NAMED)?;
        }
        Ok(())
    }
}
