//! Checking a backup, and giving a cluster what it lacks of one.

use crate::folder::{Folder, verify};
use crate::{AT_ONCE, Report, Transfer, Watch, aside};
use ebbtide_client::Client;
use ebbtide_controller::ledger::{Catalogue, Page, Receipt};
use ebbtide_protocol::{At, Error, JobId, Part, Result, Upload, random, stored};
use ebbtide_store::{Blob, Hash};
use futures::stream::{self, StreamExt, TryStreamExt};
use hyper::Method;
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// A result's holders may die, or its owner remove it, between its last part and its receipt.
const MOST_ATTEMPTS: usize = 3;
/// The cluster does not note a restore that has left out more.
const MOST_OMITTED: usize = 10_000;

/// Reads all of a backup, with no cluster.
pub fn check(path: &Path) -> Result<Report> {
    let (folder, catalogue, mut report) = open(path)?;
    for (job, Receipt { result, .. }) in catalogue.receipts {
        let file = folder.result(result.hash);
        match verify(&file, result.hash) {
            Ok(_) => report.count(result.len, false),
            Err(error) => report.faults.push(unreadable(job, &file, error)),
        }
    }
    Ok(report)
}

pub fn restore(client: &Client, path: &Path, watch: Watch) -> Result<Report> {
    Transfer::run(client, watch, async |transfer| transfer.restore(path).await)
}

fn open(path: &Path) -> Result<(Folder, Catalogue, Report)> {
    let folder = Folder::to_read(path)?;
    let (catalogue, damage) = folder.catalogue()?;
    let catalogue = catalogue.ok_or_else(|| match damage.is_empty() {
        true => Error::Rejected(format!("{folder} has no finished backup")),
        false => Error::Rejected(damage.join("; ")),
    })?;
    let mut faults = [catalogue.losses.clone(), damage].concat();
    if folder.keys() != Ok(catalogue.keys) {
        faults.push("the backup's copy of the cluster's keys is missing or damaged".into());
    }
    if folder.is_unfinished() {
        faults.push("a later backup was interrupted, and its new results are not listed".into());
    }
    let (date, listed) = (catalogue.date_s, catalogue.receipts.len());
    Ok((folder, catalogue, Report { date, listed, faults, ..Report::default() }))
}

fn unreadable(job: JobId, file: &Path, error: io::Error) -> String {
    format!("cannot read the result of job {job} from {}: {error}", file.display())
}

impl Transfer<'_> {
    async fn restore(&self, path: &Path) -> Result<()> {
        let (folder, catalogue, report) = open(path)?;
        let (listing, Catalogue { keys, rights, mut receipts, moment, .. }) =
            (catalogue.listing(), catalogue);
        let mut rights = rights.or_as_of(moment);
        self.report.replace(report);
        // An embedded cluster has no keys until it has started.
        self.ask(Method::GET, "/v1/users", "").await?;
        if self.client.credentials()?.fingerprint()? == keys {
            self.post("/v1/backup/life", &(moment, &rights.revoked)).await?;
        } else {
            // They would void this cluster's own tokens, and the backup's are no good here anyway.
            rights.revoked = Default::default();
        }
        let series = rights.split_off_series();
        for part in [&rights].into_iter().chain(&series) {
            self.ask(Method::POST, "/v1/backup/rights", stored::seal(part)).await?;
        }
        rights.give_retentions(&mut receipts);

        // Jobs are listed in the order of their groups, so they are placed one by one.
        let mut receipts = Vec::from_iter(receipts);
        receipts.sort_by_key(|(_, receipt)| receipt.result.group);
        let placed = stream::iter(&receipts).then(async |(job, receipt)| {
            Ok((*job, receipt, self.place(*job, receipt.result).await?))
        });
        let omitted = RefCell::new(BTreeSet::new());
        let send = async |(job, receipt, place)| {
            if !self.bring_back(&folder, job, receipt, place).await? {
                omitted.borrow_mut().insert(job);
            }
            Ok::<_, Error>(())
        };
        placed.try_for_each_concurrent(AT_ONCE, send).await?;
        // By this the next backup tells the results that were removed from those that never came.
        let omitted = omitted.take();
        if omitted.len() <= MOST_OMITTED {
            self.post(&format!("/v1/backup/restored/{listing}"), &omitted).await?;
        }
        Ok(())
    }

    async fn place(&self, job: JobId, Blob { hash, len, .. }: Blob) -> Result<Blob> {
        let place = self.post(&format!("/v1/backup/places/{job}"), &Upload { hash, len }).await?;
        serde_json::from_slice(&place).map_err(Error::rejected)
    }

    /// Tells whether its file could be read.
    async fn bring_back(
        &self,
        folder: &Folder,
        job: JobId,
        receipt: &Receipt,
        mut place: Blob,
    ) -> Result<bool> {
        let Blob { hash, len, .. } = receipt.result;
        let (file, read) = (folder.result(hash), folder.result(hash));
        let hashes = match aside(move || verify(&read, hash)).await {
            Ok(hashes) => hashes,
            Err(error) => {
                self.report.borrow_mut().faults.push(unreadable(job, &file, error));
                return Ok(false);
            }
        };
        let mut is_copied = false;
        for attempt in 1.. {
            for (number, part) in Part::all(job, place).enumerate() {
                // A result that was computed again is read too. If that shows it lost, so is its place.
                if !self.is_held(part).await? && place.hash == hash {
                    self.send(&file, part, hashes[number]).await?;
                    is_copied = true;
                }
            }
            let page = Page::from([(job, receipt.clone().with_result(place))]);
            let path = format!("/v1/backup/receipts?request={}", random());
            match self.ask(Method::POST, &path, stored::seal(&page)).await {
                Ok(_) => break,
                Err(Error::Lost(_)) if attempt < MOST_ATTEMPTS => {
                    place = self.place(job, receipt.result).await?
                }
                Err(error) => return Err(error),
            }
        }
        self.report.borrow_mut().count(len, is_copied);
        Ok(true)
    }

    async fn is_held(&self, part: Part) -> Result<bool> {
        Ok(self.ask(Method::GET, &format!("{}/held", part.path()), "").await? == "true")
    }

    /// The node holds the part to the checksum, which was taken when the whole file was verified.
    async fn send(&self, file: &Path, part: Part, checksum: Hash) -> Result<()> {
        let (source, start) = (file.to_owned(), part.bytes().start);
        let len = part.bytes().end - start;
        let read = move || {
            let mut body = vec![0; size_of::<Hash>() + len as usize];
            let (head, bytes) = body.split_at_mut(size_of::<Hash>());
            head.copy_from_slice(&checksum.0);
            File::open(source)?.read_exact_at(bytes, start).map(|()| body)
        };
        self.ask(Method::PUT, &part.path(), aside(read).await.at(file.display())?).await?;
        self.report.borrow_mut().copied_bytes += len;
        Ok(())
    }
}
