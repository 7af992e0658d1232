//! Taking in a large upload part by part, so that one which is broken off goes on where it stopped.
//!
//! A hash is no secret, so it is not enough that the store has a part: this user must have sent it.
//! A label beside its chunks says so. The ledger hears only of the whole.

use super::Node;
use bytes::Bytes;
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::{Applied, Command, Reservation};
use ebbtide_protocol::parts::{self, PART_BYTES};
use ebbtide_protocol::{Result, Upload};
use ebbtide_store::{Blob, CHUNK_BYTES, Hash, blocking};
use std::collections::BTreeSet;

fn receipt(user: &str, blob: Blob, part: u64) -> Hash {
    Hash::of(format!("part {part} of {} bytes of {} from {user}", blob.len, blob.hash).as_bytes())
}

impl Node {
    /// Gives the parts that the user has yet to send. Once there are none, the upload counts as sent.
    pub async fn missing_parts(&self, user: &str, hash: Hash) -> Result<BTreeSet<u64>> {
        let held = self.reservation(user, hash).await?;
        let parts = self.lack_of_parts(user, held).await;
        if parts.is_empty() && !held.is_sent {
            let sent = Command::Sent(user.into(), held.blob);
            self.ask_leader::<Applied>(LeaderRequest::Commit(sent)).await?;
        }
        Ok(parts)
    }

    pub async fn upload_part(
        &self,
        user: &str,
        hash: Hash,
        part: u64,
        proof: &[Hash],
        bytes: Bytes,
    ) -> Result<()> {
        let Reservation { blob, is_sent } = self.reservation(user, hash).await?;
        blocking(|| Upload { hash, len: blob.len }.check_part(part, &bytes, proof))?;
        let (start, (store, copies)) = (parts::range(blob.len, part).start, self.upload_store());
        store.put_some(blob, (start / CHUNK_BYTES) as u64, bytes, copies).await?;
        if !is_sent {
            store.label(blob, receipt(user, blob, part), copies).await?;
            if blob.len <= PART_BYTES {
                self.missing_parts(user, hash).await?;
            }
        }
        Ok(())
    }

    /// It reads no chunk, and so misses damage that no shelf has found yet.
    pub(super) async fn lack_of_parts(&self, user: &str, held: Reservation) -> BTreeSet<u64> {
        let Reservation { blob: blob @ Blob { hash, len, .. }, is_sent } = held;
        let unproved = 0..if is_sent { 0 } else { Upload { hash, len }.parts() };
        let receipts = Vec::from_iter(unproved.map(|part| blob.label(receipt(user, blob, part))));
        let wanted = Vec::from_iter(blob.chunks().chain(receipts.iter().copied()));
        let (store, copies) = self.upload_store();
        let mut lacking = store.lacking(blob.group, wanted.into_iter(), copies.required).await;
        let unsent = (0..).zip(&receipts).filter(|(_, id)| lacking.remove(id).is_some());
        let mut parts = BTreeSet::from_iter(unsent.map(|(part, _)| part));
        parts.extend(lacking.keys().map(|id| id.index * CHUNK_BYTES as u64 / PART_BYTES));
        parts
    }
}
