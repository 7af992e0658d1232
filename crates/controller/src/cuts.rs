//! Finding how far a cut goes. An epoch meets it at one pair of machines, and would otherwise need a
//! recovery for each machine behind it.

use super::ledger::{Boot, Cause, Stamp};
use super::{Controller, Request};
use ebbtide_protocol::timeouts::{CUT_SURVEY, LEADER_PATIENCE};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::Instant;

impl Controller {
    /// The machines that a job should do without, besides the one that its setback names.
    pub(super) async fn beyond_the_cut(
        &self,
        cause: Cause,
        epoch: Stamp,
    ) -> Option<BTreeSet<Boot>> {
        let unreached = |from, known| self.unreached(from, known, epoch);
        let side = match cause {
            Cause::Blame { by, on } if by != on => {
                let asked = Instant::now();
                self.check_on(on).await;
                // A node that is so slow to answer says nothing of its links, and the lead is waiting.
                if asked.elapsed() > LEADER_PATIENCE {
                    return None;
                }
                let (far, near) = futures::join!(unreached(by, Some(on)), unreached(on, Some(by)));
                let (far, near) = (far?, near?);
                // Those that neither reaches are on no side.
                std::cmp::min_by_key(&far - &near, &near - &far, BTreeSet::len)
            }
            // The job's data is on the far side.
            Cause::CutOff(by) => {
                let far = unreached(by, None).await?;
                &unreached(*far.first()?, Some(by)).await? - &far
            }
            _ => return None,
        };
        (side.len() > 1).then_some(side)
    }

    /// The members that are up, and that one of them does not reach. It is `known` not to reach one.
    async fn unreached(
        &self,
        from: Boot,
        known: Option<Boot>,
        epoch: Stamp,
    ) -> Option<BTreeSet<Boot>> {
        let mut up =
            BTreeMap::from_iter(self.ledger.borrow().up().map(|it| (it.boot, it.address.clone())));
        let asked = up.remove(&from)?;
        if known.is_some_and(|known| up.remove(&known).is_none()) {
            return None;
        }
        let request = Request::Reach(up.values().cloned().collect(), epoch);
        let reached: Vec<bool> =
            self.node.call(&asked, request, CUT_SURVEY + LEADER_PATIENCE).await.ok()?;
        let missed = up
            .into_keys()
            .zip(reached)
            .filter_map(|(boot, is_reached)| (!is_reached).then_some(boot));
        Some(missed.chain(known).collect())
    }
}
