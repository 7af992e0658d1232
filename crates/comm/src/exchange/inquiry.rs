//! Finds out why a turn cannot end, once the census has shown that it cannot.

use super::Exchange;
use super::census::{Census, Signal};
use super::sums::Unfinished;
use crate::{Awaited, Error, Halt, Place, Stuck, UnfinishedSum, lock};
use ebbtide_ir::{Rank, Site};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    stuck: Vec<Stuck>,
    sums: Vec<Unfinished>,
    lines: Vec<(Rank, Site, String)>,
}

pub(super) struct Inquiry {
    /// At the root: the error, if it is known already and lacks only its source lines.
    draft: Option<Halt>,
    findings: Findings,
    /// How many of this worker and its children have yet to answer.
    unanswered: usize,
}

impl Exchange {
    pub(super) fn open_inquiry(&self, census: &mut Census, mut draft: Option<Halt>) {
        let sites = places(draft.as_mut()).iter().map(|place| (place.rank, place.site)).collect();
        self.inquire(census, sites, draft);
    }

    pub(super) fn inquire(
        &self,
        census: &mut Census,
        sites: Vec<(Rank, Site)>,
        draft: Option<Halt>,
    ) {
        self.tell_children(&Signal::Inquire(sites.clone()));
        let unanswered = 1 + self.tree.children.len();
        census.inquiry = Some(Inquiry { draft, findings: Findings::default(), unanswered });

        let turn = self.settled();
        let stuck: Vec<_> = self.local.iter().filter_map(|&rank| self.stuck(rank, turn)).collect();
        let sums = lock(&self.sums).unfinished(turn);
        let places = stuck.iter().map(|stuck| &stuck.at).chain(sums.iter().map(|sum| &sum.lowest));
        let lines = (places.map(|place| (place.rank, place.site)).chain(sites))
            .filter_map(|(rank, site)| Some((rank, site, self.line(rank, site)?)))
            .collect();
        self.add_findings(census, Findings { stuck, sums, lines });
    }

    pub(super) fn add_findings(&self, census: &mut Census, findings: Findings) {
        let inquiry = census.inquiry.as_mut().expect("an inquiry is open");
        inquiry.findings.stuck.extend(findings.stuck);
        inquiry.findings.sums.extend(findings.sums);
        inquiry.findings.lines.extend(findings.lines);
        inquiry.unanswered = inquiry.unanswered.wrapping_sub(1);
        if inquiry.unanswered > 0 {
            return;
        }
        let findings = std::mem::take(&mut inquiry.findings);
        if let Some(parent) = self.tree.parent {
            return self.signal(parent, Signal::Findings(findings));
        }
        let Findings { stuck, sums, lines } = findings;
        let mut halt = inquiry.draft.take().unwrap_or_else(|| self.diagnose(stuck, sums).into());
        let lines: BTreeMap<_, _> =
            lines.into_iter().map(|(rank, site, line)| ((rank, site.line), line)).collect();
        for place in places(Some(&mut halt)) {
            let line = lines.get(&(place.rank, place.site.line));
            place.line = line.map_or("an unknown line", |line| line).into();
        }
        self.announce(halt);
    }

    fn stuck(&self, rank: Rank, turn: u64) -> Option<Stuck> {
        let inbox = lock(&self.mailbox(rank).inbox);
        let waiting = inbox.waiting.as_ref().filter(|waiting| waiting.turn == turn)?;
        let at = Place::new(rank, waiting.loop_step, waiting.site);
        Some(Stuck { at, awaits: waiting.awaits.clone()? })
    }

    fn line(&self, rank: Rank, site: Site) -> Option<String> {
        let sites = self.mailboxes.get(rank.0 as usize)?.as_ref()?.sites.get()?;
        Some(sites.get(site.line as usize)?.to_string())
    }

    fn diagnose(&self, mut stuck: Vec<Stuck>, mut shares: Vec<Unfinished>) -> Error {
        stuck.sort_by_key(|stuck| stuck.at.rank);
        shares.sort_by_key(|share| (share.key, share.lowest.rank));
        let mut sums = Vec::new();
        for shares in shares.chunk_by(|a, b| a.key == b.key) {
            let mut started: Vec<_> = shares.iter().flat_map(|share| &share.started).collect();
            started.sort_unstable();
            let mut missing = self.members(&shares[0].group);
            missing.retain(|rank| started.binary_search(&rank).is_err());
            for Stuck { at, awaits } in &mut stuck {
                if let Awaited::Sum(ranks) = awaits
                    && started.binary_search(&&at.rank).is_ok()
                {
                    ranks.extend(&missing);
                    ranks.sort_unstable();
                    ranks.dedup();
                }
            }
            let (started, key) = (shares[0].lowest.clone(), shares[0].key);
            let totals = key.totals / key.keys.max(1) as usize;
            sums.push(UnfinishedSum { started, totals, missing });
        }
        sums.sort_by_key(|sum| sum.started.rank);
        if stuck.iter().all(|stuck| matches!(stuck.awaits, Awaited::Sum(_))) {
            Error::Mismatch(sums)
        } else {
            Error::deadlock(stuck)
        }
    }
}

fn places(halt: Option<&mut Halt>) -> Vec<&mut Place> {
    match halt {
        Some(Halt::Model(error)) => error.places_mut(),
        _ => Vec::new(),
    }
}
