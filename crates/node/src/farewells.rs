//! How nodes that are stopping learn who stays, with or without a leader.
//!
//! Only a node's own word counts, since a silent one may be restarting. Each passes on all the words
//! that it has heard, so that the nodes of a large cluster need not all call one another.

use super::{Node, Request};
use ebbtide_controller::ledger::Boot;
use ebbtide_protocol::timeouts::SURVEY_PATIENCE;
use ebbtide_store::Hash;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

pub const CALLED_AT_ONCE: usize = 32;

/// The nodes that have said that they are stopping. That holds until one has joined again.
#[derive(Default)]
pub struct Farewells(Mutex<BTreeMap<String, Option<Boot>>>);

/// Both a stopping node's question and the answer to it.
#[derive(Debug, Serialize, Deserialize)]
pub struct Farewell {
    from: String,
    stays: bool,
    heard: BTreeMap<String, Option<Boot>>,
}

/// One node's calls to the others.
#[derive(Default)]
pub struct Canvass {
    /// Those that said at the last call that they stay.
    pub staying: BTreeSet<String>,
    calls: BTreeMap<String, u32>,
}

impl Node {
    /// Calls the controllers and some others: first a few that stay, then those called least often.
    pub(super) async fn canvass(&self, canvass: &mut Canvass) {
        let (voters, stopping) = (self.possible_voters(), self.stopping());
        let draining = self.draining();
        let heirs = BTreeSet::from_iter(canvass.staying.difference(&draining).take(2));
        let mut others =
            Vec::from_iter(self.boots().into_keys().filter(|it| *it != self.me.address));
        others.sort_by_cached_key(|node| {
            let lot = Hash::of(format!("{node} {}", self.me.address).as_bytes());
            let is_needed = voters.contains(node) || heirs.contains(node);
            (!is_needed, stopping.contains(node), canvass.calls.get(node).copied(), lot)
        });
        others.truncate(CALLED_AT_ONCE);
        let calls = others.iter().map(|node| async move {
            let request = Request::Farewell(self.farewell());
            let answer = self.calls.call(node, request, SURVEY_PATIENCE * self.slack()).await;
            let answer: Farewell = answer.ok().filter(|it: &Farewell| it.from == *node)?;
            self.hear_farewell(&answer);
            answer.stays.then_some(answer.from)
        });
        canvass.staying = join_all(Vec::from_iter(calls)).await.into_iter().flatten().collect();
        others.into_iter().for_each(|node| *canvass.calls.entry(node).or_default() += 1);
    }

    pub(super) fn farewell(&self) -> Farewell {
        let heard = self.farewells.0.lock().unwrap().clone();
        Farewell { from: self.me.address.clone(), stays: !*self.leaving.borrow(), heard }
    }

    pub(super) fn hear_farewell(&self, Farewell { from, stays, heard }: &Farewell) {
        let boots = self.boots();
        let current = heard.iter().filter(|&(node, boot)| boots.get(node) == Some(boot));
        let mut known = self.farewells.0.lock().unwrap();
        known.extend(current.map(|(node, &boot)| (node.clone(), boot)));
        match stays {
            true => known.remove(from),
            false => known.insert(from.clone(), boots.get(from).copied().flatten()),
        };
    }

    /// The leader lists a node as leaving only until it has gone.
    pub(super) fn note_leavers(&self) {
        let told = {
            let roster = &self.known.borrow().roster;
            let told = roster.members.iter().filter(|it| roster.notices.leaving.contains(&it.boot));
            Vec::from_iter(told.map(|member| (member.address.clone(), Some(member.boot))))
        };
        self.farewells.0.lock().unwrap().extend(told);
    }

    /// The nodes that have said that they are stopping, and have not been heard to be back.
    pub(super) fn stopping(&self) -> BTreeSet<String> {
        let (boots, known) = (self.boots(), self.farewells.0.lock().unwrap());
        boots
            .into_iter()
            .filter(|(node, boot)| known.get(node) == Some(boot))
            .map(|it| it.0)
            .collect()
    }

    /// All members. A node that has heard no leader knows only their addresses.
    fn boots(&self) -> BTreeMap<String, Option<Boot>> {
        let known = self.known.borrow();
        let remembered = known.record.members.iter().map(|node| (node.clone(), None));
        let listed = known.roster.members.iter().map(|it| (it.address.clone(), Some(it.boot)));
        remembered.chain(listed).collect()
    }
}
