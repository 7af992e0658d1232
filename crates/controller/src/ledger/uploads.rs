//! Which uploads are kept, who is charged for them, and who may use them.
//!
//! The store has one copy for all users. But a hash is no secret, and a stated length is no fact, so
//! a user may use an upload only after sending its bytes.

use super::{Edition, Ledger, Stamp};
use ebbtide_protocol::timeouts::UPLOADS_AWAITED;
use ebbtide_protocol::{Error, Result, Spec, Upload, limits};
use ebbtide_store::{Blob, Group, Hash};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// No user can have this name.
pub(super) const NOBODY: &str = "";

/// An upload that is kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pin {
    pub group: Group,
    pub used: Stamp,
    /// The reservations that no submission has followed yet.
    pub awaited: u32,
    /// It is set until a job has used it. The first two releases charged this user for this length.
    pub loose: Option<(String, u64)>,
    /// By user.
    #[serde(default)]
    pub holds: BTreeMap<String, Hold>,
}

/// One user's part in an upload.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Hold {
    /// The most that the user has reserved, or once it is sent, its true length.
    len: u64,
    is_sent: bool,
    /// Whether a job of the user's has used it. From then on, the jobs are charged for it.
    pub is_used: bool,
    /// Its job was refused, or has not come. It stays in case that comes again, unless the user needs its room.
    #[serde(default)]
    is_abandoned: bool,
    pub asked: Stamp,
}

/// What a node needs to know of a [`Hold`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reservation {
    pub blob: Blob,
    pub is_sent: bool,
}

impl Reservation {
    /// Refuses a length that the bytes are known not to have.
    pub fn check(&self, Upload { hash, len }: Upload) -> Result<()> {
        if self.is_sent && self.blob.len != len {
            let why = format!("upload {hash} has {} bytes, and not {len}", self.blob.len);
            return Err(Error::Rejected(why));
        }
        Ok(())
    }
}

impl Ledger {
    /// For an upload whose length has been checked.
    pub fn pinned(&self, upload: Upload) -> Option<Blob> {
        let Upload { hash, len } = upload;
        self.pins.get(&hash).map(|pin| Blob { group: pin.group, hash, len, home: None })
    }

    pub fn reservation(&self, user: &str, hash: Hash) -> Option<Reservation> {
        let &Hold { len, is_sent, .. } = self.pins.get(&hash)?.holds.get(user)?;
        Some(Reservation { blob: self.pinned(Upload { hash, len })?, is_sent })
    }

    pub(super) fn reserve(&mut self, user: &str, uploads: &[Upload]) -> Result<()> {
        let (mut lengths, mut new) = (BTreeMap::new(), Vec::new());
        for &upload @ Upload { hash, len } in uploads {
            if lengths.insert(hash, len).is_some_and(|other| other != len) {
                return Err(Error::Rejected(format!("upload {hash} is given two lengths")));
            }
            match self.reservation(user, hash) {
                Some(known) if known.is_sent || known.blob.len >= len => known.check(upload)?,
                _ => new.push(upload),
            }
        }
        self.make_way(user, uploads, 0);
        self.check_loose(user, new)?;
        self.hold(user, uploads);
        Ok(())
    }

    pub(super) fn hold(&mut self, user: &str, uploads: &[Upload]) {
        self.pin(NOBODY, uploads);
        for &Upload { hash, len } in uploads {
            let pin = self.pins.get_mut(&hash).expect("it was just pinned");
            let hold = pin.holds.entry(user.into()).or_default();
            (hold.len, hold.asked, hold.is_abandoned) = (hold.len.max(len), self.stamp, false);
        }
    }

    pub(super) fn renew(&mut self, user: &str, hash: Hash) {
        let Some(&sent) = self.pins.get(&hash).and_then(|pin| pin.holds.get(user)) else { return };
        for pin in self.pins.values_mut() {
            if let Some(hold) = pin.holds.get_mut(user).filter(|hold| hold.asked == sent.asked) {
                (hold.asked, hold.is_abandoned, pin.used) = (self.stamp, false, self.stamp);
            }
        }
    }

    pub(super) fn abandon(&mut self, user: &str, uploads: &[Upload]) {
        for upload in uploads {
            if let Some(hold) = self.pins.get_mut(&upload.hash).and_then(|p| p.holds.get_mut(user))
            {
                hold.is_abandoned = true;
            }
        }
    }

    /// The uploads of a user with a quota that have waited so long for their job that its submission
    /// may have been interrupted, which nobody reports.
    pub fn stranded(&self, user: &str, now: Stamp) -> Vec<Upload> {
        let (has_quota, before) = (
            self.terms(user).storage_bytes.is_some(),
            self.all_leaps().before(now, UPLOADS_AWAITED),
        );
        let holds = self.pins.iter().filter_map(|(&hash, pin)| Some((hash, pin.holds.get(user)?)));
        let idle = holds.filter(|(_, hold)| !hold.is_used && !hold.is_abandoned);
        let stranded = idle.filter(|(_, hold)| has_quota && hold.asked < before);
        Vec::from_iter(stranded.map(|(hash, hold)| Upload { hash, len: hold.len }))
    }

