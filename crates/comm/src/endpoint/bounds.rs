//! Holds a rank to what its model has promised of the total size of a step's messages.
//!
//! Only what the rank itself sends and takes is counted, in its program's order, so timing cannot
//! change the verdict.

use super::Endpoint;
use crate::{Misuse, Pass};
use ebbtide_ir::{Context, Site};
use std::collections::BTreeMap;
use std::task::Poll;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Way {
    Sent,
    Received,
}

#[derive(Default)]
pub(super) struct Bounds {
    most: BTreeMap<Context, u64>,
    /// In the step under way, which may be several of the model's. [`Site::later`] tells them apart.
    pub used: BTreeMap<(Context, u8, Way), u64>,
}

impl Endpoint {
    /// They are those of [`Tables::bounds`](ebbtide_ir::Tables::bounds).
    pub fn bound(&mut self, bounds: &BTreeMap<Context, u64>) {
        self.bounds.most.clone_from(bounds);
    }

    pub(super) fn count(&mut self, way: Way, context: Context, len: usize, site: Site) -> Poll<()> {
        // A repeated step does what the first pass did, which has been counted.
        let bound = self.bounds.most.get(&context).filter(|_| self.step.pass != Pass::Repeat);
        let Some(&most) = bound else { return Poll::Ready(()) };
        let used = self.bounds.used.entry((context, site.later, way)).or_default();
        *used += len as u64;
        match (*used, way) {
            (total, _) if total <= most => Poll::Ready(()),
            (total, Way::Sent) => self.misuse(Misuse::SentPastBound(total, most), site),
            (total, Way::Received) => self.misuse(Misuse::ReceivedPastBound(total, most), site),
        }
    }
}
