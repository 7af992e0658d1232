//! Giving users their files, and voiding them.

use super::Client;
use ebbtide_protocol::timeouts::CLIENT_PATIENCE;
use ebbtide_protocol::{Change, Result, credentials};
use hyper::Method;
use std::path::Path;

/// Writes the file with which `user` reaches the cluster, which must be running.
pub fn grant(cluster: &Path, user: &str, file: &Path) -> Result<()> {
    credentials::grant(cluster, user, file, || {
        let (client, path) = (Client::connect(cluster)?, format!("/v1/tokens/{user}"));
        client.runtime.block_on(client.link.send(Method::POST, &path, &(), CLIENT_PATIENCE))
    })
}

impl Client {
    /// Voids all the files that the user has been granted so far.
    pub fn revoke(&self, user: &str) -> Result<()> {
        self.change(&Change::Void { user: user.into() })
    }
}