    /// Drops what the user has abandoned, and then calibrations' gradients, if the quota has no room
    /// for them beside a new job.
    pub(super) fn make_way(&mut self, user: &str, wanted: &[Upload], result_bytes: u64) {
        if self.check_storage(user, wanted.iter().copied(), result_bytes).is_ok() {
            return;
        }
        let cleared = self.accounts.get(user).map_or(0, |account| account.cleared);
        let is_given_up =
            |hold: &Hold| (hold.is_abandoned || hold.asked < cleared) && !hold.is_used;
        self.pins.retain(|hash, pin| {
            let goes = pin.holds.get(user).is_some_and(is_given_up)
                && !wanted.iter().any(|upload| upload.hash == *hash);
            if goes {
                pin.holds.remove(user);
            }
            !(goes && pin.holds.is_empty() && pin.loose.is_some())
        });
        let lack = self.lack(user, wanted, result_bytes);
        if self.spare_gradients(user).iter().map(|&(_, len)| len).sum::<u64>() >= lack {
            self.shed_gradients(user, lack);
        }
    }

    pub(super) fn reserve_for_anyone(&mut self, user: &str, uploads: &[Upload]) -> Result<()> {
        let new = uploads.iter().filter(|upload| !self.pins.contains_key(&upload.hash));
        self.check_loose(user, new.copied().collect())?;
        self.pin(user, uploads);
        Ok(())
    }

    pub(super) fn note_sent(&mut self, user: &str, blob: Blob) -> Result<()> {
        let pin = self.pins.get_mut(&blob.hash).filter(|pin| pin.group == blob.group);
        let hold = pin.and_then(|pin| pin.holds.get_mut(user)).filter(|hold| hold.len >= blob.len);
        let hold = hold.ok_or_else(|| Error::Lost("an upload has expired".into()))?;
        (hold.len, hold.is_sent) = (blob.len, true);
        if self.edition != Edition::First {
            // Many small inputs may take long, though none does.
            self.renew(user, blob.hash);
        }
        Ok(())
    }

    pub(super) fn pin(&mut self, user: &str, uploads: &[Upload]) {
        let now = self.stamp;
        for (serial, &Upload { hash, len }) in (0..).zip(uploads) {
            let group = Group { lease: now, serial };
            let (loose, holds) = (Some((user.into(), len)), BTreeMap::new());
            let new = Pin { group, used: now, awaited: 0, loose, holds };
            let pin = self.pins.entry(hash).or_insert(new);
            (pin.used, pin.awaited) = (now, pin.awaited.saturating_add(1));
        }
    }

    /// A calibration never comes back to its old parameter values, so they do not get their hour.
    /// Those that others have sent too stay for them.
    pub(super) fn drop_superseded(&mut self, user: &str, mut uploads: BTreeSet<Hash>) {
        if uploads.is_empty() {
            return;
        }
        let live = self.jobs.values().filter(|job| job.is_live());
        let needed = live.flat_map(|job| job.spec.uploads()).map(|upload| upload.hash);
        for hash in needed.chain(self.results.pages.values().map(|page| page.hash)) {
            uploads.remove(&hash);
        }
        self.pins.retain(|hash, pin| {
            if pin.awaited > 0 || !uploads.contains(hash) {
                return true;
            }
            pin.holds.remove(user);
            !pin.holds.is_empty() && self.edition != Edition::First
        });
    }

    pub(super) fn adopt_uploads(&mut self, user: &str, spec: &Spec, whole: &[Blob]) {
        let is_whole = |upload: &Upload| self.pinned(*upload).is_some_and(|b| whole.contains(&b));
        let hashes: BTreeSet<_> = spec.uploads().filter(is_whole).map(|u| u.hash).collect();
        for hash in hashes {
            let pin = self.pins.get_mut(&hash).expect("it was just read");
            (pin.loose, pin.awaited) = (None, pin.awaited.saturating_sub(1));
            if let Some(hold) = pin.holds.get_mut(user) {
                hold.is_used = true;
            }
        }
    }

    /// What the user has reserved, and has used in no job.
    pub(super) fn loose<'a>(&'a self, user: &'a str) -> impl Iterator<Item = Upload> {
        self.pins.iter().filter_map(move |(&hash, pin)| {
            let len = match pin.holds.get(user) {
                Some(hold) => (!hold.is_used).then_some(hold.len)?,
                None => pin.loose.as_ref().filter(|(owner, _)| owner == user)?.1,
            };
            Some(Upload { hash, len })
        })
    }

    fn check_loose(&self, user: &str, new: Vec<Upload>) -> Result<()> {
        if new.is_empty() {
            return Ok(());
        }
        let loose = self.loose(user).count() + new.len();
        limits::check("uploads that no job has used", loose as u64, limits::LOOSE_UPLOADS)?;
        self.check_storage(user, new.into_iter(), 0)
    }
}
