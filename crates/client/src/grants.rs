//! Giving users their files, and voiding them.
//!
//! A token's number must be above its user's revocation, so a grant asks the cluster for that. If the
//! cluster is out of reach, the token is dated, and no date is above what `revoke` sets. So that such
//! a file works all the same, it then takes the number from the notes beside the nodes' file.

use super::Client;
use ebbtide_protocol::credentials::{self, Credentials, PAST_ALL_DATES, RevocationNotes};
use ebbtide_protocol::timeouts::{CLIENT_PATIENCE, GRANT_PATIENCE};
use ebbtide_protocol::{Change, Error, Result};
use std::io::ErrorKind;
use std::net::{TcpStream, ToSocketAddrs};
use std::num::NonZeroU64;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

/// Writes the file with which `user` reaches the cluster. Tells whether the cluster was asked, and so
/// whether the file is sure to work.
pub fn grant(cluster: &Path, user: &str, file: &Path) -> Result<bool> {
    let mut has_asked = false;
    credentials::grant(cluster, user, file, || {
        let credentials = Credentials::read(cluster)?;
        let is_down = credentials.addresses.iter().all(|node| is_closed(node));
        let patience = if is_down { GRANT_PATIENCE } else { CLIENT_PATIENCE };
        let until = match Client::connect(cluster)?.revoked_until(user, patience) {
            Err(error) if error.is_transient() => {
                let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
                let date = now.min((PAST_ALL_DATES - 2).into()) as u64;
                let noted = RevocationNotes::beside(cluster, &credentials).read();
                noted.get(user).map_or(date, |&noted| noted.max(date))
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
        // The revocation stands without the note.
        if let Ok(until) = self.revoked_until(user, CLIENT_PATIENCE) {
            let notes =
                RevocationNotes::beside(&self.link.file, &Credentials::read(&self.link.file)?);
            _ = notes.add(&[(user.into(), until)].into());
        }
        Ok(())
    }

    fn revoked_until(&self, user: &str, patience: Duration) -> Result<u64> {
        self.runtime.block_on(self.link.get(&format!("/v1/revoked/{user}"), patience))
    }
}
