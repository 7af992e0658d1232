//! Failures, told apart by what a caller should do about them.

use crate::limits;
use ebbtide_contract::ModelFailure;
use ebbtide_persist::{Verdict, is_full};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt::Display;
use std::io;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    /// The job itself is wrong, was refused, failed or was cancelled.
    #[error(transparent)]
    Job(ebbtide_contract::Error),
    /// The job is past a limit, or the cluster has not the machines for it.
    #[error("{0}")]
    Refused(String),
    /// The request is wrong, or is not allowed.
    #[error("{0}")]
    Rejected(String),
    /// Every copy of something stored is damaged or gone.
    #[error("{0}")]
    Lost(String),
    /// A node, a disk or a link failed. Another attempt may succeed.
    #[error("{0}")]
    Unavailable(String),
    /// A disk is full.
    #[error("{0}")]
    Full(String),
}

/// Begins the words of [`Error::deferred`].
const DEFERRED: &str = "try again: ";

pub type Result<T, E = Error> = std::result::Result<T, E>;

impl Error {
    pub const CANCELLED: Self = Self::Job(ebbtide_contract::Error::Cancelled);

    pub fn unavailable(reason: impl Display) -> Self {
        Self::Unavailable(reason.to_string())
    }

    pub fn rejected(reason: impl Display) -> Self {
        Self::Rejected(reason.to_string())
    }

    pub fn no_leader() -> Self {
        Self::unavailable(
            "no leader can be reached: most of the controllers must be up, and a new cluster \
             needs all its first controllers",
        )
    }

    pub fn busy() -> Self {
        Self::unavailable("the controllers have more requests than they can answer")
    }

    /// A leader's own word that it cannot answer yet, which casts no doubt on its lead.
    pub fn deferred(reason: impl Display) -> Self {
        Self::Unavailable(format!("{DEFERRED}{reason}"))
    }

    pub fn is_deferred(&self) -> bool {
        matches!(self, Self::Unavailable(words) if words.starts_with(DEFERRED))
    }

    /// The same, while it waits for machines that may know better.
    pub fn unheard(machines: &BTreeSet<String>, since: &str) -> Self {
        let mut names = Vec::from_iter(machines.iter().map(String::as_str)).join(", ");
        abridge(&mut names, limits::MESSAGE_BYTES / 8);
        Self::deferred(format_args!("the cluster has not heard from {names} since {since}"))
    }

    pub fn no_job(job: crate::JobId) -> Self {
        Self::Rejected(format!("there is no job {job} of yours on this cluster"))
    }

    pub fn withheld(job: crate::JobId) -> Self {
        Self::Rejected(format!(
            "{}: it was removed in a life of the cluster that an older disk did not know. Its files \
             are kept until `ebbtide remove` is repeated, and `ebbtide remove --undo` brings it back",
            Self::no_job(job)
        ))
    }

    pub fn revoked() -> Self {
        Self::rejected("the token has been revoked: ask for a new file")
    }

    pub fn unknown_issuer() -> Self {
        Self::rejected(
            "the token is from before this cluster was reinstalled, or first started, and may have \
             been revoked: ask for a new file",
        )
    }

    /// Cuts its words to a length that the ledger can keep. A model chooses them.
    pub fn abridge(&mut self) {
        use ebbtide_contract::Error as Job;
        let words = match self {
            Self::Refused(words)
            | Self::Rejected(words)
            | Self::Lost(words)
            | Self::Unavailable(words)
            | Self::Full(words)
            | Self::Job(
                Job::Invalid(words)
                | Job::Machine(words)
                | Job::TooLarge(words)
                | Job::Backlog(words)
                | Job::Full(words)
                | Job::Link { cause: words, .. }
                | Job::Checkpoint { cause: words, .. },
            ) => words,
            Self::Job(Job::Model(failure)) => {
                return abridge_failure(failure);
            }
            Self::Job(Job::Refused(_) | Job::Cancelled) => return,
        };
        abridge(words, limits::MESSAGE_BYTES);
    }

    pub fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable(_))
    }
}

pub fn abridge_failure(ModelFailure { message, site, .. }: &mut ModelFailure) {
    site.iter_mut().for_each(|site| abridge(site, limits::MESSAGE_BYTES / 8));
    abridge(message, limits::MESSAGE_BYTES);
}

/// Keeps both ends of a text that is too long, since a cause is told last.
pub fn abridge(text: &mut String, bytes: usize) {
    const GAP: &str = " [...] ";
    if text.len() > bytes {
        let kept = (bytes - GAP.len()) / 2;
        let head = &text[..text.floor_char_boundary(kept)];
        let tail = &text[text.ceil_char_boundary(text.len() - kept)..];
        *text = [head, GAP, tail].concat();
    }
}

impl From<ebbtide_contract::Error> for Error {
    fn from(error: ebbtide_contract::Error) -> Self {
        match error {
            ebbtide_contract::Error::Machine(reason) => Self::Unavailable(reason),
            ebbtide_contract::Error::Link { .. } | ebbtide_contract::Error::Checkpoint { .. } => {
                Self::unavailable(error)
            }
            ebbtide_contract::Error::TooLarge(why) | ebbtide_contract::Error::Backlog(why) => {
                Self::Refused(why)
            }
            ebbtide_contract::Error::Full(why) => Self::Full(why),
            own => Self::Job(own),
        }
    }
}

impl From<ebbtide_store::Error> for Error {
    fn from(error: ebbtide_store::Error) -> Self {
        match error {
            ebbtide_store::Error::Full(_) => Self::Full(error.to_string()),
            ebbtide_store::Error::Lost(_) => Self::Lost(error.to_string()),
            ebbtide_store::Error::Failing(reason) | ebbtide_store::Error::Unavailable(reason) => {
                Self::Unavailable(reason)
            }
        }
    }
}

/// Says which file or address an I/O error is about.
pub trait At<T> {
    fn at(self, place: impl Display) -> Result<T>;
    /// For what a node cannot start without. It waits unless the error is [`Error::Rejected`].
    fn needed_at(self, place: impl Display) -> Result<T>;
}

impl<T, E: Into<io::Error>> At<T> for Result<T, E> {
    fn at(self, place: impl Display) -> Result<T> {
        self.map_err(Into::into).map_err(|error| match is_full(&error) {
            true => ebbtide_store::Error::Full(place.to_string()).into(),
            false => Error::Unavailable(format!("{place}: {error}")),
        })
    }

    fn needed_at(self, place: impl Display) -> Result<T> {
        match self.map_err(Into::into) {
            Err(error) if Verdict::of(&error) != Verdict::Wait => {
                Err(Error::Rejected(format!("{place}: {error}")))
            }
            other => other.at(place),
        }
    }
}
