//! Going on after most controllers have moved, so that no leader can give their new addresses a vote.
//!
//! Folders that have moved cannot be told from copies whose originals are off. So they keep their
//! logs, but as another ledger, whose id is made from the addresses in the nodes' file. Only a node
//! whose own file names those comes to the same id, and follows.

mod lost_voters;

use super::{Node, Request};
use ebbtide_controller::ledger::{Life, NodeId};
use ebbtide_controller::{ClusterRecord, LedgerId, Log, LogId};
use ebbtide_protocol::timeouts::{ELECTION_PATIENCE, SURVEY_PATIENCE};
use ebbtide_protocol::{Error, Result};
use ebbtide_store::Hash;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tokio::time::{Instant, sleep};

/// The bits of a ledger's id that a move keeps, so that a node may miss any number of moves.
const LINEAGE: LedgerId = u64::MAX << 32;
/// The bits that count moves, and wrap around. Those between are a hash of the addresses.
const TURNS: LedgerId = 0xff;

type Places = BTreeMap<NodeId, String>;

/// What a node tells anyone with the key, whatever their ledger.
#[derive(Serialize, Deserialize)]
pub struct Whereabouts {
    /// Its log's, if that has entries.
    pub ledger: Option<LedgerId>,
    pub life: Life,
    /// Its log's id and last entry, unless that is empty.
    pub log: Option<(NodeId, LogId)>,
    /// As that log has them: two groups during a change.
    voters: Vec<Places>,
    is_displaced: bool,
    pub has_leader: bool,
    record: ClusterRecord,
}

/// What is to become of a log, once no controller runs on it.
pub enum Move {
    Along(LedgerId, Places),
    /// The new ledger has a leader without it.
    LeftBehind,
    /// Most of the voters that its group had shrunk to are lost, so it goes back to before this entry.
    Back(u64),
    /// The voters that left it the whole log are lost, so it becomes the only one.
    Alone,
    /// It is to be of this [life](super::life).
    Life(Life, LedgerId),
}

pub fn are_kin(one: LedgerId, other: LedgerId) -> bool {
    one & LINEAGE == other & LINEAGE
}

/// The id that a ledger has after one move to these addresses.
fn moved(ledger: LedgerId, founders: &[String]) -> LedgerId {
    let names = Vec::from_iter(BTreeSet::from_iter(founders.iter().map(String::as_str))).join("\n");
    let [a, b, c, ..] = Hash::of(names.as_bytes()).0;
    ledger & LINEAGE | u64::from(u32::from_be_bytes([a, b, c, (ledger as u8).wrapping_add(1)]))
}

fn share_addresses(one: LedgerId, other: LedgerId) -> bool {
    one & !TURNS == other & !TURNS
}

/// How many more moves the second has made.
fn moves_between(first: LedgerId, second: LedgerId) -> i8 {
    second.wrapping_sub(first) as i8
}

impl Whereabouts {
    fn addresses(&self) -> BTreeSet<&String> {
        self.voters.iter().flat_map(Places::values).collect()
    }

    fn all_voters(&self) -> Places {
        self.voters.iter().flat_map(Places::clone).collect()
    }

    /// Whether it shows that the voters of the other's log are no longer the controllers.
    fn supersedes(&self, other: &Self) -> bool {
        let [own, theirs] = [self, other].map(|it| it.log.map(|(_, last)| last));
        let recorded = BTreeSet::from_iter(&self.record.controllers);
        (own > theirs && self.voters != other.voters)
            || (self.record.committed > theirs && recorded != other.addresses())
    }

    /// Where its voters are now, if most are among these nodes.
    fn places(&self, nodes: &BTreeMap<String, Self>) -> Option<Places> {
        let mut places = Places::new();
        for (address, node) in nodes.iter().filter(|(_, node)| node.ledger == self.ledger) {
            let Some((id, _)) = node.log else { continue };
            if places.insert(id, address.clone()).is_some() {
                return None;
            }
        }
        let is_found = |group: &Places| {
            2 * group.keys().filter(|id| places.contains_key(id)).count() > group.len()
        };
        self.voters.iter().all(is_found).then_some(places)
    }

    /// Whether too few of its voters can elect. The rest are displaced, gone, or across a move.
    fn is_stuck(&self, nodes: &BTreeMap<String, Self>) -> bool {
        let stayed = nodes.values().filter(|it| it.ledger == self.ledger && !it.is_displaced);
        let able = BTreeSet::from_iter(stayed.filter_map(|it| Some(it.log?.0)));
        self.voters
            .iter()
            .any(|all| 2 * all.keys().filter(|id| able.contains(id)).count() <= all.len())
    }
}

impl Node {
    pub(super) fn any_log(&self) -> Option<&Log> {
        self.controller.as_ref().map(|controller| &controller.log).or(self.displaced_log.as_ref())
    }

    pub(super) fn whereabouts(&self) -> Whereabouts {
        let log = self.any_log();
        // A log may have moved, and been displaced again, before its node has heard the new leader.
        let ledger = log.and_then(Log::ledger).or(self.ledger());
        Whereabouts {
            ledger,
            life: self.life(),
            log: log.and_then(|log| Some((log.id(), log.last()?))),
            voters: log.map_or(Vec::new(), Log::voters),
            is_displaced: self.displaced_log.is_some(),
            has_leader: self.is_answered() && ledger == self.ledger(),
            record: self.record(),
        }
    }

