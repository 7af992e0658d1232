//! Giving users their files, and voiding them.
//!
//! A token's number must be above its user's revocation, so a grant asks the cluster for that. If the
//! cluster is out of reach, the token is dated, and no date is above what `revoke` sets. So that such
//! a file works all the same, `revoke` leaves a note of the number beside the nodes' file.

use super::Client;
use ebbtide_protocol::credentials::{self, Credentials, FILE_NAME, PAST_ALL_DATES};
use ebbtide_protocol::local::durable;
use ebbtide_protocol::timeouts::{CLIENT_PATIENCE, GRANT_PATIENCE};
use ebbtide_protocol::{Change, Error, Result};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{TcpStream, ToSocketAddrs};
use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

/// Writes the file with which `user` reaches the cluster. Tells whether the cluster was asked, and so
/// whether the file is sure to work.
pub fn grant(cluster: &Path, user: &str, file: &Path) -> Result<bool> {
    let mut has_asked = false;
    credentials::grant(cluster, user, file, || {
        let is_down = Credentials::read(cluster)?.addresses.iter().all(|node| is_closed(node));
        let patience = if is_down { GRANT_PATIENCE } else { CLIENT_PATIENCE };
        let until = match Client::connect(cluster)?.revoked_until(user, patience) {
            Err(error) if error.is_transient() => {
                let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
                let date = now.min((PAST_ALL_DATES - 2).into()) as u64;
                notes(cluster).get(user).map_or(date, |&noted| noted.max(date))
            }
            answer => answer.inspect(|_| has_asked = true)?,
        };
        let number = NonZeroU64::MIN.checked_add(until);
        number.ok_or_else(|| Error::Rejected(format!("{user} has been revoked for good")))
    })?;
    Ok(has_asked)
}

/// A node that is only silent or between leaders may answer soon.
fn is_closed(address: &str) -> bool {
    address.to_socket_addrs().into_iter().flatten().all(|address| {
        let dialled = TcpStream::connect_timeout(&address, GRANT_PATIENCE);
        dialled.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    })
}

impl Client {
    /// Voids all the files that the user has been granted so far.
    pub fn revoke(&self, user: &str) -> Result<()> {
        self.change(&Change::Void { user: user.into() })?;
        // The revocation stands without the note, which only a grant out of the cluster's reach reads.
        if let Ok(until) = self.revoked_until(user, CLIENT_PATIENCE) {
            let mut notes = notes(&self.link.file);
            notes.insert(user.into(), until);
            let text = serde_json::to_vec_pretty(&notes).expect("it holds only text and numbers");
            _ = durable::write(&notes_file(&self.link.file), &text);
        }
        Ok(())
    }

    fn revoked_until(&self, user: &str, patience: Duration) -> Result<u64> {
        self.runtime.block_on(self.link.get(&format!("/v1/revoked/{user}"), patience))
    }
}

fn notes_file(cluster: &Path) -> PathBuf {
    let file = if cluster.is_dir() { cluster.join(FILE_NAME) } else { cluster.into() };
    file.with_added_extension("revoked")
}

fn notes(cluster: &Path) -> BTreeMap<String, u64> {
    let text = std::fs::read(notes_file(cluster)).unwrap_or_default();
    serde_json::from_slice(&text).unwrap_or_default()
}
