//! What the node has a client do for a user who has none.
//!
//! It runs `ebbtide errand` with the user's token. So a job from a form is checked like any other and
//! gets the same id, a result is the same file, and a stranger's files are never decoded in the node.

use ebbtide_node::{ScratchFile, Unnamed};
use ebbtide_protocol::credentials::Credentials;
use ebbtide_protocol::{At, Error, Result};
use serde::de::DeserializeOwned;
use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Stdio;
use tokio::process::Command;
use tokio::sync::Semaphore;

/// Each holds a whole job or result, in the memory that the node has not given to jobs.
const AT_ONCE: usize = 2;

pub struct Errands {
    /// Those of the node, with its own address alone.
    credentials: Credentials,
    pub scratch: PathBuf,
    turns: Semaphore,
}

impl Errands {
    pub fn new(credentials: &Credentials, address: &str, scratch: PathBuf) -> Self {
        let mut credentials = credentials.clone();
        credentials.addresses = vec![address.into()];
        Self { credentials, scratch, turns: Semaphore::new(AT_ONCE) }
    }

    pub(super) fn file(&self) -> Result<Unnamed> {
        Unnamed::new_in(&self.scratch)
    }

    pub async fn run<T: DeserializeOwned>(&self, token: &str, words: Vec<OsString>) -> Result<T> {
        let keys = Unnamed::in_memory()?;
        let written = serde_json::to_writer(&keys.0, &self.credentials.for_bearer(token.into()));
        written.at("cannot hand a client its keys")?;
        let _turn = self.turns.acquire().await;
        let mut command = Command::new("/proc/self/exe");
        command.arg("errand").arg(keys.path()).args(words).stdin(Stdio::null()).kill_on_drop(true);
        let output = command.output().await.at("cannot start a client")?;
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| {
            let complaint = String::from_utf8_lossy(&output.stderr);
            Err(match complaint.lines().next() {
                Some(why) => Error::Rejected(why.trim_start_matches("error: ").into()),
                None => {
                    Error::Unavailable(format!("the node's client ended with {}", output.status))
                }
            })
        })
    }
}
