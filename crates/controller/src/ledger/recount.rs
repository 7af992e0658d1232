//! Charging users only for the results that they can remove.
//!
//! Nobody knows whose the results on a lost page are. So the rest are counted afresh when a page is
//! lost, and again when it comes back.

use super::{Ledger, Page, Receipt, Stamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// It holds differences, so that results may be saved and removed while the pages are read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Recount {
    /// The rules under which it was made. It changes them, so that no error is corrected twice.
    rules_stamp: Stamp,
    /// By user: the results, and the bytes, that are yet to be charged.
    errors: BTreeMap<String, (i64, i64)>,
    lacks_pages: bool,
}

impl Recount {
    /// Counts the receipts that the ledger lists.
    pub fn new(ledger: &Ledger) -> Self {
        let accounts = ledger.accounts.iter();
        let errors = accounts
            .map(|(user, it)| (user.clone(), (-(it.results as i64), -(it.result_bytes as i64))));
        let rules_stamp = ledger.results.rules_stamp;
        let mut this = Self { rules_stamp, errors: errors.collect(), lacks_pages: false };
        ledger.saved.values().for_each(|receipt| this.count(receipt));
        this
    }

    /// Counts a page of that same ledger, or `None` for one that is lost.
    pub fn add(&mut self, ledger: &Ledger, page: Option<Page>) {
        self.lacks_pages |= page.is_none();
        let unlisted = page.iter().flatten().filter(|(id, _)| ledger.page_for(**id).is_some());
        unlisted.for_each(|(_, receipt)| self.count(receipt));
    }

    fn count(&mut self, receipt: &Receipt) {
        for user in receipt.owners.keys() {
            let (results, bytes) = self.errors.entry(user.clone()).or_default();
            (*results, *bytes) = (*results + 1, *bytes + receipt.result.len as i64);
        }
    }
}

impl Ledger {
    pub(super) fn recount(&mut self, recount: Recount) -> ebbtide_protocol::Result<()> {
        if recount.rules_stamp != self.results.rules_stamp {
            return Err(ebbtide_protocol::Error::unavailable("the rules changed during a recount"));
        }
        for (user, (results, bytes)) in recount.errors {
            let account = self.account(&user);
            account.results = account.results.saturating_add_signed(results);
            account.result_bytes = account.result_bytes.saturating_add_signed(bytes);
        }
        (self.results.rules_stamp, self.results.lacks_pages) = (self.stamp, recount.lacks_pages);
        Ok(())
    }
}
