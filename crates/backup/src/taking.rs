//! Bringing a folder up to date with a cluster.

use crate::folder::{Folder, verify};
use crate::{AT_ONCE, Report, Transfer, Watch, aside};
use ebbtide_client::Client;
use ebbtide_controller::ledger::{Catalogue, Ledger, Page, Receipt};
use ebbtide_persist::Verdict;
use ebbtide_protocol::credentials::ADMIN;
use ebbtide_protocol::sealed::verified;
use ebbtide_protocol::{At, Error, JobId, Part, Result, stored};
use ebbtide_store::{Blob, Hash};
use futures::stream::{self, StreamExt, TryStreamExt};
use hyper::Method;
use std::collections::BTreeSet;
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

const PARTS_AHEAD: usize = 2;

pub fn back_up(client: &Client, path: &Path, watch: Watch) -> Result<Report> {
    Transfer::run(client, watch, async |transfer| transfer.back_up(path).await)
}

impl Transfer<'_> {
    async fn back_up(&self, path: &Path) -> Result<()> {
        let date_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let (ledger, version) = self.ledger().await?;
        if !stored::is_spoken(version) {
            let why = "the cluster's release could not read a backup that this one writes";
            return Err(Error::Rejected(format!("{why}: use the cluster's own `ebbtide`")));
        }
        let credentials = self.client.credentials()?;
        let (keys, folder) = (credentials.fingerprint()?, Folder::to_write(path, version)?);
        let (earlier, damage) = folder.catalogue()?;
        if earlier.as_ref().map(|it| it.keys).or(folder.keys().ok()).is_some_and(|it| it != keys) {
            let why = format!("{folder} has the backup of another cluster: give a new folder");
            return Err(Error::Rejected(why));
        }
        let none = Page::new();
        let spares = earlier.as_ref().map_or(&none, |earlier| &earlier.receipts);
        let (listed, lost_pages) = self.receipts(&ledger, spares).await?;

        // The results that are listed, and those that are known to have been removed.
        let (mut known, mut outdated) = (listed.clone(), hashes(&listed));
        for old in earlier.iter().chain(&folder.intent()) {
            let has_had = ledger.has_had(old);
            for (&job, receipt) in &old.receipts {
                let is_removed = has_had(job) && !is_unknown(&ledger, &lost_pages, job);
                if listed.contains_key(&job) || is_removed {
                    outdated.insert(receipt.result.hash);
                    known.entry(job).or_insert_with(|| receipt.clone());
                }
            }
        }
        // A nightly backup must not empty the catalogue when the cluster has been reinstalled.
        let mut dropped = 0;
        for (_, Receipt { result, .. }) in spares.iter().filter(|(job, _)| !known.contains_key(job))
        {
            dropped += usize::from(dropped > 0 || !is_ruined(&folder, result.hash).await);
        }
        if dropped > 0 {
            return Err(Error::Rejected(format!(
                "{folder} has {dropped} results that this cluster may never have had, as after a \
                 reinstallation: restore them, or give a new folder"
            )));
        }
        let strangers = folder.results()?.difference(&outdated).count();
        let is_first = damage.is_empty() && folder.is_unfinished();
        if earlier.is_none() && !is_first && strangers > 0 {
            return Err(Error::Rejected(format!(
                "{folder} has {strangers} results that this cluster lacks, and no catalogue that \
                 can be read: give a new folder"
            )));
        }
        let (moment, rights) = (ledger.last_change(), ledger.rights());
        let intent =
            Catalogue { date_s, moment, keys, rights, receipts: known, losses: Vec::new() };
        folder.begin(&intent)?;
        self.report.borrow_mut().date = date_s;
        self.report.borrow_mut().listed = listed.len();
        let copies = stream::iter(listed).map(async |(job, receipt)| {
            let spare = spares.get(&job).map(|earlier| earlier.result);
            let result = self.keep(&folder, job, receipt.result, spare).await?;
            Ok::<_, Error>(result.map(|result| (job, receipt.with_result(result))))
        });
        let kept: Vec<Option<(JobId, Receipt)>> =
            copies.buffer_unordered(AT_ONCE).try_collect().await?;
        let (receipts, losses) =
            (kept.into_iter().flatten().collect(), self.report.borrow().faults.clone());
        let catalogue = Catalogue { receipts, losses, ..intent };
        self.report.borrow_mut().unlisted = folder.finish(&catalogue, &credentials, &outdated)?;
        Ok(())
    }

    /// With the version in which the cluster writes.
    async fn ledger(&self) -> Result<(Ledger, u32)> {
        let sealed = self.ask(Method::GET, "/v1/backup/ledger", "").await?;
        let ledger = stored::unseal(&sealed).at("the cluster's ledger")?;
        let version = verified(&sealed).ok().and_then(stored::version_of);
        Ok((ledger, version.expect("it has just been read")))
    }

    /// Pages that are replaced meanwhile are kept for an hour. The earlier backup stands in for
    /// those that are lost, whose numbers are given too, and for results that are only withheld.
    async fn receipts(&self, ledger: &Ledger, earlier: &Page) -> Result<(Page, BTreeSet<u8>)> {
        let pages = stream::iter(&ledger.results.pages);
        let pages = pages.map(async |(&n, page)| (n, self.post("/v1/backup/page", page).await));
        let mut pages = pages.buffer_unordered(AT_ONCE);
        let (mut filed, mut lost) = (Page::new(), BTreeSet::new());
        while let Some((number, page)) = pages.next().await {
            match page {
                Err(Error::Lost(_)) => {
                    lost.insert(number);
                    self.report.borrow_mut().faults.push(format!(
                        "the cluster has lost the list of older jobs whose ids end in {number:02x}"
                    ));
                }
                page => filed.extend(stored::unseal::<Page, _>(&page?).at("the archive")?),
            }
        }
        let mut receipts = ledger.receipts(filed);
        for (&job, receipt) in earlier {
            if is_unknown(ledger, &lost, job) || ledger.withheld_from(ADMIN, job).is_some() {
                receipts.entry(job).or_insert_with(|| receipt.clone());
            }
        }
        Ok((receipts, lost))
    }

    /// Gives the blob that the folder has for the job. `spare` is the one that it had before.
    async fn keep(
        &self,
        folder: &Folder,
        job: JobId,
        result: Blob,
        spare: Option<Blob>,
    ) -> Result<Option<Blob>> {
        let has = async |Blob { hash, .. }| {
            let file = folder.result(hash);
            aside(move || verify(&file, hash).is_ok()).await
        };
        let kept = |blob: Blob, is_copied| {
            self.report.borrow_mut().count(blob.len, is_copied);
            Ok(Some(blob))
        };
        if has(result).await {
            return kept(result, false);
        }
        match self.fetch(folder, job, result).await {
            Ok(()) => return kept(result, true),
            Err(error) if error == Error::no_job(job) => self.report.borrow_mut().removed.push(job),
            Err(Error::Lost(_)) => match spare {
                Some(spare) if has(spare).await => return kept(spare, false),
                _ => {
                    let fault = format!("the cluster has lost the result of job {job}");
                    self.report.borrow_mut().faults.push(fault);
                    // It may be readable tomorrow, and no better copy is left.
                    return Ok(
                        spare.filter(|it| folder.result(it.hash).try_exists().unwrap_or(true))
                    );
                }
            },
            Err(error) => return Err(error),
        }
        Ok(None)
    }

    async fn fetch(&self, folder: &Folder, job: JobId, result: Blob) -> Result<()> {
        let (mut file, mut hasher) = (folder.stage()?, blake3::Hasher::new());
        let parts = stream::iter(Part::all(job, result));
        let parts = parts.map(async |part| self.ask(Method::GET, &part.path(), "").await);
        let mut parts = parts.buffered(PARTS_AHEAD);
        while let Some(part) = parts.try_next().await? {
            self.report.borrow_mut().copied_bytes += part.len() as u64;
            let write = move || {
                hasher.update(&part);
                file.write_all(&part).map(|()| (file, hasher))
            };
            (file, hasher) = aside(write).await.at(folder)?;
        }
        if Hash(hasher.finalize().into()) != result.hash {
            return Err(Error::Unavailable(format!("the result of job {job} arrived damaged")));
        }
        let name = folder.result(result.hash);
        let keep = move || file.as_file().sync_data().and_then(|()| Ok(file.persist(name)?));
        aside(keep).await.map(drop).at(folder)
    }
}

fn hashes(receipts: &Page) -> BTreeSet<Hash> {
    receipts.values().map(|receipt| receipt.result.hash).collect()
}

fn is_unknown(ledger: &Ledger, lost_pages: &BTreeSet<u8>, job: JobId) -> bool {
    lost_pages.contains(&job.page()) && ledger.page_for(job).is_some()
}

/// Whether a result's file is missing or damaged, so that no restore could bring it back.
async fn is_ruined(folder: &Folder, hash: Hash) -> bool {
    let file = folder.result(hash);
    aside(move || verify(&file, hash)).await.is_err_and(|error| {
        error.kind() == ErrorKind::NotFound || Verdict::of(&error) == Verdict::Damaged
    })
}
