//! Giving the chunks of one shelf their other copies.
//!
//! Repair takes turns at two things. It counts the copies of the groups that were counted longest
//! ago, and it copies the chunks that have the fewest. A change of the nodes makes every count stale
//! but forgets none, so however often they change, both go on from where they were.

use crate::trimming::Surplus;
use crate::{
    CHUNK_BYTES, ChunkId, Error, Group, Hash, Reply, Request, Result, Shelf, Store, blocking,
};
use futures::future::join_all;
use futures::stream::{self, StreamExt};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// No more is begun after this long in one turn.
const TURN: Duration = Duration::from_secs(1);
const GROUPS_COUNTED_AT_ONCE: usize = 256;
/// The copies are counted again after this many, since the other holders are at work too.
const CHUNKS_IN_A_BATCH: usize = 96;
const REQUESTS_AT_ONCE: usize = 16;
/// Small chunks wait only for round trips, so more of them are sent together than of large ones.
const CHUNKS_AT_ONCE: usize = 32;
const BYTES_AT_ONCE: usize = REQUESTS_AT_ONCE * CHUNK_BYTES;
/// Beside a job, a checkpoint that is safe from one more loss gets its other copies no faster.
const LEISURELY_BYTES_A_SECOND: f64 = 12e6;
/// A holder reads so many for one answer, which must come in time.
const CHUNKS_IN_A_PROOF: usize = 32;
/// A chunk that is out of place may have copies on this many of the next nodes.
const FORMER_HOLDERS: usize = 3;
/// A copy is trimmed only once it has been out of place for so long, since its node may soon be
/// needed again, as when machines are rebooted in turn.
const SURPLUS_KEPT: Duration = Duration::from_secs(300);
/// So many outlive the loss of any one machine.
pub(crate) const SAFE_COPIES: usize = 2;

/// What one node has yet to do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Backlog {
    /// Results, inputs and checkpoints whose copies have not been counted since the nodes changed.
    pub uncounted: u64,
    /// Chunks that are yet to be sent to a node which should have them.
    pub chunks: u64,
    /// Those of them that have no other copy.
    pub lone_chunks: u64,
}

impl std::iter::Sum for Backlog {
    fn sum<I: Iterator<Item = Self>>(backlogs: I) -> Self {
        backlogs.fold(Self::default(), |all, one| Self {
            uncounted: all.uncounted + one.uncounted,
            chunks: all.chunks + one.chunks,
            lone_chunks: all.lone_chunks + one.lone_chunks,
        })
    }
}

pub(crate) struct Repair {
    shelf: Arc<Shelf>,
    store: Store,
    /// Grows whenever the nodes change.
    version: u64,
    groups: BTreeMap<Group, Standing>,
    /// Until when each node that has failed is passed over.
    shunned: Mutex<BTreeMap<String, Instant>>,
    /// When the next chunk that is in no hurry may be sent.
    leisure: Mutex<Instant>,
    /// Whether a copy counts only once its holder has read it, since this node's is about to go.
    wants_proof: bool,
}

#[derive(Default)]
struct Standing {
    wanted: usize,
    /// The versions under which it was last counted, and last had all its copies in place.
    counted: u64,
    placed: u64,
    /// Its chunks that are out of place, and the fewest copies that any of them has.
    chunks: u32,
    lone_chunks: u32,
    copies: usize,
    /// Batches since it was last in place. What cannot be copied must not hold up what can.
    tries: u32,
    /// Since when some of its chunks have belonged on other nodes alone.
    astray_since: Option<Instant>,
    /// Whether it may still be being written, and so has no copies to spare.
    is_open: bool,
    /// The nodes that have given proof of all that they listed.
    proved_by: BTreeSet<String>,
}

/// A chunk that is not yet on all the nodes that should have it.
struct Want {
    id: ChunkId,
    /// How many more copies it should have.
    lacking: usize,
    /// The nodes that could have it, best first, and those that do.
    nodes: Vec<String>,
    holders: Vec<String>,
    /// Whether those are all in one zone, though another is up. No stand-in mends that.
    is_confined: bool,
}

impl Want {
    fn is_met(&self) -> bool {
        self.lacking == 0 && !self.is_confined
    }
}

