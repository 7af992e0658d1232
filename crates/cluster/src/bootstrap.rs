//! What a first controller keeps beside the nodes' file, where the loss of its folder leaves it.

use ebbtide_node::{BootstrapRecord, Node};
use ebbtide_protocol::credentials::{Credentials, FILE_NAME};
use ebbtide_protocol::local::durable;
use ebbtide_protocol::timeouts::FOLDER_POLL;
use ebbtide_protocol::{At, Result, stored};
use ebbtide_store::{Hash, blocking};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tokio::time::sleep;

pub struct BootstrapFile {
    path: PathBuf,
    /// Starts the file, so that a new cluster whose file has the old name is not misled.
    cluster: Hash,
}

impl BootstrapFile {
    pub fn beside(file: &Path, credentials: &Credentials) -> Self {
        let mut path = if file.is_dir() { file.join(FILE_NAME) } else { file.into() };
        path.as_mut_os_string().push(".keepsake");
        Self { path, cluster: Hash::of(credentials.certificate.as_bytes()) }
    }

    pub fn read(&self) -> Result<Option<BootstrapRecord>> {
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

    /// Writes it as it changes, and once more when the node stops.
    pub async fn keep(self, node: Arc<Node>) {
        let mut keeper = Keeper { kept: self.read().ok().flatten(), file: self, node };
        let mut has_warned = false;
        loop {
            // The nodes' file may lie where nothing can be written, which stops no node.
            if let Err(error) = blocking(|| keeper.write())
                && !std::mem::replace(&mut has_warned, true)
            {
                let file = keeper.file.path.display();
                tracing::warn!(event = "keepsake_not_written", %file, reason = %error);
            }
            sleep(FOLDER_POLL).await;
        }
    }
}

struct Keeper {
    file: BootstrapFile,
    node: Arc<Node>,
    kept: Option<BootstrapRecord>,
}

impl Keeper {
    fn write(&mut self) -> io::Result<()> {
        if let Some(now) = self.node.bootstrap().filter(|now| self.kept.as_ref() != Some(now)) {
            let BootstrapFile { path, cluster } = &self.file;
            durable::write(path, &[&cluster.0[..], &stored::seal(&now)].concat())?;
            self.kept = Some(now);
        }
        Ok(())
    }
}

impl Drop for Keeper {
    fn drop(&mut self) {
        _ = self.write();
    }
}
