//! Spreading blobs over the nodes' shelves, and reading them back.

use crate::ranking::{USUAL_HOLDERS, extra_copies, ranked};
use crate::silence::{Hurried, Unanswered, Watched};
use crate::{
    Blob, CHUNK_BYTES, ChunkId, Error, Group, Hash, Home, Reply, Request, Result, Sections, Zones,
    blocking,
};
use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{FutureExt, TryFutureExt, join_all};
use futures::stream::{self, FuturesUnordered, Stream, StreamExt, TryStreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

/// Chunks of one blob that are in flight together.
pub(crate) const CHUNKS_AT_ONCE: usize = 8;
/// After this long without an answer, one more node is asked as well.
const PATIENCE: Duration = Duration::from_secs(1);
/// So many may be asked at once in place of nodes that have been silent for that long already.
const MOST_STAND_INS: usize = 2;
/// A request that nobody waits for any more goes on for so long. Repair makes up for it after that.
const UNAWAITED: Duration = Duration::from_secs(30);

#[async_trait]
pub trait Peers: Send + Sync {
    /// All the nodes, and whether each is thought to be up. Each has a disk of its own.
    fn nodes(&self) -> BTreeMap<String, bool>;
    /// Those whose chunks should go to others. They are still read from, but take only spare copies.
    fn draining(&self) -> BTreeSet<String> {
        BTreeSet::new()
    }
    /// Those that have been told to stop. They are written to only when too few others can be.
    fn leaving(&self) -> BTreeSet<String> {
        BTreeSet::new()
    }
    fn zones(&self) -> Zones {
        Zones::default()
    }
    /// How many times as long as usual an answer may take.
    fn slack(&self) -> u32 {
        1
    }
    /// Whether jobs need the links.
    fn are_busy(&self) -> bool {
        false
    }
    /// Whether a node shows that it can be reached, however busy its disk is.
    async fn hail(&self, _node: &str) -> bool {
        true
    }
    /// The nodes that have lately been slow to take a write in, each with how long ago more of one came.
    fn trickles(&self) -> BTreeMap<String, Duration> {
        BTreeMap::new()
    }
    /// Reaches a node's [`Shelf`](crate::Shelf). Fails in the end if the node does not answer.
    async fn ask(&self, node: &str, request: Request) -> Result<Reply>;
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Copies {
    /// Synced before a write returns. Two are in two zones, if two can take them.
    pub required: usize,
    /// Started at once, and finished in the background.
    pub wanted: usize,
}

pub(crate) const ONE: Copies = Copies { required: 1, wanted: 1 };

#[derive(Default)]
pub(crate) struct Gathered {
    /// Those that have said yes, and what each has said.
    pub nodes: Vec<String>,
    replies: Vec<Reply>,
    /// The one that says the most.
    failure: Option<Error>,
}

#[derive(Clone)]
pub struct Store {
    pub(crate) peers: Arc<dyn Peers>,
    /// This node, which reads from its own shelf where it can.
    pub(crate) me: String,
    silence: Option<Duration>,
    pub(crate) has_spares: bool,
    unanswered: Arc<Unanswered>,
}

impl Store {
    pub fn new(peers: Arc<dyn Peers>, me: String) -> Self {
        Self { peers, me, silence: None, has_spares: false, unanswered: Arc::default() }
    }

    /// The same store for a reader that has somewhere else to go. A chunk's read fails once all the
    /// nodes that it waits for have been silent for so long.
    pub fn bearing_silence_for(&self, silence: Duration) -> Self {
        Self { silence: Some(silence), ..self.clone() }
    }

    /// The same store for a cluster that has only one node which is not drained. The second copy is
    /// then a spare, on a node that is.
    pub fn with_spares(&self) -> Self {
        Self { has_spares: true, ..self.clone() }
    }

    fn hurried(&self) -> Self {
        Self { peers: Hurried::new(self.peers.clone()), ..self.clone() }
    }

    /// Scatters a blob over all the nodes.
    pub async fn put(&self, group: Group, bytes: Bytes, copies: Copies) -> Result<Blob> {
        self.put_at(None, group, bytes, copies).await
    }

    /// Keeps a blob on this node and its neighbours. One copy then needs no network, and however
    /// large the cluster, the rest go over the same few links.
    pub async fn put_here(&self, group: Group, bytes: Bytes, copies: Copies) -> Result<Blob> {
        self.put_at(Some(Home::of(&self.me)), group, bytes, copies).await
    }

    async fn put_at(
        &self,
        home: Option<Home>,
        group: Group,
        bytes: Bytes,
        copies: Copies,
    ) -> Result<Blob> {
        let blob =
            Blob { group, hash: blocking(|| Hash::of(&bytes)), len: bytes.len() as u64, home };
        self.put_from(blob, |part| Ok::<_, Error>(bytes.slice(part)), copies).await?;
        Ok(blob)
    }

    /// Stores a blob that need not be in memory, and whose hash the caller has checked. `read`
    /// gives each part as it is wanted.
    pub async fn put_from<E: From<Error>>(
        &self,
        blob: Blob,
        read: impl Fn(std::ops::Range<usize>) -> Result<Bytes, E>,
        copies: Copies,
    ) -> Result<(), E> {
        self.put_chunks(blob, &mut blob.chunks().map(|id| id.index).collect(), read, copies).await
    }

    /// The same for the chunks that are `due`, which it takes out as they are stored.
    pub async fn put_chunks<E: From<Error>>(
        &self,
        blob: Blob,
        due: &mut BTreeSet<u64>,
        read: impl Fn(std::ops::Range<usize>) -> Result<Bytes, E>,
        copies: Copies,
    ) -> Result<(), E> {
        let (read, len) = (&read, blob.len as usize);
        let writes = due.iter().map(|&index| blob.chunk(index)).map(|id| async move {
            let start = id.index as usize * CHUNK_BYTES;
            let payload = read(start..len.min(start + CHUNK_BYTES))?;
            let hash = (payload.len() == len).then_some(blob.hash);
            self.put_chunk(id, payload, hash, copies).await?;
            Ok::<_, E>(id.index)
        });
        let mut writes = stream::iter(writes.collect::<Vec<_>>()).buffer_unordered(CHUNKS_AT_ONCE);
        while let Some(index) = writes.try_next().await? {
            due.remove(&index);
        }
        Ok(())
    }

    /// Stores a blob's chunks from `first` on, which the caller has checked against its hash.
    pub async fn put_some(
        &self,
        blob: Blob,
        first: u64,
        bytes: Bytes,
        copies: Copies,
    ) -> Result<()> {
        let chunks = (first..).zip(bytes.chunks(CHUNK_BYTES));
        let writes =
            chunks.map(|(n, it)| self.put_chunk(blob.chunk(n), bytes.slice_ref(it), None, copies));
        stream::iter(writes.collect::<Vec<_>>())
            .buffer_unordered(CHUNKS_AT_ONCE)
            .try_collect()
            .await
    }

    /// Gives these nodes a copy besides the usual ones, if they take it within a moment.
    pub async fn copy_to(&self, nodes: &[String], blob: Blob, bytes: Bytes) {
        let all = Copies { required: nodes.len(), wanted: nodes.len() };
        for id in blob.chunks() {
            let start = id.index as usize * CHUNK_BYTES;
            let payload = bytes.slice(start..bytes.len().min(start + CHUNK_BYTES));
            let request = Request::Put(id, id.seal(payload.clone(), Hash::of(&payload)));
            _ = timeout(PATIENCE, self.gather(nodes.to_vec(), request, all)).await;
        }
    }

    /// A lone chunk is not copied.
    pub async fn get(&self, blob: Blob) -> Result<Bytes> {
        let (len, mut whole, mut lone) = (blob.len as usize, Vec::new(), None);
        let append = |payload: Bytes| {
            if payload.len() == len {
                lone = Some(payload);
            } else {
                whole.reserve_exact(len - whole.len());
                whole.extend_from_slice(&payload);
            }
        };
        self.read(blob, append).await?;
        Ok(lone.unwrap_or(whole.into()))
    }

    /// A blob's chunks in order, as they are wanted. Their seals vouch for them.
    pub fn stream(&self, blob: Blob) -> impl Stream<Item = Result<Bytes>> + Send + use<> {
        let store = self.clone();
        let reads = stream::iter(blob.chunks()).map(move |id| {
            let store = store.clone();
            async move { Ok(store.get_chunk(id).await?.0) }
        });
        reads.buffered(CHUNKS_AT_ONCE)
    }

    /// Hands over some of a blob's chunks, each with its index. Their seals vouch for them.
    pub async fn read_chunks<E: From<Error>>(
        &self,
        blob: Blob,
        indices: &[u64],
        take: impl FnMut(u64, Bytes) -> Result<(), E>,
    ) -> Result<(), E> {
        let whole = indices.iter().map(|&index| (index, Sections::ALL)).collect();
        self.read_sections(blob, &whole, take).await
    }

    /// The same for some sections of each, which come end to end.
    pub async fn read_sections<E: From<Error>>(
        &self,
        blob: Blob,
        wanted: &BTreeMap<u64, Sections>,
        mut take: impl FnMut(u64, Bytes) -> Result<(), E>,
    ) -> Result<(), E> {
        let read = |(&index, &sections): (&u64, &Sections)| {
            let (id, len) = (blob.chunk(index), blob.chunk_len(index));
            let is_whole = sections.bytes(len) == len;
            let request = if is_whole { Request::Get(id) } else { Request::Excerpt(id, sections) };
            self.ask_holders(id, request).map_ok(move |read| (index, read.0))
        };
        let reads: Vec<_> = wanted.iter().map(read).collect();
        let mut reads = stream::iter(reads).buffer_unordered(CHUNKS_AT_ONCE);
        while let Some((index, payload)) = reads.try_next().await? {
            take(index, payload)?;
        }
        Ok(())
    }

    /// Hands over a blob chunk by chunk. It is whole only if this succeeds.
    async fn read(&self, blob: Blob, mut take: impl FnMut(Bytes)) -> Result<()> {
        let reads: Vec<_> = blob.chunks().map(|id| self.get_chunk(id)).collect();
        let mut reads = stream::iter(reads).buffered(CHUNKS_AT_ONCE);
        let (mut hasher, mut lone) = (blake3::Hasher::new(), None);
        while let Some((payload, hash)) = reads.try_next().await? {
            if payload.len() as u64 == blob.len {
                lone = Some(hash);
            } else {
                hasher.update(&payload);
            }
            take(payload);
        }
        if lone.unwrap_or_else(|| Hash(hasher.finalize().into())) != blob.hash {
            return Err(Error::Lost(format!("blob {}", blob.hash)));
        }
        Ok(())
    }

    /// Counts the whole copies of the rarest chunk, up to `enough`, by reading them.
    pub async fn copies(&self, chunks: impl Iterator<Item = ChunkId>, enough: usize) -> usize {
        let hurried = &self.hurried();
        let counts = chunks.map(|id| async move {
            let copies = Copies { required: enough, wanted: enough };
            hurried.gather(self.ranked(id), Request::Check(id), copies).await.0.len()
        });
        let mut counts = stream::iter(counts.collect::<Vec<_>>()).buffer_unordered(CHUNKS_AT_ONCE);
        let mut least = enough;
        while least > 0
            && let Some(count) = counts.next().await
        {
            least = least.min(count);
        }
        least
    }

    /// The groups of those blobs that have a chunk which is on no node that is up, each with
    /// [`Error::Lost`] if all those nodes have answered. What its usual holders list is not read.
    pub async fn unheld(&self, blobs: &[Blob]) -> BTreeMap<Group, Error> {
        let mut unseen = BTreeSet::from_iter(blobs.iter().flat_map(|blob| blob.chunks()));
        let mut by_node = BTreeMap::<_, BTreeSet<_>>::new();
        blocking(|| {
            // The chunks of a group that have one home have the same holders.
            let mut homes = BTreeSet::new();
            for &id in
                unseen.iter().filter(|id| id.home.is_none_or(|it| homes.insert((id.group, it))))
            {
                for node in self.ranked(id).into_iter().take(USUAL_HOLDERS) {
                    by_node.entry(node).or_default().insert(id.group);
                }
            }
        });
        let mut listings = FuturesUnordered::from_iter(by_node.iter().map(|(node, groups)| {
            self.peers.ask(node, Request::List(groups.iter().copied().collect()))
        }));
        while !unseen.is_empty()
            && let Ok(Some(reply)) = timeout(PATIENCE * self.peers.slack(), listings.next()).await
        {
            if let Ok(Reply::Listing(held)) = reply {
                held.iter().for_each(|id| _ = unseen.remove(id));
            }
        }
        let unseen = Vec::from_iter(unseen);
        let searches = unseen.chunk_by(|a, b| a.group == b.group).map(|chunks| async move {
            for &id in chunks {
                let (found, error) = self.gather(self.ranked(id), Request::Check(id), ONE).await;
                if found.is_empty() {
                    return Some((id.group, error.unwrap_or_else(|| Error::Lost(id.path()))));
                }
            }
            None
        });
        let searches = stream::iter(searches.collect::<Vec<_>>()).buffer_unordered(CHUNKS_AT_ONCE);
        searches.collect::<Vec<_>>().await.into_iter().flatten().collect()
    }

    /// Makes a blob findable by a name alone, for as long as its group is kept.
    pub async fn label(&self, blob: Blob, name: Hash, copies: Copies) -> Result<()> {
        self.put_chunk(blob.label(name), blob.as_label(), None, copies).await
    }

    /// Looks for a label of this group on its usual holders, and only briefly. It suits a blob that
    /// can be made again.
    pub async fn peek(&self, group: Group, name: Hash) -> Option<Blob> {
        let id = ChunkId::label(group, name);
        let mut holders = self.ranked(id);
        holders.truncate(USUAL_HOLDERS);
        let all = Copies { required: 1, wanted: USUAL_HOLDERS };
        let asked = self.gather(holders, Request::Get(id), all);
        let (mut found, _) = timeout(PATIENCE * self.peers.slack(), asked).await.ok()?;
        let Reply::Chunk(id, sealed) = found.pop()? else { return None };
        id.verify(&sealed).and_then(|_| postcard::from_bytes(&sealed.payload).ok())
    }

    /// Gives `false` only if all of these nodes have said that they lack it.
    pub async fn is_labelled(&self, nodes: Vec<String>, group: Group, name: Hash) -> Result<bool> {
        match self.gather(nodes, Request::Check(ChunkId::label(group, name)), ONE).await {
            (found, Some(failure)) if found.is_empty() => Err(failure),
            (found, _) => Ok(!found.is_empty()),
        }
    }

    /// Searches every shelf for a label, which is slow.
    pub async fn find(&self, name: Hash) -> Result<Blob> {
        let (payload, _) = self
            .hurried()
            .fetch(
                self.peers
                    .nodes()
                    .into_iter()
                    .filter_map(|(node, up)| up.then_some(node))
                    .collect(),
                Request::Find(name),
                name,
            )
            .await?;
        postcard::from_bytes(&payload).map_err(|_| Error::Lost(format!("label {name}")))
    }

    pub(crate) fn ranked(&self, id: ChunkId) -> Vec<String> {
        let draining = self.peers.draining();
        let mut nodes = self.ranked_without(id, |node| draining.contains(node));
        if !draining.is_empty() {
            let all = ranked(self.peers.nodes(), &self.peers.zones(), id);
            nodes.extend(all.into_iter().filter(|node| draining.contains(node)));
        }
        nodes
    }

    /// The nodes that can be counted on to keep a chunk, best first.
    pub(crate) fn keepers(&self, id: ChunkId) -> Vec<String> {
        let (draining, leaving) = (self.peers.draining(), self.peers.leaving());
        self.ranked_without(id, |node| draining.contains(node) || leaving.contains(node))
    }

    /// Those go before any neighbour is counted, or two checkpoints in a row could get the same one.
    fn ranked_without(&self, id: ChunkId, is_out: impl Fn(&String) -> bool) -> Vec<String> {
        let (mut nodes, zones) = (self.peers.nodes(), self.peers.zones());
        nodes.iter_mut().for_each(|(node, is_up)| *is_up &= !is_out(node));
        zones.spread(ranked(nodes, &zones, id))
    }

    pub(crate) async fn put_chunk(
        &self,
        id: ChunkId,
        payload: Bytes,
        hash: Option<Hash>,
        copies: Copies,
    ) -> Result<()> {
        let hash = hash.unwrap_or_else(|| Hash::of(&payload));
        let request = Request::Put(id, id.seal(payload, hash));
        let Gathered { nodes: holders, failure, .. } = self.ask_takers(id, request, copies).await;
        if holders.len() >= copies.required {
            let confining = self.zones_for(copies).filter(|zones| !zones.part(&holders));
            let Some(zones) = confining else { return Ok(()) };
            if self.is_only_zone_with_room(&zones, &holders[0], id).await {
                return Ok(());
            }
        }
        Err(failure.unwrap_or_else(|| {
            let drained = if self.peers.draining().is_empty() { "" } else { " and not drained" };
            let copies = copies.required;
            Error::Unavailable(format!("too few nodes are up{drained} to hold {copies} copies"))
        }))
    }

    /// Asks the nodes whose copies count, until enough have said yes. Those that are leaving come
    /// last, and say yes only while they have yet to hand their chunks over.
    pub(crate) async fn ask_takers(
        &self,
        id: ChunkId,
        request: Request,
        copies: Copies,
    ) -> Gathered {
        if !self.has_spares {
            return self.ask_undrained(id, request, copies).await;
        }
        let of_spare = match request.clone() {
            Request::Put(id, sealed) => Request::PutSpare(id, sealed),
            _ => Request::Check(id),
        };
        let mut got = self.ask_undrained(id, request, ONE).await;
        // All the drained nodes may be switched off at once, so they never hold both copies.
        if !got.nodes.is_empty() {
            let (mut drained, draining) = (self.ranked(id), self.peers.draining());
            drained.retain(|node| draining.contains(node) && !got.nodes.contains(node));
            let spare = self.gather_across(None, drained, of_spare, ONE).await;
            got.nodes.extend(spare.nodes);
            got.failure = spare.failure.map(|failure| match failure {
                Error::Full(place) => Error::Full(format!(
                    "{place}; only drained nodes are left for a second copy: make room there, or \
                     stop them if the cluster is meant to shrink"
                )),
                other => other,
            });
        }
        got
    }

    async fn ask_undrained(&self, id: ChunkId, request: Request, copies: Copies) -> Gathered {
        let mut takers = self.keepers(id);
        let wanted = copies.wanted.min(takers.len()).max(copies.required);
        if !self.peers.leaving().is_empty() {
            let (draining, kept) = (self.peers.draining(), BTreeSet::from_iter(takers.clone()));
            let is_left = |node: &String| !kept.contains(node) && !draining.contains(node);
            takers.extend(self.ranked(id).into_iter().filter(is_left));
        }
        let zones = self.zones_for(copies);
        self.gather_across(zones.as_ref(), takers, request, Copies { wanted, ..copies }).await
    }

    /// The nodes that are up, and neither drained nor leaving.
    pub(crate) fn staying(&self) -> Vec<String> {
        let (draining, leaving) = (self.peers.draining(), self.peers.leaving());
        let up = self.peers.nodes().into_iter().filter_map(|(node, up)| up.then_some(node));
        up.filter(|node| !draining.contains(node) && !leaving.contains(node)).collect()
    }

    /// The zones, if so many copies are to be in two of them.
    pub(crate) fn zones_for(&self, copies: Copies) -> Option<Zones> {
        let zones = self.peers.zones();
        (copies.required > 1 && !zones.0.is_empty() && zones.part(&self.staying())).then_some(zones)
    }

    /// For when no node of another zone has taken a copy. Silent ones are waited for until they
    /// count as down, but disks that are full or broken may stay so.
    async fn is_only_zone_with_room(&self, zones: &Zones, holder: &str, id: ChunkId) -> bool {
        let mut others = self.keepers(id);
        others.retain(|node| zones.differ(node, holder));
        let patience = PATIENCE * self.peers.slack();
        let hails =
            others.iter().take(USUAL_HOLDERS).map(|n| timeout(patience, self.peers.hail(n)));
        join_all(Vec::from_iter(hails)).await.into_iter().all(|heard| heard == Ok(true))
    }

    /// Gives the payload and its hash.
    pub(crate) async fn get_chunk(&self, id: ChunkId) -> Result<(Bytes, Hash)> {
        self.ask_holders(id, Request::Get(id)).await
    }

    async fn ask_holders(&self, id: ChunkId, request: Request) -> Result<(Bytes, Hash)> {
        let mut nodes = self.ranked(id);
        let usual = (USUAL_HOLDERS + extra_copies(nodes.len())).min(nodes.len());
        let holders = &mut nodes[..usual];
        if id.home.is_none() {
            // A job's machines all read its inputs at once, and so share out the holders.
            holders.sort_by_cached_key(|node| Hash::of(format!("{node} {}", self.me).as_bytes()));
        }
        holders.sort_by_key(|node| *node != self.me);
        let Some(silence) = self.silence else {
            return self.fetch(nodes, request, id.name).await;
        };
        let watched = Watched::new(self.peers.clone());
        let store = Self::new(watched.clone(), self.me.clone());
        tokio::select! {
            biased;
            read = store.fetch(nodes, request, id.name) => read,
            error = watched.until_silent(silence) => Err(error),
        }
    }

    pub(crate) async fn fetch(
        &self,
        nodes: Vec<String>,
        request: Request,
        name: Hash,
    ) -> Result<(Bytes, Hash)> {
        let (mut found, error) = self.gather(nodes, request, ONE).await;
        match found.pop() {
            Some(Reply::Chunk(id, sealed)) => {
                let hash = id.verify(&sealed).ok_or_else(Error::arrived_damaged)?;
                Ok((sealed.payload, hash))
            }
            _ => Err(error.unwrap_or_else(|| Error::Lost(format!("blob {name}")))),
        }
    }

    /// Asks nodes in order until enough have said yes or none is left. A node that is slow or fails
    /// brings in the next, and one that lacks the chunk two, so that even a search of all is short.
    /// Gives the replies, and the failure that says the most.
    pub(crate) async fn gather(
        &self,
        nodes: Vec<String>,
        request: Request,
        copies: Copies,
    ) -> (Vec<Reply>, Option<Error>) {
        let Gathered { replies, failure, .. } =
            self.gather_across(None, nodes, request, copies).await;
        (replies, failure)
    }

    /// With `zones`, it goes on until two of them have said yes.
    async fn gather_across(
        &self,
        zones: Option<&Zones>,
        mut unasked: Vec<String>,
        request: Request,
        copies: Copies,
    ) -> Gathered {
        let (patience, mut stand_ins) = (PATIENCE * self.peers.slack(), 0..MOST_STAND_INS);
        let mut next = |got: &Gathered| {
            let known = zones.zip(got.nodes.first());
            let apart = known.and_then(|(it, yes)| unasked.iter().position(|n| it.differ(n, yes)));
            let any = (got.nodes.len() < copies.required && !unasked.is_empty()).then_some(0);
            Some(unasked.remove(apart.or(any)?))
        };
        // If writes to several nodes are slow, it is this node's own link that is, and a stand-in for
        // one that is still moving would only share it.
        let moving = || {
            let mut trickles = self.peers.trickles();
            let is_own = trickles.len() > 1;
            trickles.retain(|_, since| *since < patience);
            is_own.then_some(trickles)
        };
        let is_moving = |node: &String| moving().is_some_and(|all| all.contains_key(node));
        let awaited = watch::Sender::new(());
        // Each is a task, so that the copies that are only wanted go on after this returns.
        let mut ask_next = |got: &Gathered, owing: &mut Vec<String>| {
            let mut tasks = Vec::new();
            while let Some(node) = next(got) {
                let is_silent = self.unanswered.silence_of(&node) >= patience && !is_moving(&node);
                let (store, request, awaited) =
                    (self.clone(), request.clone(), awaited.subscribe());
                owing.push(node.clone());
                tasks.push(tokio::spawn(async move {
                    let reply = store.ask_while(awaited, &node, request);
                    (store.unanswered.awaiting(&node, reply).await, node)
                }));
                // If many seem silent, it is this node's own link that is slow.
                if !is_silent || stand_ins.next().is_none() {
                    break;
                }
            }
            tasks
        };
        let (mut got, mut owing, mut wait) = (Gathered::default(), Vec::new(), patience);
        let first = (0..copies.wanted).flat_map(|_| ask_next(&got, &mut owing));
        let mut open = FuturesUnordered::from_iter(first);
        while got.nodes.len() < copies.required || zones.is_some_and(|it| !it.part(&got.nodes)) {
            let answer = timeout(wait, open.next()).await;
            if let Ok(Some(Ok((_, node)))) = &answer {
                owing.retain(|other| other != node);
            }
            match answer {
                // Holders are slow when many read from them, and each further request adds to that.
                Err(_) if matches!(request, Request::Get(_) | Request::Excerpt(..)) => wait *= 2,
                Err(_) if let Some(moving) = moving() => {
                    let hoped = owing.iter().filter(|node| moving.contains_key(*node));
                    let all = Vec::from_iter(got.nodes.iter().chain(hoped).cloned());
                    if all.len() >= copies.required && zones.is_none_or(|it| it.part(&all)) {
                        continue;
                    }
                    wait *= 2;
                }
                Ok(None) | Err(_) => {}
                Ok(Some(Ok((Ok(Reply::Missing), _)))) => open.extend(ask_next(&got, &mut owing)),
                Ok(Some(Ok((Ok(reply), node)))) => {
                    got.nodes.push(node);
                    got.replies.push(reply);
                    continue;
                }
                Ok(Some(Ok((Err(full @ Error::Full(_)), _)))) => {
                    _ = got.failure.get_or_insert(full)
                }
                Ok(Some(Ok((Err(Error::Failing(_)), _))))
                    if matches!(got.failure, Some(Error::Unavailable(_))) => {}
                Ok(Some(Ok((Err(error), _)))) => got.failure = Some(error),
                Ok(Some(Err(ended))) => got.failure = Some(Error::Unavailable(ended.to_string())),
            }
            open.extend(ask_next(&got, &mut owing));
            if open.is_empty() {
                break;
            }
        }
        got
    }

    /// Or the copies that a slow node is sent would pile up without end.
    async fn ask_while(
        &self,
        mut awaited: watch::Receiver<()>,
        node: &str,
        request: Request,
    ) -> Result<Reply> {
        tokio::select! {
            biased;
            reply = self.peers.ask(node, request) => reply,
            () = awaited.changed().then(|_| sleep(UNAWAITED)) => {
                Err(Error::Unavailable(format!("node {node} does not answer")))
            }
        }
    }
}
