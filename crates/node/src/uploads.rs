//! Taking in users' programs and inputs. A job gets only those whose bytes its own user has sent.

use super::Node;
use bytes::Bytes;
use ebbtide_contract::Size;
use ebbtide_controller::LeaderRequest;
use ebbtide_controller::ledger::{Applied, Command, DURABLE_COPIES, Reservation};
use ebbtide_protocol::parts::PART_BYTES;
use ebbtide_protocol::timeouts::UPLOADS_AWAITED;
use ebbtide_protocol::{Error, Result, Spec, Upload, limits};
use ebbtide_store::{Blob, Copies, Hash, Store, blocking};
use futures::stream::{self, StreamExt, TryStreamExt};
use std::ops::Range;
use tokio::time::sleep;

const CHECKED_AT_ONCE: usize = 8;

impl Node {
    /// An upload has as many copies as a result. Its job can run while the result would wait for a
    /// drain to end, so a drained node takes the second if no other is left.
    pub(super) fn upload_store(&self) -> (Store, Copies) {
        let copies = self.result_copies();
        let needs_spares = copies.required > self.copies(DURABLE_COPIES).required;
        (if needs_spares { self.store.with_spares() } else { self.store.clone() }, copies)
    }

    /// Keeps room for uploads, and gives those whose bytes are still needed.
    pub async fn reserve(&self, user: &str, uploads: Vec<Upload>) -> Result<Vec<Upload>> {
        limits::check("uploads", uploads.len() as u64, limits::INPUTS + 1)?;
        uploads.iter().copied().try_for_each(Upload::check)?;
        self.reserve_by(Command::Reserve(user.into(), uploads.clone()), user, uploads).await
    }

    pub(super) async fn reserve_by(
        &self,
        reserve: Command,
        user: &str,
        uploads: Vec<Upload>,
    ) -> Result<Vec<Upload>> {
        self.ask_leader::<Applied>(LeaderRequest::Commit(reserve)).await?;
        let held = self.reservations(user, &uploads).await?;
        let missing = self.missing(user, &uploads, &held).await?;
        let is_missing = |blob: &Blob| missing.iter().any(|upload| upload.hash == blob.hash);
        self.check_room_for(held.iter().map(|it| it.blob).filter(is_missing).collect()).await?;
        Ok(missing)
    }

    /// Or they would fill the disks that others' checkpoints and results need, and fail all the same.
    async fn check_room_for(&self, blobs: Vec<Blob>) -> Result<()> {
        let (copies, len) =
            (self.copies(DURABLE_COPIES).required, blobs.iter().map(|it| it.len).sum::<u64>());
        // So little is refused as soon by its own write, with no call to every node.
        if len <= PART_BYTES {
            return Ok(());
        }
        let room = self.store.room().await.filter(|room| room.free < len * copies as u64);
        let (Some(room), mut needed) = (room, 0) else { return Ok(()) };
        for blob in blobs {
            let lacking = self.store.lacking(blob.group, blob.chunks(), copies).await;
            needed +=
                lacking.iter().map(|(id, n)| (n * blob.chunk_len(id.index)) as u64).sum::<u64>();
        }
        if needed <= room.free {
            return Ok(());
        }
        // The client tries again for a while.
        self.shelf.lacks_room.notify_waiters();
        let (needed, free) = (Size(needed), Size(room.free));
        let why = format!("the inputs need {needed} more in the store, which has room for {free}");
        Err(ebbtide_store::Error::Full(why).into())
    }

    /// The most bytes that the user may send under this name.
    pub async fn room_for(&self, user: &str, hash: Hash) -> Result<u64> {
        Ok(self.reservation(user, hash).await?.blob.len)
    }

    /// Keeps an upload and all that were reserved with it for as long as `sending` takes.
    pub async fn while_sending<T>(
        &self,
        user: &str,
        hash: Hash,
        sending: impl Future<Output = T>,
    ) -> T {
        let renewing = async {
            loop {
                sleep(UPLOADS_AWAITED / 3).await;
                self.renew(user, hash).await;
            }
        };
        tokio::select! {
            biased;
            sent = sending => sent,
            never = renewing => never,
        }
    }

    /// Says that an upload, and all that were reserved with it, are still on their way.
    pub async fn renew(&self, user: &str, hash: Hash) {
        let renew = LeaderRequest::Commit(Command::Renew(user.into(), hash));
        _ = self.ask_leader::<Applied>(renew).await;
    }

    /// Whether it is still passing data on to other nodes, over a slow link.
    pub fn is_storing_slowly(&self) -> bool {
        !self.host.trickles().is_empty()
    }

    pub async fn upload(&self, user: &str, hash: Hash, bytes: Bytes) -> Result<()> {
        let upload = blocking(|| Upload::of(&bytes));
        self.upload_from(user, hash, upload, |part| Ok(bytes.slice(part))).await
    }