/// What each node has of the groups that it was asked about.
type Listings = BTreeMap<String, BTreeSet<ChunkId>>;

impl Repair {
    pub fn new(shelf: Arc<Shelf>, store: Store) -> Self {
        let (groups, shunned) = Default::default();
        let leisure = Mutex::new(Instant::now());
        Self { shelf, store, version: 1, groups, shunned, leisure, wants_proof: false }
    }

    /// No earlier count or proof holds after this.
    pub fn set_wants_proof(&mut self, wants_proof: bool) {
        self.wants_proof = wants_proof;
        for standing in self.groups.values_mut() {
            standing.counted = 0;
            standing.proved_by.clear();
        }
    }

    pub fn nodes_changed(&mut self, version: u64) {
        self.version = version.max(self.version + 1);
        self.shunned.lock().unwrap().clear();
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn keep(&mut self, group: Group, copies: usize) {
        let standing = self.groups.entry(group).or_default();
        standing.is_open = false;
        if std::mem::replace(&mut standing.wanted, copies) != copies {
            standing.counted = 0;
        }
    }

    /// For a group that may still be being written.
    pub fn keep_open(&mut self, group: Group) {
        self.keep(group, SAFE_COPIES);
        self.standing(group).is_open = true;
    }

    pub fn forget(&mut self, group: Group) {
        self.groups.remove(&group);
    }

    pub fn count_again(&mut self, group: Group) {
        if let Some(standing) = self.groups.get_mut(&group) {
            standing.counted = standing.counted.min(self.version - 1);
        }
    }

    pub fn placed_as_of(&self) -> u64 {
        self.groups.values().map(|standing| standing.placed).min().unwrap_or(self.version)
    }

    pub fn backlog(&self) -> Backlog {
        let backlog = |standing: &Standing| Backlog {
            uncounted: u64::from(standing.counted < self.version),
            chunks: standing.chunks.into(),
            lone_chunks: standing.lone_chunks.into(),
        };
        self.groups.values().map(backlog).sum()
    }

    pub async fn count_stalest(&mut self) -> bool {
        let stale = self.groups.iter().filter(|(_, standing)| standing.counted < self.version);
        let mut stale = Vec::from_iter(stale.map(|(&group, standing)| (standing.counted, group)));
        stale.sort_unstable();
        let end = Instant::now() + TURN;
        for batch in stale.chunks(GROUPS_COUNTED_AT_ONCE) {
            self.count(batch.iter().map(|&(_, group)| group).collect()).await;
            if Instant::now() >= end {
                break;
            }
        }
        !stale.is_empty()
    }

    pub async fn copy_rarest(&mut self) -> bool {
        let short = self.groups.iter().filter(|(_, standing)| standing.chunks > 0);
        // Each holder has an order of its own, so that two seldom send the same chunk.
        let lot = |group: Group| Hash::of((group.folder() + &self.store.me).as_bytes());
        let mut queue: Vec<_> =
            short.map(|(&g, s)| (s.copies, s.tries, Reverse(s.wanted), lot(g), g)).collect();
        queue.sort_unstable();
        let (end, mut has_copied) = (Instant::now() + TURN, false);
        for equals in Vec::from_iter(queue.chunk_by(|a, b| a.0 == b.0)) {
            let mut groups =
                Vec::from_iter(equals.iter().map(|entry| entry.4)).into_iter().peekable();
            while groups.peek().is_some() && Instant::now() < end {
                let (mut batch, mut chunks) = (Vec::new(), 0);
                while let Some(group) = groups.next_if(|_| chunks < CHUNKS_IN_A_BATCH) {
                    chunks += self.groups[&group].chunks as usize;
                    batch.push(group);
                }
                has_copied |= self.copy(batch).await;
            }
        }
        has_copied
    }

    /// Some of the groups of which the shelf has long had copies that belong elsewhere.
    pub fn surplus(&self) -> Vec<Group> {
        let is_due = |it: &Standing| it.astray_since.is_some_and(|at| at.elapsed() > SURPLUS_KEPT);
        let due = self.groups.iter().filter(|(_, standing)| !standing.is_open && is_due(standing));
        due.map(|(&group, _)| group).take(GROUPS_COUNTED_AT_ONCE).collect()
    }

    /// Of the groups that were `due`, trims those that are `allowed`. What stays waits all over
    /// again, unless there was no time for it. Tells whether any copy has gone.
    pub async fn trim(&mut self, due: &[Group], allowed: Vec<Group>) -> bool {
        let (_, surplus) = self.count(allowed).await;
        let (end, mut rest, mut has_trimmed) = (Instant::now() + TURN, &surplus[..], false);
        while !rest.is_empty() && (Instant::now() < end || rest.len() == surplus.len()) {
            let batch;
            (batch, rest) = rest.split_at(rest.len().min(REQUESTS_AT_ONCE));
            let trims = batch.iter().map(|copy| copy.trim(&self.shelf, &self.store));
            has_trimmed |= join_all(Vec::from_iter(trims)).await.contains(&true);
        }
        let later = BTreeSet::from_iter(rest.iter().map(|copy| copy.id.group));
        for group in due.iter().filter(|group| !(has_trimmed && later.contains(group))) {
            self.standing(*group).astray_since.iter_mut().for_each(|at| *at = Instant::now());
        }
        has_trimmed
    }

    /// Gives the groups' chunks one more copy each, and tells whether it made any.
    async fn copy(&mut self, groups: Vec<Group>) -> bool {
        let (mut wants, _) = self.count(groups.clone()).await;
        wants.sort_by_key(|want| want.holders.len());
        let room = Semaphore::new(BYTES_AT_ONCE);
        let end = Instant::now() + TURN;
        let sends: Vec<_> = wants.iter_mut().map(|want| self.send(want, &room, end)).collect();
        let sent: Vec<_> = stream::iter(sends).buffer_unordered(CHUNKS_AT_ONCE).collect().await;
        // A group that could not be listed has no wants, and yet is not in place.
        let touched = BTreeSet::from_iter(wants.iter().map(|want| want.id.group));
        for group in groups {
            self.standing(group).tries += 1;
        }
        wants.retain(|want| !want.is_met());
        self.note(touched, &wants);
        sent.contains(&true)
    }

    /// Only checkpoints have a home. A node that is about to go has no time to lose.
    fn can_wait(&self, want: &Want) -> bool {
        let is_safe = want.holders.len() >= SAFE_COPIES && !want.is_confined;
        let stays = !self.shelf.is_shut() && !self.shelf.is_closed();
        want.id.home.is_some() && is_safe && stays && self.store.peers.are_busy()
    }

    /// One that can wait is left for the next batch, unless its time comes before the `end`.
    async fn send(&self, want: &mut Want, room: &Semaphore, end: Instant) -> bool {
        let is_put_off = |want: &Want| self.can_wait(want) && *self.leisure.lock().unwrap() > end;
        if is_put_off(want) {
            return false;
        }
        let mut held = room.acquire_many(CHUNK_BYTES as u32).await.expect("it is never closed");
        let Ok(Some(sealed)) = self.shelf.get(want.id) else { return false };
        drop(held.split(CHUNK_BYTES.saturating_sub(sealed.payload.len())));
        if is_put_off(want) {
            return false;
        } else if self.can_wait(want) {
            let takes = sealed.payload.len() as f64 / LEISURELY_BYTES_A_SECOND;
            let turn = {
                let next = &mut *self.leisure.lock().unwrap();
                let turn = Instant::now().max(*next);
                *next = turn + Duration::from_secs_f64(takes);
                turn
            };
            tokio::time::sleep_until(turn).await;
        }
        while let Some(taker) = want.nodes.iter().position(|node| !want.holders.contains(node))
            && want.lacking > 0
        {
            let node = want.nodes.remove(taker);
            if self.ask(&node, Request::Put(want.id, sealed.clone())).await.is_ok() {
                want.lacking -= 1;
                want.holders.push(node);
                want.is_confined &= !self.store.peers.zones().part(&want.holders);
                return true;
            }
            want.nodes = self.without_shunned(std::mem::take(&mut want.nodes));
        }
        // A drain does not wait for a third copy that no node will take. Its holders go on trying.
        // A node that is stopping has no time to wait for a second.
        let enough = if self.shelf.is_shut() { 1 } else { SAFE_COPIES };
        if (self.shelf.is_shut() || self.shelf.is_closed()) && want.holders.len() >= enough {
            (want.lacking, want.is_confined) = (0, false);
        }
        false
    }

    /// Asks the nodes that should have the groups' chunks. Gives those that any lacks, and those
    /// that all have, if this node is not among them.
    async fn count(&mut self, groups: Vec<Group>) -> (Vec<Want>, Vec<Surplus>) {
        let (mut listed, mut chunks) = (Vec::new(), Vec::new());
        // A draining node may be switched off at any moment, so it never counts as a copy.
        let draining = self.store.peers.draining();
        let staying = self.store.peers.nodes().into_keys().filter(|node| !draining.contains(node));
        // It waits for machines that are down, rather than leave a chunk with one copy or none.
        let least = match (self.shelf.is_shut(), self.shelf.is_closed()) {
            (true, _) => 1,
            (false, true) => staying.count().clamp(1, SAFE_COPIES),
            (false, false) => 0,
        };
        for group in groups {
            let version = self.version;
            let (ids, standing) = (self.shelf.chunks(group), self.standing(group));
            standing.counted = version;
            let Ok(ids) = ids else {
                standing.chunks = standing.chunks.max(1);
                continue;
            };
            let wanted = standing.wanted;
            listed.push(group);
            let first = chunks.len();
            chunks.extend(ids.into_iter().filter(|&id| !self.shelf.is_rotten(id)).map(|id| {
                let nodes = blocking(|| self.store.keepers(id));
                (id, wanted.min(nodes.len().max(least)), nodes)
            }));
            let is_astray =
                chunks[first..].iter().any(|(_, wanted, it)| self.is_spare(it, *wanted));
            let since = &mut self.standing(group).astray_since;
            *since = since.or(Some(Instant::now())).filter(|_| is_astray);
        }
        let mut listings = Listings::new();
        let usual = chunks.iter().map(|(id, wanted, nodes)| (id.group, part(nodes, 0, *wanted)));
        let own = BTreeSet::from_iter(chunks.iter().map(|(id, ..)| *id));
        self.list(usual.collect(), &own, &mut listings).await;
        let me = self.store.me.clone();
        let has = |listings: &Listings, node: &String, id: &ChunkId| {
            *node == me || listings.get(node).is_some_and(|held| held.contains(id))
        };
        let placed = chunks.extract_if(.., |(id, wanted, nodes)| {
            nodes.get(..*wanted).is_some_and(|usual| usual.iter().all(|n| has(&listings, n, id)))
        });
        let spare = placed.filter(|(_, wanted, nodes)| self.is_spare(nodes, *wanted));
        let surplus =
            spare.map(|(id, wanted, nodes)| Surplus { id, holders: nodes[..wanted].into() });
        let surplus = Vec::from_iter(surplus);

        // Only now, so that a large cluster in which nothing is amiss calls none but neighbours.
        let next = chunks
            .iter()
            .map(|(id, wanted, nodes)| (id.group, part(nodes, *wanted, FORMER_HOLDERS)));
        self.list(next.collect(), &own, &mut listings).await;
        let zones = self.store.peers.zones();
        let want = |(id, wanted, nodes): (ChunkId, usize, Vec<String>)| {
            let holders = nodes.iter().filter(|node| has(&listings, node, &id)).cloned();
            let holders = Vec::from_iter(holders);
            let is_confined = wanted > 1 && zones.part(&nodes) && !zones.part(&holders);
            let nodes = self.without_shunned(nodes);
            let lacking =
                wanted - nodes.iter().take(wanted).filter(|n| holders.contains(*n)).count();
            Some(Want { id, lacking, nodes, holders, is_confined }).filter(|want| !want.is_met())
        };
        let wants: Vec<_> = chunks.into_iter().filter_map(want).collect();
        self.note(listed, &wants);
        (wants, surplus)
    }

    /// Whether this node could keep a chunk, but comes after those that should. So one that is
    /// drained or leaving trims nothing.
    fn is_spare(&self, keepers: &[String], wanted: usize) -> bool {
        keepers.iter().skip(wanted).any(|node| *node == self.store.me)
    }

    /// The next node stands in for one that fails, and is in another zone if it should be.
    fn without_shunned(&self, mut nodes: Vec<String>) -> Vec<String> {
        nodes.retain(|node| !self.is_shunned(node));
        self.store.peers.zones().spread(nodes)
    }

    /// One listing from each node, however many groups it is asked about. Only the chunks that are
    /// this node's `own` too are of interest.
    async fn list(
        &mut self,
        questions: Vec<(Group, &[String])>,
        own: &BTreeSet<ChunkId>,
        listings: &mut Listings,
    ) {
        let mut by_node = BTreeMap::<&String, BTreeSet<Group>>::new();
        for (group, nodes) in questions {
            for node in nodes.iter().filter(|node| **node != self.store.me) {
                by_node.entry(node).or_default().insert(group);
            }
        }
        let this = &*self;
        let asks = by_node.into_iter().map(|(node, groups)| async move {
            let reply = this.ask(node, Request::Vouch(groups.into_iter().collect())).await;
            let mut listed = if let Ok(Reply::Listing(held)) = reply { held } else { Vec::new() };
            listed.retain(|id| own.contains(id));
            (node, this.unproved(node, &listed).await, listed)
        });
        let replies = stream::iter(Vec::from_iter(asks)).buffer_unordered(REQUESTS_AT_ONCE);
        for (node, unproved, listed) in replies.collect::<Vec<_>>().await {
            if self.wants_proof {
                let doubted = BTreeSet::from_iter(unproved.iter().map(|id| id.group));
                for group in &BTreeSet::from_iter(listed.iter().map(|id| id.group)) - &doubted {
                    self.standing(group).proved_by.insert(node.clone());
                }
            }
            let held = listed.into_iter().filter(|id| !unproved.contains(id));
            listings.entry(node.clone()).or_default().extend(held);
        }
    }

    /// Those of the chunks that a node has `listed` for which proof is wanted, and not given.
    async fn unproved(&self, node: &String, listed: &[ChunkId]) -> BTreeSet<ChunkId> {
        let is_due =
            |id: &ChunkId| self.wants_proof && !self.groups[&id.group].proved_by.contains(node);
        let due = Vec::from_iter(listed.iter().copied().filter(is_due));
        let mut unproved = BTreeSet::from_iter(due.clone());
        for batch in due.chunks(CHUNKS_IN_A_PROOF) {
            if let Ok(Reply::Listing(whole)) = self.ask(node, Request::Prove(batch.into())).await {
                whole.iter().for_each(|id| _ = unproved.remove(id));
            }
        }
        unproved
    }

    /// A node that fails is passed over for longer than its failure took, so that one which hangs
    /// leaves time for the others.
    async fn ask(&self, node: &str, request: Request) -> Result<Reply> {
        if self.is_shunned(node) {
            return Err(Error::Unavailable(format!("node {node} has just failed")));
        }
        let asked = Instant::now();
        self.store.peers.ask(node, request).await.inspect_err(|_| {
            let until = Instant::now() + asked.elapsed() + 2 * TURN;
            self.shunned.lock().unwrap().insert(node.into(), until);
        })
    }

    fn is_shunned(&self, node: &str) -> bool {
        self.shunned.lock().unwrap().get(node).is_some_and(|&until| Instant::now() < until)
    }

    /// `wants` are all that these groups have.
    fn note(&mut self, groups: impl IntoIterator<Item = Group>, wants: &[Want]) {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        wants
            .iter()
            .for_each(|want| copies.entry(want.id.group).or_default().push(want.holders.len()));
        for group in groups {
            let (copies, version) = (copies.remove(&group).unwrap_or_default(), self.version);
            let standing = self.standing(group);
            standing.chunks = copies.len() as u32;
            standing.lone_chunks = copies.iter().filter(|&&copies| copies <= 1).count() as u32;
            match copies.into_iter().min() {
                Some(fewest) => standing.copies = fewest,
                None => (standing.placed, standing.tries) = (version, 0),
            }
        }
    }

    fn standing(&mut self, group: Group) -> &mut Standing {
        self.groups.get_mut(&group).expect("no group is forgotten during a turn")
    }
}

/// As many of the `count` nodes from `first` on as there are.
fn part(nodes: &[String], first: usize, count: usize) -> &[String] {
    &nodes[first.min(nodes.len())..(first + count).min(nodes.len())]
}
