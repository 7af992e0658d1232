//! A node's part in an upgrade of one node at a time.

use super::Node;
use super::identity::{Envelope, are_strangers};
use ebbtide_protocol::http::Formats;
use ebbtide_protocol::sealed::PROGRAM;
use ebbtide_protocol::stored::{self, SCHEMA};
use ebbtide_protocol::{CALIBRATION, Result, wire};
use ebbtide_store::blocking;
use std::sync::atomic::Ordering::Relaxed;

impl Node {
    /// A new job gets the cluster's, so that it can use all machines. With no machine at hand, it
    /// gets this node's own.
    pub(super) fn build_for_a_job(&self) -> u32 {
        let roster = &self.known.borrow().roster;
        let usual = roster.notices.usual_build(roster.members.iter());
        usual.filter(|_| !self.shared_disk).unwrap_or(self.me.builds[0].id)
    }

    pub async fn formats(&self) -> Result<Formats> {
        self.ready().await?;
        let is_ahead = self.build_for_a_job() != self.me.builds[0].id;
        let [program, calibration] = [&PROGRAM, &CALIBRATION].map(|format| {
            format.older_version().filter(|_| is_ahead).unwrap_or(format.schema.version())
        });
        Ok(Formats { program, calibration, schema: SCHEMA.text().into() })
    }

    /// Takes up this build's version, if it is that of the cluster.
    pub(super) fn follow_version(&self, version: Option<u32>) {
        if version == Some(SCHEMA.version()) && version > Some(stored::version()) {
            blocking(|| stored::rise(&*self.disk));
            tracing::info!(event = "format_upgraded", version);
        }
    }

    /// No node speaks in a version before its cluster has taken it up. What the request brings must not
    /// be written down in an older one.
    pub(super) fn follow_caller(&self, message: &[u8], Envelope { ledger, life, .. }: &Envelope) {
        let version = wire::version_of(message);
        if version > Some(stored::version())
            && ledger.is_some()
            && !are_strangers(*ledger, self.ledger())
            && !self.is_apart_from(*life)
        {
            self.follow_version(version);
        }
    }

    pub(super) fn note_if_outdated(&self, address: &str, reply: &[u8]) {
        if wire::version_of(reply) > Some(SCHEMA.version()) && !self.is_outdated.swap(true, Relaxed)
        {
            tracing::error!(event = "needs_upgrade", address);
        }
    }
}
