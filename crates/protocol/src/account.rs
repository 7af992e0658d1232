//! Users as an operator sees them: what each is allowed, and what each has.

use crate::credentials::{ADMIN, NAMESAKE};
use crate::{Error, JobId, Result, limits};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Stands for every user, among those with whom jobs are shared.
pub const EVERYONE: &str = "everyone";

/// What a user may have. What is `None` is left to the cluster's default, and `u64::MAX` is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Allowance {
    /// A busy cluster is shared in proportion to these.
    pub weight: Option<u32>,
    /// Unfinished jobs.
    pub jobs: Option<u64>,
    /// Results, and what unfinished jobs read and will write. Copies are not counted.
    pub storage_bytes: Option<u64>,
    /// How long a result is kept after it was last asked for.
    pub keep_s: Option<u64>,
}

impl Allowance {
    pub fn or(self, default: Self) -> Self {
        Self {
            weight: self.weight.or(default.weight),
            jobs: self.jobs.or(default.jobs),
            storage_bytes: self.storage_bytes.or(default.storage_bytes),
            keep_s: self.keep_s.or(default.keep_s),
        }
    }

    pub fn settled(self) -> Terms {
        let limit = |given: Option<u64>| given.filter(|&limit| limit != u64::MAX);
        Terms {
            weight: self.weight.unwrap_or(1),
            jobs: self.jobs.unwrap_or(limits::UNFINISHED_JOBS_OF_A_USER),
            storage_bytes: limit(self.storage_bytes),
            keep_s: limit(self.keep_s),
        }
    }
}

/// An [`Allowance`] with the defaults filled in. `None` is no limit.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terms {
    pub weight: u32,
    pub jobs: u64,
    pub storage_bytes: Option<u64>,
    pub keep_s: Option<u64>,
}

/// What another user may do with one's jobs. Only an owner removes a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    Read,
    /// Read them too.
    Cancel,
}

/// What the operator, or a user, can change while the cluster runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Sets what `allowance` names, for one user or as the default. `reset` clears the rest.
    Allow {
        user: Option<String>,
        allowance: Allowance,
        reset: bool,
    },
    /// How many saved jobs the controllers keep at hand. The rest are filed in the store.
    List(u64),
    Drain {
        address: String,
        undo: bool,
    },
    /// Voids the tokens up to that number. From the operator, it is taken for a `Void`.
    Revoke {
        user: String,
        until: u64,
    },
    /// Voids all the tokens that were granted so far.
    Void {
        user: String,
    },
    /// Of the asker's own jobs. `None` takes it back.
    Share {
        with: String,
        access: Option<Access>,
    },
    /// Gives up a saved result. It is deleted once it has no owner. With the time at which it was
    /// saved, a request that comes late cannot take one that has been computed again.
    Remove {
        job: JobId,
        saved_by: Option<f64>,
    },
    /// The same for all that were last asked for longer ago: the asker's, or for the operator a user's.
    RemoveOlder {
        user: Option<String>,
        age_s: u64,
    },
    /// The asker's calibration has finished, or a refusal has stopped it. Its jobs cannot show that.
    Conclude {
        series: String,
        refusal: Option<String>,
        /// All that it has asked for, with the probes after its last iterate.
        gradients: Option<u64>,
        verdict: Option<crate::Verdict>,
    },
    /// The asker's calibration has come to these points. A `fresh` one starts its curve anew.
    Reach {
        series: String,
        iterates: Vec<crate::Iterate>,
        fresh: bool,
    },
    /// Lists again a result that is withheld, since only another life of the cluster has removed it.
    Reinstate {
        job: JobId,
    },
}

impl Change {
    pub fn conclude(
        series: String,
        mut refusal: Option<String>,
        gradients: Option<u64>,
        verdict: Option<crate::Verdict>,
    ) -> Self {
        refusal.iter_mut().for_each(|words| crate::error::abridge(words, limits::REFUSAL_BYTES));
        Self::Conclude { series, refusal, gradients, verdict }
    }

    /// As it is meant when it comes from outside.
    pub fn as_asked(self) -> Self {
        match self {
            Self::Revoke { user, .. } | Self::Void { user } => {
                Self::Void { user: if user == NAMESAKE { ADMIN.into() } else { user } }
            }
            other => other,
        }
    }

    pub fn check(&self) -> Result<()> {
        match self {
            Self::Allow { user, allowance, .. } => {
                let weight = allowance.weight.unwrap_or(1);
                if weight == 0 || allowance.keep_s == Some(0) {
                    return Err(Error::Rejected(
                        "neither a weight nor a retention can be 0".into(),
                    ));
                }
                limits::check("a weight", weight.into(), limits::WEIGHT)?;
                user.as_deref().map_or(Ok(()), check_account)
            }
            Self::List(count) => limits::check("listed results", *count, limits::LISTED_RESULTS),
            Self::Share { with, .. } if with == EVERYONE => Ok(()),
            Self::Revoke { user, .. } | Self::Void { user } => check_name(user),
            Self::Share { with: user, .. } | Self::RemoveOlder { user: Some(user), .. } => {
                check_account(user)
            }
            Self::Drain { address, .. } => {
                limits::check("bytes in an address", address.len() as u64, limits::ADDRESS_BYTES)
            }
            Self::Conclude { series, refusal, verdict, .. } => {
                limits::check("bytes in a series' name", series.len() as u64, limits::NAME_BYTES)?;
                let words = refusal.iter().chain(verdict.iter().map(|it| &it.reason));
                let bytes = words.map(|words| words.len() as u64).sum();
                limits::check("bytes in a refusal", bytes, limits::REFUSAL_BYTES as u64)
            }
            Self::Reach { series, iterates, .. } => {
                limits::check("bytes in a series' name", series.len() as u64, limits::NAME_BYTES)?;
                limits::check("iterates", iterates.len() as u64, limits::ITERATES)
            }
            Self::Remove { .. } | Self::Reinstate { .. } => Ok(()),
            Self::RemoveOlder { user: None, .. } => Ok(()),
        }
    }
}

fn check_account(user: &str) -> Result<()> {
    if user == NAMESAKE { Ok(()) } else { check_name(user) }
}

pub(crate) fn check_name(user: &str) -> Result<()> {
    let plain = |c: char| c.is_ascii_alphanumeric() || "-_.@".contains(c);
    if user.is_empty() || user.len() > 64 || !user.chars().all(plain) || user == EVERYONE {
        let rule = "a user's name has 1 to 64 letters, digits or any of - _ . @";
        return Err(Error::Rejected(format!("{rule}, and is not `{EVERYONE}`")));
    }
    Ok(())
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Users {
    pub default: Terms,
    /// All for the operator, and otherwise the asker alone.
    pub users: BTreeMap<String, Usage>,
    /// Whether the counts may still include filed results that have been removed.
    pub removing: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub terms: Terms,
    pub running: u64,
    pub queued: u64,
    pub cores: usize,
    pub results: u64,
    pub result_bytes: u64,
    pub shared_with: BTreeMap<String, Access>,
}
