//! What any node does for the operator's `backup` and `restore`. Each step is short, and may be
//! repeated at another node. The gateway lets no user ask for them.

use super::Node;
use bytes::Bytes;
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::{Command, Ledger, Page, RESULT_SERIAL, Rights};
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::{Error, JobId, Part, Result, Upload};
use ebbtide_store::{Blob, CHUNK_BYTES, Group, Hash};
use std::collections::BTreeSet;
use std::ops::Range;

fn blob_of(Part { lease, hash, len, .. }: Part) -> Blob {
    Blob { group: Group { lease, serial: RESULT_SERIAL }, hash, len, home: None }
}

impl Node {
    /// With all that was committed before the call.
    pub async fn whole_ledger(&self) -> Result<Ledger> {
        let mut ledger: Ledger = self.ask_leader(LeaderRequest::Ledger).await?;
        // A ledger that has just been lost may have yet to get these back.
        ledger.notices.revoked.add(&self.revocations.all());
        // It may grant its first file only after the backup.
        let [issuer, _] = self.issuers().await?;
        ledger.notices.revoked.raise(issuer.entry(), 0);
        Ok(ledger)
    }

    pub async fn archived(&self, page: Blob) -> Result<Page> {
        self.ask_leader(LeaderRequest::Page(page)).await
    }

    /// Fails with [`Error::no_job`] if the result has been removed.
    pub async fn read_part(&self, part: Part) -> Result<Bytes> {
        self.ready().await?;
        let (blob, chunks, Range { start, end }) = (blob_of(part), part.chunks(), part.bytes());
        let mut bytes = vec![0; (end - start) as usize];
        let place = |index, chunk: Bytes| {
            let room = bytes.chunks_mut(CHUNK_BYTES).nth((index - chunks.start) as usize);
            let room = room.filter(|room| room.len() == chunk.len());
            room.map(|room| room.copy_from_slice(&chunk)).ok_or_else(wrong_length)
        };
        let Err(error) = self.store.read_chunks(blob, &Vec::from_iter(part.chunks()), place).await
        else {
            return Ok(bytes.into());
        };
        // In this order, or a removal between the two would pass for a loss.
        let error = self.why_unread(ADMIN, part.job, error).await;
        let is_removed = self.ask_leader(LeaderRequest::IsRemoved(part.job, blob)).await?;
        Err(if is_removed { Error::no_job(part.job) } else { error })
    }

    pub async fn restore_rights(&self, rights: Rights) -> Result<()> {
        self.commit(Command::MergeRights(rights, self.issuers().await?.into())).await
    }

    pub async fn note_restored(&self, listing: Hash, omitted: BTreeSet<JobId>) -> Result<()> {
        self.commit(Command::Restored(listing, omitted)).await
    }

    pub async fn place_result(&self, job: JobId, result: Upload) -> Result<Blob> {
        self.ask_leader(LeaderRequest::Place(job, result)).await
    }

    /// Whether it has the copies that a write would wait for.
    pub async fn has_part(&self, part: Part) -> Result<bool> {
        self.ready().await?;
        let chunks = part.chunks().map(|index| blob_of(part).chunk(index));
        Ok(self.store.shortfall(chunks, self.result_copies()).await.is_empty())
    }

    pub async fn write_part(&self, part: Part, bytes: Bytes) -> Result<()> {
        self.ready().await?;
        let Range { start, end } = part.bytes();
        if bytes.len() as u64 != end - start {
            return Err(wrong_length());
        }
        // First, since a restore that is interrupted after the write would find nothing to mend.
        self.commit(Command::Mend(part.job)).await?;
        let start = start as usize;
        let read = |at: Range<usize>| Ok(bytes.slice(at.start - start..at.end - start));
        let due = &mut part.chunks().collect();
        self.store.put_chunks(blob_of(part), due, read, self.result_copies()).await
    }

    /// Once this returns, the results are as safe as any that are saved.
    pub async fn restore_receipts(&self, receipts: Page, request: u64) -> Result<()> {
        self.ready().await?;
        for (job, receipt) in receipts {
            if let Some((_, error)) = self.store.unheld(&[receipt.result]).await.pop_first() {
                return Err(error.into());
            }
            // Each part has been read or written, but machines may have gone since. Repair mends that.
            let (result, copies) = (receipt.result, self.result_copies());
            if !self.store.lacking(result.group, result.chunks(), copies.required).await.is_empty()
            {
                let why = format!("the result of job {job} has too few copies as yet");
                return Err(Error::Unavailable(why));
            }
            self.store.label(result, job.label(), copies).await?;
            let command =
                Command::Restore { job, receipt: receipt.into(), searched: None, request };
            self.commit(command).await?;
        }
        Ok(())
    }
}

fn wrong_length() -> Error {
    Error::rejected("that part of the result has another length")
}