    pub(super) async fn whereabouts_of(
        &self,
        nodes: BTreeSet<&String>,
    ) -> BTreeMap<String, Whereabouts> {
        let asks = nodes.into_iter().map(async |node| {
            let patience = SURVEY_PATIENCE * self.slack();
            let answer = self.calls.call_any(node, Request::Whereabouts, patience).await;
            Some((node.clone(), answer.ok()?))
        });
        join_all(Vec::from_iter(asks)).await.into_iter().flatten().collect()
    }

    /// A leader of its own ledger always has its time to answer first.
    pub(super) async fn until_moved(&self) -> Move {
        if self.voters == 1 || self.shared_disk {
            return std::future::pending().await;
        }
        let born = Instant::now();
        loop {
            sleep(SURVEY_PATIENCE * self.slack()).await;
            let heard = self.known.borrow().heard.unwrap_or(born);
            if heard.elapsed() > ELECTION_PATIENCE * self.slack()
                && let Some(found) = self.look_for_a_move().await
            {
                return found;
            }
        }
    }

    async fn look_for_a_move(&self) -> Option<Move> {
        let own = self.whereabouts();
        if let Some(found) = self.do_without_lost_voters(&own).await {
            return Some(found);
        }
        let (present, next) = own.ledger.map(|id| (id, moved(id, &self.founders)))?;
        let founders = self.whereabouts_of(self.founders.iter().collect()).await;
        let to_follow = |it: &Whereabouts| {
            let id = it.ledger?;
            if id == present {
                // A displaced log may be of a ledger that its node has yet to follow.
                return (it.has_leader && it.ledger != self.ledger()).then_some(id);
            }
            let is_later = moves_between(present, id) > 0;
            let leads_elsewhere = it.has_leader && !share_addresses(id, present);
            // Only this log has made the last move, which was then taken back.
            let is_back = it.has_leader && it.ledger == self.identity.followed();
            // One controller's move makes no new id, so the hash may be of earlier addresses.
            let is_named = it.has_leader
                && are_kin(id, present)
                && it.addresses() == BTreeSet::from_iter(&self.founders);
            (is_back
                || (is_named && is_later)
                || (share_addresses(id, next) && (is_later || leads_elsewhere)))
                .then_some(id)
        };
        let reached = founders.values().filter_map(to_follow);
        let Some(ledger) = reached.max_by_key(|&id| moves_between(present, id)) else {
            return match own.places(&founders) {
                Some(_) => {
                    Some(Move::Along(next, self.places_after_a_move(&own, &founders).await?))
                }
                None => self.broken_move(&own, &founders),
            };
        };
        let ahead = Vec::from_iter(founders.values().filter(|it| it.ledger == Some(ledger)));
        let lists_me = |places: &Places| {
            own.log.is_some_and(|(id, _)| places.get(&id) == Some(&self.me.address))
        };
        if let Some(places) = ahead.iter().map(|it| it.all_voters()).find(lists_me) {
            return Some(Move::Along(ledger, places));
        }
        if ahead.iter().any(|it| it.has_leader) {
            match own.log.is_some() && !own.is_displaced {
                true => return Some(Move::LeftBehind),
                false => _ = self.adopt(ledger),
            }
        }
        self.broken_move(&own, &founders)
    }

    /// A move that too few logs had made when the controllers were stopped. This log makes it too,
    /// to the address that it had then, so that most are of one ledger again and can move on.
    fn broken_move(
        &self,
        own: &Whereabouts,
        founders: &BTreeMap<String, Whereabouts>,
    ) -> Option<Move> {
        let (present, (id, _)) = own.ledger.zip(own.log)?;
        if !founders.contains_key(&self.me.address)
            || !self.have_all_answered(founders)
            || founders.values().any(|it| it.has_leader)
        {
            return None;
        }
        founders.values().filter(|it| it.places(founders).is_none()).find_map(|it| {
            let ledger =
                it.ledger.filter(|&l| are_kin(present, l) && moves_between(present, l) > 0)?;
            let places = it.all_voters();
            places.contains_key(&id).then_some(Move::Along(ledger, places))
        })
    }

    fn have_all_answered(&self, founders: &BTreeMap<String, Whereabouts>) -> bool {
        self.founders.iter().all(|founder| founders.contains_key(founder))
    }

    /// Every first controller must answer, so that all come to the same places.
    async fn places_after_a_move(
        &self,
        own: &Whereabouts,
        founders: &BTreeMap<String, Whereabouts>,
    ) -> Option<Places> {
        let is_due = self.have_all_answered(founders) && own.is_stuck(founders);
        let places = own.places(founders).filter(|_| is_due)?;
        places.get(&own.log?.0).filter(|&address| *address == self.me.address)?;
        let former = own.record.controllers.iter().chain(&own.record.members);
        let former = self.whereabouts_of(former.collect()).await;
        let mut kin = founders.values().chain(former.values()).filter(|it| it.ledger == own.ledger);
        (!kin.any(|it| it.has_leader || it.supersedes(own))).then_some(places)
    }

    /// The node must then start again.
    pub(super) async fn make_move(&self, found: Move) -> Result<()> {
        if let Some(controller) = &self.controller {
            controller.stop().await;
        }
        // Only its difference from the log tells the next start of the move. A release wrote none.
        self.note_allegiance()?;
        let log = || self.any_log().expect("only a node with a log has one to move");
        let done = match found {
            Move::Along(ledger, places) => log().fork(ledger, &places[&log().id()], &places),
            Move::LeftBehind => log().renew(self.host.random(), &self.me.address),
            Move::Back(entry) => return self.go_back(log(), entry),
            Move::Alone => return self.go_on_alone(),
            Move::Life(life, ledger) => return self.join_life(life, ledger),
        };
        done.map_err(Error::unavailable)
    }
}
