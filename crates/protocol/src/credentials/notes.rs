//! The revocations that have been heard of on this machine, in a file beside the nodes' file.
//!
//! `revoke` and the first controllers write it. It is read where the cluster cannot be asked: by
//! `grant`, and by a first controller that may be about to form a cluster anew.

use super::{Credentials, FILE_NAME};
use crate::local::durable;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

#[derive(Clone)]
pub struct RevocationNotes {
    path: PathBuf,
    cluster: String,
}

#[derive(Serialize, Deserialize)]
struct Content {
    /// So that a new cluster whose file has the old name is not misled.
    cluster: String,
    revoked: BTreeMap<String, u64>,
}

impl RevocationNotes {
    /// `cluster` is the nodes' file, or a cluster's folder.
    pub fn beside(cluster: &Path, credentials: &Credentials) -> Self {
        let file = if cluster.is_dir() { cluster.join(FILE_NAME) } else { cluster.into() };
        let cluster = blake3::hash(credentials.certificate.as_bytes()).to_string();
        Self { path: file.with_added_extension("revoked"), cluster }
    }

    /// Up to which number each user's tokens are void. A file that cannot be read tells of none.
    pub fn read(&self) -> BTreeMap<String, u64> {
        let content = serde_json::from_slice(&std::fs::read(&self.path).unwrap_or_default()).ok();
        let ours = content.filter(|content: &Content| content.cluster == self.cluster);
        ours.map(|content| content.revoked).unwrap_or_default()
    }

    pub fn add(&self, news: &BTreeMap<String, u64>) -> io::Result<()> {
        let mut revoked = self.read();
        let mut news = news.clone();
        news.retain(|user, until| revoked.get(user) < Some(until));
        if news.is_empty() {
            return Ok(());
        }
        revoked.append(&mut news);
        let text = serde_json::to_vec_pretty(&Content { cluster: self.cluster.clone(), revoked });
        durable::write(&self.path, &text.expect("it holds only text and numbers"))
    }
}
