//! What a first controller keeps beside the nodes' file, where the loss of its folder leaves it.

use ebbtide_node::{Keepsake, Node};
use ebbtide_protocol::credentials::{Credentials, FILE_NAME, RevocationNotes};
use ebbtide_protocol::local::durable;
use ebbtide_protocol::timeouts::FOLDER_POLL;
use ebbtide_protocol::{At, Result, stored};
use ebbtide_store::{Hash, blocking};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::time::sleep;

pub struct KeepsakeFile {
    path: PathBuf,
    /// Starts the file, so that a new cluster whose file has the old name is not misled.
    cluster: Hash,
}

impl KeepsakeFile {
    pub fn beside(file: &Path, credentials: &Credentials) -> Self {
        let mut path = if file.is_dir() { file.join(FILE_NAME) } else { file.into() };
        path.as_mut_os_string().push(".keepsake");
        Self { path, cluster: Hash::of(credentials.certificate.as_bytes()) }
    }

    pub fn read(&self) -> Result<Option<Keepsake>> {
        let file = match std::fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            // It is another user's, whose node shares the nodes' file.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok(None),
            file => file,
        };
        let ours =
            |file: Vec<u8>| file.strip_prefix(&self.cluster.0).map(stored::unseal).transpose();
        stored::unless_damaged(file.and_then(ours)).needed_at(self.path.display())
    }

    /// The nodes' file may lie where nothing can be written, which stops no node.
    pub async fn keep(self, node: Arc<Node>) {
        let (mut kept, mut has_warned) = (self.read().ok().flatten(), false);
        loop {
            if let Some(now) = node.keepsake().filter(|now| kept.as_ref() != Some(now)) {
                let bytes = [&self.cluster.0[..], &stored::seal(&now)].concat();
                match blocking(|| durable::write(&self.path, &bytes)) {
                    Ok(()) => kept = Some(now),
                    Err(_) if std::mem::replace(&mut has_warned, true) => {}
                    Err(error) => {
                        let file = self.path.display();
                        tracing::warn!(event = "keepsake_not_written", %file, reason = %error);
                    }
                }
            }
            sleep(FOLDER_POLL).await;
        }
    }
}

/// Notes the node's revocations as they come, and once more when it is dropped.
pub struct NoteTaker(pub RevocationNotes, pub Arc<Node>);

impl NoteTaker {
    pub async fn keep(self) {
        let mut noted = Default::default();
        loop {
            let revoked = self.1.revoked();
            if revoked != noted && blocking(|| self.0.add(&revoked)).is_ok() {
                noted = revoked;
            }
            sleep(FOLDER_POLL).await;
        }
    }
}

impl Drop for NoteTaker {
    fn drop(&mut self) {
        _ = self.0.add(&self.1.revoked());
    }
}
