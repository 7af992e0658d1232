//! Doing without the checkpoints that cannot be read, and going back to a later one once it can.

use super::Lead;
use crate::checkpoints::Manifest;
use ebbtide_contract::Progress;
use ebbtide_controller::ledger::{Checkpoint, Report};
use ebbtide_protocol::timeouts::{LINK_STALL, SEARCH_INTERVAL};
use ebbtide_protocol::{Stage, stored};
use ebbtide_store::{self as store, Group};
use futures::future::join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use tokio::time::timeout;

/// What the nodes that are up list of some checkpoints.
#[derive(Default)]
struct Survey {
    manifests: BTreeMap<Group, Manifest>,
    /// The groups of which they lack a part, or that may be on nodes which do not answer.
    wanting: BTreeMap<Group, store::Error>,
}

impl Lead {
    /// Whatever took one checkpoint may have taken many, and each would cost an epoch to find.
    pub async fn set_aside_the_unreadable(&self) {
        let all = &self.allocation.resume;
        if self.allocation.spec.search.is_some() {
            return;
        }
        let Ok(Survey { wanting, .. }) = timeout(LINK_STALL, self.survey(all)).await else {
            return;
        };
        let is_gone =
            |it| wanting.get(&it).is_some_and(|why| !matches!(why, store::Error::Unavailable(_)));
        let useless = useless(all, is_gone);
        if !useless.is_empty() {
            self.report(Report::SetAside(useless)).await;
        }
    }

    /// Comes before the workers run, so that none begins behind a checkpoint that can be read by now.
    pub async fn look_for_holders(&self) {
        let look = async {
            if self.has_better_aside() && self.take_up().await {
                std::future::pending().await
            }
        };
        _ = timeout(LINK_STALL, look).await;
    }

    pub async fn watch_for_holders(&self) -> Infallible {
        let mut pause = SEARCH_INTERVAL;
        while self.has_better_aside() {
            let stamp = self.node.with_roster(|roster| roster.stamp);
            if self.take_up().await {
                break;
            }
            // A disk can recover with no change of the members.
            let has_changed = timeout(pause, self.node.until_roster_after(stamp)).await.is_ok();
            pause = if has_changed { SEARCH_INTERVAL } else { 2 * pause };
        }
        std::future::pending().await
    }

    fn has_better_aside(&self) -> bool {
        self.allocation.aside.iter().any(|checkpoint| self.is_behind(checkpoint))
    }

    /// Gives whether it has found a better start, for which the leader ends the epoch.
    async fn take_up(&self) -> bool {
        let all = &self.allocation.aside;
        let Survey { manifests, wanting } = self.survey(all).await;
        let useless = useless(all, |group| wanting.contains_key(&group));
        let usable = all.iter().filter(|it| !useless.contains(&it.manifest.group));
        if let Some(best) = usable.clone().next_back()
            && self.is_behind(best)
            // A disk that fails may list what it cannot read.
            && let pieces = manifests[&best.manifest.group].pieces()
            && self.node.store().copies(pieces.iter().flat_map(|it| it.chunks()), 1).await > 0
            && self.is_behind(best)
        {
            self.report(Report::TakeUp(usable.map(|it| it.manifest.group).collect())).await;
            return true;
        }
        false
    }

    /// By steps, since the parts of the job that they stand for depend on the plan.
    fn is_behind(&self, checkpoint: &Checkpoint) -> bool {
        let steps = |at: Progress| (at.forward_steps, at.reversed_steps);
        self.worker_group.epoch_status().is_some_and(|now| {
            now.stage != Stage::Saving && steps(now.progress) < steps(checkpoint.reached.progress)
        })
    }

    async fn survey(&self, checkpoints: &[Checkpoint]) -> Survey {
        let (store, mut survey) = (self.node.epochs_store(), Survey::default());
        let reads = checkpoints.iter().map(async |&Checkpoint { manifest, .. }| {
            let bytes = store.get(manifest).await?;
            stored::decode(&bytes).map_err(|why| store::Error::Lost(why.to_string()))
        });
        for (checkpoint, read) in checkpoints.iter().zip(join_all(Vec::from_iter(reads)).await) {
            match read {
                Ok(manifest) => _ = survey.manifests.insert(checkpoint.manifest.group, manifest),
                Err(why) => _ = survey.wanting.insert(checkpoint.manifest.group, why),
            }
        }
        let pieces = Vec::from_iter(survey.manifests.values().flat_map(Manifest::pieces));
        survey.wanting.extend(store.unheld(&pieces).await);
        survey
    }
}

/// The groups of those that no epoch could use. An anchor needs only its moving parts, but it must
/// come before a whole checkpoint that an epoch can begin with.
fn useless(all: &[Checkpoint], is_gone: impl Fn(Group) -> bool) -> BTreeSet<Group> {
    let start = all.iter().rposition(|it| {
        !it.reached.boundary.is_repeat() && !is_gone(it.manifest.group) && !is_gone(it.fixed)
    });
    let groups = all.iter().map(|it| it.manifest.group).enumerate();
    groups.filter(|&(at, it)| Some(at) > start || is_gone(it)).map(|(_, group)| group).collect()
}