    /// Stores what the user has sent as `named`. It has been found to be `upload`, and `read` gives
    /// any part of it.
    pub async fn upload_from(
        &self,
        user: &str,
        named: Hash,
        Upload { hash, len }: Upload,
        read: impl Fn(Range<usize>) -> Result<Bytes> + Sync,
    ) -> Result<()> {
        if hash != named {
            return Err(Error::Rejected(format!("the upload does not have the hash {named}")));
        }
        let Reservation { blob, is_sent } = self.reservation(user, hash).await?;
        check_room(len, blob.len)?;
        let (blob, (store, copies)) = (Blob { len, ..blob }, self.upload_store());
        match store.put_from(blob, read, copies).await {
            // Another user has sent the same.
            Err(Error::Full(_)) if self.is_whole(blob).await => {}
            stored => stored?,
        }
        if !is_sent {
            let sent = Command::Sent(user.into(), blob);
            self.ask_leader::<Applied>(LeaderRequest::Commit(sent)).await?;
        }
        Ok(())
    }

    /// The blobs of a job's inputs and its program, if the user has sent them all, and they are whole.
    /// Large ones are not read if the job `is_followed`, since its client sends again what it finds lost.
    pub(super) async fn uploads_of(
        &self,
        user: &str,
        spec: &Spec,
        is_followed: bool,
    ) -> Result<Vec<Blob>> {
        let uploads = Vec::from_iter(spec.uploads());
        let reservations = self.reservations(user, &uploads).await?;
        let checks = uploads.into_iter().zip(reservations);
        let checks = checks.map(|(upload, held)| self.secure(user, upload, held, is_followed));
        stream::iter(Vec::from_iter(checks)).buffered(CHECKED_AT_ONCE).try_collect().await
    }

    /// An upload that can be read is not lost, even if the nodes that took it no longer count.
    async fn secure(
        &self,
        user: &str,
        upload: Upload,
        held: Reservation,
        is_followed: bool,
    ) -> Result<Blob> {
        held.check(upload)?;
        let (store, copies) = self.upload_store();
        let is_there = if !held.is_sent {
            false
        } else if upload.is_large() {
            if !is_followed {
                self.proofs.read(&store, held.blob, copies).await;
            }
            self.lack_of_parts(user, held).await.is_empty()
        } else {
            match store.mend(held.blob, copies).await {
                Err(ebbtide_store::Error::Lost(_)) => false,
                mended => mended.map(|()| true)?,
            }
        };
        let lost = || Error::Lost(format!("upload {} is not in the store", upload.hash));
        is_there.then_some(held.blob).ok_or_else(lost)
    }

    pub(super) async fn reservation(&self, user: &str, hash: Hash) -> Result<Reservation> {
        Ok(self.reservations(user, &[Upload { hash, len: 0 }]).await?[0])
    }

    pub(super) async fn reservations(
        &self,
        user: &str,
        uploads: &[Upload],
    ) -> Result<Vec<Reservation>> {
        self.ready().await?;
        let hashes = uploads.iter().map(|upload| upload.hash).collect();
        let all: Option<_> = self.ask_leader(LeaderRequest::Pinned(user.into(), hashes)).await?;
        all.ok_or_else(|| Error::Lost("an upload was not reserved, or has expired".into()))
    }

    /// Those that the user has not sent, or that have too few whole copies.
    async fn missing(
        &self,
        user: &str,
        uploads: &[Upload],
        held: &[Reservation],
    ) -> Result<Vec<Upload>> {
        let checks = uploads.iter().zip(held).map(|(&upload, &held)| async move {
            held.check(upload)?;
            let is_there = held.is_sent
                && match upload.is_large() {
                    true => self.lack_of_parts(user, held).await.is_empty(),
                    false => self.is_whole(held.blob).await,
                };
            Ok((!is_there).then_some(upload))
        });
        let checks = stream::iter(checks.collect::<Vec<_>>())
            .buffered(CHECKED_AT_ONCE)
            .collect::<Vec<_>>()
            .await;
        checks.into_iter().filter_map(Result::transpose).collect()
    }

    async fn is_whole(&self, blob: Blob) -> bool {
        let (store, copies) = self.upload_store();
        // One that only a single zone could take is left to repair.
        let shortfall = store.shortfall(blob.chunks(), copies).await;
        shortfall.values().all(|&lacking| lacking == 0)
    }
}

/// Refuses more bytes than a quota has been charged for.
pub fn check_room(sent: u64, reserved: u64) -> Result<()> {
    if sent > reserved {
        let why =
            format!("the upload has more than the {reserved} bytes that were reserved for it");
        return Err(Error::Rejected(why));
    }
    Ok(())
}
