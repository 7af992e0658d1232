//! Blobs on real disks, with nodes that go down and files that rot.

use async_trait::async_trait;
use bytes::Bytes;
use ebbtide_store::*;
use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::{Arc, Barrier, Mutex};
use std::time::Duration;

const GROUP: Group = Group { lease: 7, serial: 1 };
const THREE: Copies = Copies { required: 3, wanted: 3 };
const ONE: Copies = Copies { required: 1, wanted: 1 };
const KEPT: &[(Group, Fate)] = &[(GROUP, Fate::Kept { copies: 3 })];

struct Nodes {
    root: tempfile::TempDir,
    shelves: Vec<Arc<Shelf>>,
    down: Mutex<BTreeSet<usize>>,
    /// Thought to be up, but never answers.
    paused: Mutex<Option<usize>>,
    /// How long each request takes.
    delay: Mutex<Duration>,
    draining: Mutex<BTreeSet<usize>>,
    /// The zones that the nodes are dealt out to, if there are any.
    zones: Mutex<usize>,
    /// Whether the network flips a bit of each chunk that is sent, and of each that is fetched.
    garbles: Mutex<(bool, bool)>,
    requests: Mutex<usize>,
    /// What each says that it has free beyond its reserve, if not the truth.
    free: Mutex<Vec<u64>>,
    are_busy: Mutex<bool>,
}

#[async_trait]
impl Peers for Nodes {
    fn nodes(&self) -> BTreeMap<String, bool> {
        let down = self.down.lock().unwrap();
        (0..self.shelves.len()).map(|n| (n.to_string(), !down.contains(&n))).collect()
    }

    fn draining(&self) -> BTreeSet<String> {
        self.draining.lock().unwrap().iter().map(usize::to_string).collect()
    }

    fn are_busy(&self) -> bool {
        *self.are_busy.lock().unwrap()
    }

    fn zones(&self) -> Zones {
        let count = *self.zones.lock().unwrap();
        let zone = |node: usize| Some((node.to_string(), node.checked_rem(count)?.to_string()));
        Zones((0..self.shelves.len()).filter_map(zone).collect())
    }

    async fn hail(&self, node: &str) -> bool {
        *self.paused.lock().unwrap() != node.parse().ok()
    }

    async fn ask(&self, node: &str, request: Request) -> Result<Reply> {
        let node = node.parse().unwrap();
        *self.requests.lock().unwrap() += 1;
        if *self.paused.lock().unwrap() == Some(node) {
            std::future::pending::<()>().await;
        }
        let delay = *self.delay.lock().unwrap();
        tokio::time::sleep(delay).await;
        let (sent, fetched) = *self.garbles.lock().unwrap();
        let request = match request {
            Request::Put(id, sealed) if sent => Request::Put(id, garbled(&sealed)),
            other => other,
        };
        Ok(match self.shelves[node].serve_peer(request)? {
            Reply::Room { used, .. } if let Some(free) = self.free.lock().unwrap().get(node) => {
                Reply::Room { free: ebbtide_store::RESERVE_BYTES + free, used }
            }
            Reply::Chunk(id, sealed) if fetched => Reply::Chunk(id, garbled(&sealed)),
            other => other,
        })
    }
}

fn garbled(sealed: &Sealed) -> Sealed {
    let mut bytes = postcard::to_stdvec(sealed).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    postcard::from_bytes(&bytes).unwrap()
}

impl Nodes {
    fn new(count: usize) -> Arc<Self> {
        let root = tempfile::tempdir().unwrap();
        let disk = |n: usize| Arc::new(FileDisk::open(&root.path().join(n.to_string())).unwrap());
        let shelves = (0..count).map(|n| Arc::new(Shelf::new(disk(n), n.to_string()))).collect();
        let (down, paused, delay, draining, zones, garbles, requests, free) = Default::default();
        Arc::new(Self {
            root,
            shelves,
            down,
            paused,
            delay,
            draining,
            zones,
            garbles,
            requests,
            free,
            are_busy: Mutex::default(),
        })
    }

    fn store(self: &Arc<Self>, node: usize) -> Store {
        Store::new(self.clone(), node.to_string())
    }

    fn upkeep(self: &Arc<Self>, node: usize) -> Upkeep {
        Upkeep::new(self.shelves[node].clone(), self.store(node))
    }

    async fn repair(self: &Arc<Self>, node: usize, fates: &[(Group, Fate)]) {
        let mut upkeep = self.upkeep(node);
        upkeep.tend(fates).await.unwrap();
        upkeep.repair(|_| {}).await;
    }

    fn files(&self, node: usize) -> Vec<PathBuf> {
        let inside = |dir| std::fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
        let mut files: Vec<_> =
            inside(self.root.path().join(node.to_string())).flat_map(inside).collect();
        files.sort();
        files
    }
}

fn content(len: usize) -> Bytes {
    (0..len).map(|i| (i % 251) as u8).collect()
}

#[tokio::test(start_paused = true)]
async fn blobs_of_any_size_outlive_any_two_nodes() {
    for len in [0, 1, CHUNK_BYTES, 2 * CHUNK_BYTES + 1] {
        let nodes = Nodes::new(5);
        let blob = nodes.store(0).put(GROUP, content(len), THREE).await.unwrap();
        nodes.store(0).label(blob, Hash::of(b"name"), THREE).await.unwrap();
        assert_eq!(
            (0..5).map(|n| nodes.files(n).len()).sum::<usize>(),
            3 * (blob.chunks().count() + 1)
        );
        for (a, b) in (0..5).flat_map(|a| (0..a).map(move |b| (a, b))) {
            *nodes.down.lock().unwrap() = [a].into();
            *nodes.paused.lock().unwrap() = Some(b);
            let found = nodes.store(0).find(Hash::of(b"name")).await.unwrap();
            assert_eq!(nodes.store(0).get(found).await.unwrap(), content(len));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_fails_rather_than_make_too_few_copies() {
    let nodes = Nodes::new(3);
    nodes.down.lock().unwrap().insert(2);
    let written = nodes.store(0).put(GROUP, content(9), THREE).await;
    assert!(matches!(written, Err(Error::Unavailable(_))));
}

#[tokio::test(start_paused = true)]
async fn no_damage_to_a_chunk_goes_unnoticed() {
    let nodes = Nodes::new(1);
    let (store, one) = (nodes.store(0), Copies { required: 1, wanted: 1 });
    store.put(GROUP, content(31), one).await.unwrap();
    let foreign = std::fs::read(&nodes.files(0)[0]).unwrap();
    nodes.shelves[0].clean(&[(GROUP, Fate::Dead)]).unwrap();
    let blob = store.put(GROUP, content(30), one).await.unwrap();
    let [file] = &nodes.files(0)[..] else { panic!("the dead group is still there") };
    let whole = std::fs::read(file).unwrap();
    let flipped = (0..8 * whole.len()).map(|bit| {
        let mut bytes = whole.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        bytes
    });
    for damaged in flipped.chain((0..whole.len()).map(|len| whole[..len].into())).chain([foreign]) {
        std::fs::write(file, damaged).unwrap();
        assert!(matches!(store.get(blob).await, Err(Error::Lost(_))));
    }
}

#[tokio::test(start_paused = true)]
async fn the_scrubber_mends_a_chunk_that_nobody_reads() {
    let nodes = Nodes::new(3);
    nodes.store(0).put(GROUP, content(100), THREE).await.unwrap();
    let (file, mut upkeep) = (&nodes.files(1)[0], nodes.upkeep(1));
    let whole = std::fs::read(file).unwrap();
    std::fs::write(file, "rot").unwrap();
    tokio::time::sleep(Duration::from_secs(3601)).await;
    upkeep.tend(KEPT).await.unwrap();
    assert_eq!(std::fs::read(file).unwrap(), whole);
}

#[tokio::test(start_paused = true)]
async fn repair_replaces_a_lost_nodes_copies() {
    let nodes = Nodes::new(4);
    let blob = nodes.store(0).put(GROUP, content(4 * CHUNK_BYTES), THREE).await.unwrap();
    nodes.down.lock().unwrap().insert(3);
    assert_eq!(nodes.store(0).copies(blob.chunks(), 3).await, 2);
    for node in 0..3 {
        nodes.repair(node, KEPT).await;
    }
    assert_eq!(nodes.store(0).copies(blob.chunks(), 3).await, 3);
}

#[tokio::test(start_paused = true)]
async fn only_a_checkpoints_third_copy_gives_way_to_a_job() {
    let seconds = async |copies, is_checkpoint, are_busy| {
        let (nodes, bytes) = (Nodes::new(3), content(20 * CHUNK_BYTES));
        *nodes.down.lock().unwrap() = (copies..3).collect();
        let (store, held) = (nodes.store(0), Copies { required: copies, wanted: copies });
        match is_checkpoint {
            true => store.put_here(GROUP, bytes, held).await.unwrap(),
            false => store.put(GROUP, bytes, held).await.unwrap(),
        };
        nodes.down.lock().unwrap().clear();
        *nodes.are_busy.lock().unwrap() = are_busy;
        let (mut upkeep, start) = (nodes.upkeep(0), tokio::time::Instant::now());
        upkeep.tend(&[(GROUP, Fate::Kept { copies: copies + 1 })]).await.unwrap();
        while upkeep.repair(|_| {}).await {}
        assert_eq!((0..3).map(|node| nodes.files(node).len()).sum::<usize>(), 20 * (copies + 1));
        start.elapsed().as_secs()
    };
    assert_eq!(seconds(2, true, true).await, 3, "40 MB at 12 MB a second");
    for (copies, is_checkpoint, are_busy) in [(1, true, true), (2, false, true), (2, true, false)] {
        assert_eq!(seconds(copies, is_checkpoint, are_busy).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn repair_takes_the_rarest_first_and_ends_though_the_nodes_change_at_every_turn() {
    let (nodes, mut fates) = (Nodes::new(3), Vec::new());
    // Node 0 has them all. Every third has no other copy, and the rest have one.
    for lease in 0..300 {
        let (group, copies) = (Group { lease, serial: 0 }, if lease % 3 == 0 { 1 } else { 2 });
        *nodes.down.lock().unwrap() = (copies..3).collect();
        let copies = Copies { required: copies, wanted: copies };
        nodes.store(0).put(group, content(1), copies).await.unwrap();
        fates.push((group, Fate::Lasting { copies: 3 }));
    }
    nodes.down.lock().unwrap().clear();
    *nodes.delay.lock().unwrap() = Duration::from_millis(300);
    let mut upkeep = nodes.upkeep(0);
    upkeep.tend(&fates).await.unwrap();
    assert_eq!(upkeep.backlog(), Backlog { uncounted: 300, chunks: 0, lone_chunks: 0 });
    for version in 10..20 {
        upkeep.nodes_changed(version);
        upkeep.repair(|_| {}).await;
        let Backlog { chunks, lone_chunks, .. } = upkeep.backlog();
        assert!(lone_chunks == 0 || chunks == 300, "a third copy came before a second");
        assert!(version > 10 || (1..100).contains(&lone_chunks));
        assert_eq!(upkeep.placed_as_of() >= 10, chunks == 0);
    }
    assert_eq!([1, 2].map(|node| nodes.files(node).len()), [300, 300]);
}

#[tokio::test(start_paused = true)]
async fn two_copies_of_many_blobs_outlive_most_pairs_of_nodes() {
    let (nodes, mut blobs) = (Nodes::new(12), Vec::new());
    for len in 0..300 {
        let two = Copies { required: 2, wanted: 2 };
        blobs.push(nodes.store(0).put(GROUP, content(len), two).await.unwrap());
    }
    let mut fatal = 0;
    for (a, b) in (0..12).flat_map(|a| (0..a).map(move |b| (a, b))) {
        *nodes.down.lock().unwrap() = [a, b].into();
        let chunks = blobs.iter().flat_map(|blob| blob.chunks());
        fatal += usize::from(nodes.store(0).copies(chunks, 1).await == 0);
    }
    assert_eq!(fatal, 12, "of 66 pairs");
}

#[tokio::test(start_paused = true)]
async fn counting_and_searching_wait_for_a_silent_node_for_less_than_a_client_does() {
    let nodes = Nodes::new(3);
    let store = nodes.store(0);
    let blob = store.put(GROUP, content(20 * CHUNK_BYTES), THREE).await.unwrap();
    *nodes.paused.lock().unwrap() = Some(2);
    let limit = Duration::from_secs(10);
    assert_eq!(tokio::time::timeout(limit, store.copies(blob.chunks(), 3)).await, Ok(2));
    assert!(tokio::time::timeout(limit, store.find(Hash::of(b"none"))).await.unwrap().is_err());
}

#[tokio::test(start_paused = true)]
async fn two_checkpoints_in_a_row_share_no_pair_beside_a_drained_or_silent_node() {
    let two = Copies { required: 2, wanted: 2 };
    for (out, is_drained) in (0..7).flat_map(|node| [(node, true), (node, false)]) {
        let nodes = Nodes::new(7);
        match is_drained {
            true => _ = nodes.draining.lock().unwrap().insert(out),
            false => *nodes.paused.lock().unwrap() = Some(out),
        }
        let mut pairs = [BTreeSet::new(), BTreeSet::new()];
        for (writer, kind) in (0..7).filter(|&it| it != out).flat_map(|it| [(it, 0), (it, 1)]) {
            let group = Group { lease: writer as u64, serial: [2, 4][kind] };
            nodes.store(writer).put_here(group, content(1), two).await.unwrap();
            let holds = |&node: &usize| nodes.shelves[node].groups().unwrap().contains(&group);
            pairs[kind].insert(Vec::from_iter((0..7).filter(holds)));
        }
        assert!(pairs[0].is_disjoint(&pairs[1]), "{pairs:?}, without {out}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_blob_that_is_put_here_stays_with_its_writer_and_one_neighbour() {
    let (nodes, two) = (Nodes::new(12), Copies { required: 2, wanted: 2 });
    let holders = || Vec::from_iter((0..12).filter(|&node| !nodes.files(node).is_empty()));
    let mut blobs = Vec::new();
    for len in [0, 1, 2, 3, CHUNK_BYTES + 1] {
        blobs.push(nodes.store(5).put_here(GROUP, content(len), two).await.unwrap());
    }
    let first = holders();
    assert!(first.len() == 2 && first.contains(&5), "{first:?}");

    // Each is lost in turn, and the other passes the blobs on.
    for lost in first {
        nodes.down.lock().unwrap().insert(lost);
        for node in holders().into_iter().filter(|&node| node != lost) {
            nodes.repair(node, &[(GROUP, Fate::Kept { copies: 2 })]).await;
        }
    }
    assert_eq!(holders().len(), 4);
    for blob in blobs {
        assert_eq!(nodes.store(0).get(blob).await.unwrap(), content(blob.len as usize));
    }
}

#[tokio::test(start_paused = true)]
async fn some_chunks_are_read_without_the_rest() {
    let (nodes, whole) = (Nodes::new(1), content(2 * CHUNK_BYTES + 5));
    let (store, one) = (nodes.store(0), Copies { required: 1, wanted: 1 });
    let blob = store.put(GROUP, whole.clone(), one).await.unwrap();
    std::fs::write(&nodes.files(0)[1], "rot").unwrap();
    let mut found = BTreeMap::new();
    let mut keep = |index, chunk| {
        found.insert(index, chunk);
        Ok::<_, Error>(())
    };
    store.read_chunks(blob, &[0, 2], &mut keep).await.unwrap();
    assert!(matches!(store.read_chunks(blob, &[1], &mut keep).await, Err(Error::Lost(_))));
    assert!(found == [(0, whole.slice(..CHUNK_BYTES)), (2, whole.slice(2 * CHUNK_BYTES..))].into());
}

#[tokio::test(start_paused = true)]
async fn sections_come_only_from_a_sound_chunk_and_over_a_sound_link() {
    use ebbtide_store::{SECTION_BYTES as S, Sections};
    let (nodes, whole) = (Nodes::new(1), content(3 * S + 5));
    let store = nodes.store(0);
    let blob = store.put(GROUP, whole.clone(), ONE).await.unwrap();
    let wanted = [(0, Sections::ALL - Sections::covering(S..2 * S))].into();
    let read = async || {
        let mut found = Vec::new();
        let take = |_, bytes| {
            found.extend(bytes);
            Ok::<_, Error>(())
        };
        store.read_sections(blob, &wanted, take).await.map(|()| found)
    };
    assert!(read().await == Ok([&whole[..S], &whole[2 * S..]].concat()));
    *nodes.garbles.lock().unwrap() = (false, true);
    assert!(matches!(read().await, Err(Error::Unavailable(_))));
    *nodes.garbles.lock().unwrap() = (false, false);
    let mut stored = std::fs::read(&nodes.files(0)[0]).unwrap();
    stored[100] ^= 1;
    std::fs::write(&nodes.files(0)[0], stored).unwrap();
    assert!(matches!(read().await, Err(Error::Lost(_))));
}

#[tokio::test(start_paused = true)]
async fn a_chunk_that_reads_wrong_is_kept_but_not_counted() {
    let nodes = Nodes::new(1);
    let (store, mut upkeep) = (nodes.store(0), nodes.upkeep(0));
    let blob = store.put(GROUP, content(30), ONE).await.unwrap();
    let file = &nodes.files(0)[0];
    let whole = std::fs::read(file).unwrap();
    std::fs::write(file, "what a bad cable gives").unwrap();
    assert!(matches!(store.get(blob).await, Err(Error::Lost(_))));
    upkeep.tend(KEPT).await.unwrap();
    assert!(file.exists() && store.unheld(&[blob]).await.contains_key(&GROUP));
    std::fs::write(file, whole).unwrap();
    assert!(store.unheld(&[blob]).await.is_empty());
    assert_eq!(store.get(blob).await.unwrap(), content(30));
}

#[tokio::test(start_paused = true)]
async fn a_chunk_that_is_damaged_on_its_way_is_neither_stored_nor_used() {
    let nodes = Nodes::new(1);
    let store = nodes.store(0);
    *nodes.garbles.lock().unwrap() = (true, false);
    assert!(matches!(store.put(GROUP, content(30), ONE).await, Err(Error::Unavailable(_))));
    assert!(nodes.files(0).is_empty());
    *nodes.garbles.lock().unwrap() = (false, true);
    let blob = store.put(GROUP, content(30), ONE).await.unwrap();
    let read = store.read_chunks::<Error>(blob, &[0], |_, _| panic!("it was handed over")).await;
    assert!(matches!(read, Err(Error::Unavailable(_))));
}

/// Memory may go wrong between the hashing of a blob and the sealing of its chunks.
#[tokio::test(start_paused = true)]
async fn a_blob_whose_chunks_are_well_sealed_must_still_have_its_hash() {
    for len in [30, CHUNK_BYTES + 30] {
        let nodes = Nodes::new(1);
        let blob = nodes.store(0).put(GROUP, content(len), ONE).await.unwrap();
        let (file, payload) = (nodes.files(0).pop().unwrap(), [9; 30]);
        let path = file.strip_prefix(nodes.root.path().join("0")).unwrap().to_str().unwrap();
        let key = blake3::hash(path.as_bytes());
        let seal = blake3::keyed_hash(key.as_bytes(), blake3::hash(&payload).as_bytes());
        std::fs::write(&file, [&b"ebbchnk3"[..], seal.as_bytes(), &payload].concat()).unwrap();
        assert_eq!(nodes.store(0).copies(blob.chunks(), 1).await, 1, "the seal is right");
        assert!(matches!(nodes.store(0).get(blob).await, Err(Error::Lost(_))));
    }
}

#[test]
fn a_folder_that_is_only_named_like_a_group_keeps_its_files() {
    let nodes = Nodes::new(1);
    let folder = nodes.root.path().join("0/2024-10");
    std::fs::create_dir(&folder).unwrap();
    std::fs::write(folder.join("tides.csv"), "1.5").unwrap();
    nodes.shelves[0].clean(&[(Group { lease: 0x2024, serial: 0x10 }, Fate::Dead)]).unwrap();
    assert_eq!(nodes.files(0), [folder.join("tides.csv")]);
}

#[tokio::test(start_paused = true)]
async fn a_drain_ends_only_once_two_nodes_that_stay_have_everything() {
    for fate in [Fate::Open, Fate::Lasting { copies: 3 }] {
        let nodes = Nodes::new(5);
        *nodes.down.lock().unwrap() = [3, 4].into();
        nodes.store(0).put(GROUP, content(30), THREE).await.unwrap();
        *nodes.draining.lock().unwrap() = [0, 1, 2].into();
        let mut upkeep = nodes.upkeep(0);
        for (version, down) in [(10, &[3, 4][..]), (11, &[4]), (12, &[])] {
            *nodes.down.lock().unwrap() = down.iter().copied().collect();
            upkeep.nodes_changed(version);
            assert_eq!(upkeep.drained_as_of(), None);
            upkeep.tend(&[(GROUP, fate)]).await.unwrap();
            while upkeep.repair(|_| {}).await {}
            assert_eq!(upkeep.drained_as_of().is_some(), down.is_empty());
        }
        assert_eq!([3, 4].map(|node| nodes.files(node).len()), [1, 1]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_draining_node_is_given_nothing_even_by_a_writer_that_has_not_heard() {
    let nodes = Nodes::new(2);
    *nodes.draining.lock().unwrap() = [1].into();
    let two = Copies { required: 2, wanted: 3 };
    assert!(nodes.store(0).put(GROUP, content(30), two).await.is_err());
    nodes.upkeep(1).nodes_changed(10);
    nodes.draining.lock().unwrap().clear();
    assert!(nodes.store(0).put(GROUP, content(30), two).await.is_err());
    assert!(nodes.files(1).is_empty());
}

/// Each write and removal tells that it has begun, and waits to be let go.
struct Hanging(FileDisk, Barrier);

impl Disk for Hanging {
    fn write(&self, path: &str, parts: &[&[u8]]) -> std::io::Result<()> {
        (0..2).for_each(|_| _ = self.1.wait());
        self.0.write(path, parts)
    }

    fn read(&self, path: &str) -> std::io::Result<Option<Bytes>> {
        self.0.read(path)
    }

    fn list(&self, folder: &str) -> std::io::Result<Vec<String>> {
        self.0.list(folder)
    }

    fn remove(&self, path: &str) -> std::io::Result<()> {
        (0..2).for_each(|_| _ = self.1.wait());
        self.0.remove(path)
    }

    fn used_bytes(&self) -> std::io::Result<u64> {
        self.0.used_bytes()
    }

    fn free_bytes(&self) -> std::io::Result<u64> {
        self.0.free_bytes()
    }
}

#[tokio::test(start_paused = true)]
async fn a_drain_waits_for_no_write_and_one_that_it_overtakes_does_not_count() {
    let nodes = Nodes::new(2);
    let blob =
        nodes.store(1).put(GROUP, content(30), Copies { required: 2, wanted: 2 }).await.unwrap();
    let get = Request::Get(blob.chunks().next().unwrap());
    let Ok(Reply::Chunk(id, sealed)) = nodes.shelves[1].serve(get) else { panic!("it is missing") };
    let folder = FileDisk::open(&nodes.root.path().join("hanging")).unwrap();
    let disk = Arc::new(Hanging(folder, Barrier::new(2)));
    let shelf = Arc::new(Shelf::new(disk.clone(), "0".into()));
    let mut upkeep = Upkeep::new(shelf.clone(), nodes.store(0));
    let writer = std::thread::spawn(move || shelf.serve(Request::Put(id, sealed)).is_ok());
    disk.1.wait();
    *nodes.draining.lock().unwrap() = [0].into();
    upkeep.nodes_changed(10);
    disk.1.wait();
    assert!(!writer.join().unwrap());
}

#[test]
fn a_drain_waits_for_no_removal() {
    let nodes = Nodes::new(3);
    *nodes.draining.lock().unwrap() = [0].into();
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_time().build().unwrap();
    runtime.block_on(nodes.store(1).put(GROUP, content(30), ONE)).unwrap();
    let holder = (1..3).find(|&node| !nodes.files(node).is_empty()).unwrap();
    let folder = FileDisk::open(&nodes.root.path().join(holder.to_string())).unwrap();
    let disk = Arc::new(Hanging(folder, Barrier::new(2)));
    let mut upkeep = Upkeep::new(Shelf::new(disk.clone(), "0".into()).into(), nodes.store(0));
    upkeep.nodes_changed(10);
    let (tell, told) = std::sync::mpsc::channel();
    // The second begins after the round's own timers, so no load can make it end before them.
    let is_prompt = async move {
        tokio::select! {
            biased;
            _ = upkeep.tend(&[(GROUP, Fate::Dead)]) => true,
            () = async { tokio::time::sleep(Duration::from_secs(1)).await } => false,
        }
    };
    let handle = runtime.handle().clone();
    std::thread::spawn(move || tell.send(handle.block_on(is_prompt)));
    disk.1.wait();
    let is_prompt = told.recv_timeout(Duration::from_secs(60));
    runtime.shutdown_background();
    assert_eq!(is_prompt, Ok(true), "the drain waits");
}

#[test]
fn writes_that_hang_leave_threads_for_reads() {
    let nodes = Nodes::new(1);
    let mut threads = tokio::runtime::Builder::new_multi_thread();
    let runtime =
        threads.worker_threads(2).max_blocking_threads(100).enable_time().build().unwrap();
    let blob = runtime.block_on(nodes.store(0).put(GROUP, content(30), ONE)).unwrap();
    let get = Request::Get(blob.chunk(0));
    let Ok(Reply::Chunk(id, sealed)) = nodes.shelves[0].serve(get.clone()) else {
        panic!("it is missing")
    };
    let disk = Hanging(FileDisk::open(&nodes.root.path().join("0")).unwrap(), Barrier::new(1000));
    let (shelf, (tell, told)) =
        (Arc::new(Shelf::new(Arc::new(disk), "0".into())), std::sync::mpsc::channel());
    runtime.spawn(async move {
        let patience = Duration::from_millis(200);
        let put = |_| shelf.in_turn(Request::Put(id, sealed.clone()), Shelf::serve, patience);
        let writes = futures::future::join_all(Vec::from_iter((0..300).map(put))).await;
        _ = tell.send((writes, shelf.in_turn(get, Shelf::serve, Duration::MAX).await));
    });
    let answers = told.recv_timeout(Duration::from_secs(60));
    runtime.shutdown_background();
    let (writes, read) = answers.expect("every thread hangs");
    assert!(writes.iter().all(|write| matches!(write, Err(Error::Failing(_)))));
    assert!(matches!(read, Ok(Reply::Chunk(..))));
}

#[tokio::test(start_paused = true)]
async fn what_is_still_being_written_is_repaired_and_in_the_backlog() {
    let nodes = Nodes::new(3);
    nodes.store(0).put_here(GROUP, content(30), ONE).await.unwrap();
    let mut upkeep = nodes.upkeep(0);
    upkeep.tend(&[(GROUP, Fate::Open)]).await.unwrap();
    assert_ne!(upkeep.backlog(), Backlog::default());
    while upkeep.repair(|_| {}).await {}
    assert_eq!((0..3).map(|node| nodes.files(node).len()).sum::<usize>(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_copy_does_not_count_if_its_holder_is_wiped_while_the_others_are_read() {
    let (nodes, two) = (Nodes::new(2), Copies { required: 2, wanted: 2 });
    let (store, mut chunks) = (nodes.store(0), Vec::new());
    for len in 0..20 {
        chunks.push(store.put(GROUP, content(len), two).await.unwrap().chunk(0));
    }
    *nodes.delay.lock().unwrap() = Duration::from_millis(100);
    let wipe = async {
        tokio::time::sleep(Duration::from_millis(150)).await;
        let first = format!("1/7-1/{}-0", chunks[0].name);
        std::fs::remove_file(nodes.root.path().join(first)).unwrap();
    };
    let (shortfall, ()) = tokio::join!(store.shortfall(chunks.iter().copied(), two), wipe);
    assert_eq!(shortfall, [(chunks[0], 1)].into());
}

#[tokio::test(start_paused = true)]
async fn copies_are_counted_however_many_nodes_could_not_take_them() {
    let nodes = Nodes::new(30);
    *nodes.down.lock().unwrap() = (3..30).collect();
    let mut blobs = Vec::new();
    for len in 0..8 {
        blobs.push(nodes.store(0).put(GROUP, content(len), THREE).await.unwrap());
    }
    nodes.down.lock().unwrap().clear();
    assert_eq!(nodes.store(0).copies(blobs.iter().flat_map(|blob| blob.chunks()), 3).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_log_is_found_with_no_name_and_a_piece_that_one_holder_missed_is_sent_again() {
    let (nodes, log) = (Nodes::new(3), Group::log(7, 10));
    let (mut upkeep, fates) = (nodes.upkeep(0), [(log, Fate::Kept { copies: 3 })]);
    for (number, missed) in [(10, None), (12, Some(2)), (15, None)] {
        *nodes.down.lock().unwrap() = missed.into_iter().collect();
        let two = Copies { required: 2, wanted: 3 };
        nodes.store(0).append(log, number, content(number as usize), two).await.unwrap();
        nodes.down.lock().unwrap().clear();
        upkeep.tend(&fates).await.unwrap();
        upkeep.repair(|_| {}).await;
    }
    let logs = nodes.store(2).find_logs(vec!["2".into()], Duration::from_secs(1)).await;
    assert_eq!(Vec::from_iter(logs.ends()), [(log, 15)]);
    assert_eq!(nodes.store(2).read_log(&logs, log).await, [10, 12, 15].map(|len| Ok(content(len))));
}

#[tokio::test(start_paused = true)]
async fn a_drain_ends_though_the_third_node_that_stays_takes_nothing() {
    let nodes = Nodes::new(4);
    *nodes.down.lock().unwrap() = [1, 2, 3].into();
    nodes.store(0).put(GROUP, content(30), ONE).await.unwrap();
    nodes.down.lock().unwrap().clear();
    // A file in the place of the group's folder fails every write.
    std::fs::write(nodes.root.path().join("3/7-1"), "").unwrap();
    *nodes.draining.lock().unwrap() = [0].into();
    let mut upkeep = nodes.upkeep(0);
    upkeep.nodes_changed(10);
    upkeep.tend(KEPT).await.unwrap();
    while upkeep.repair(|_| {}).await {}
    assert_eq!(upkeep.drained_as_of(), Some(10));
    assert_eq!([1, 2].map(|node| nodes.files(node).len()), [1, 1]);
}

#[tokio::test(start_paused = true)]
async fn a_read_gives_up_on_silent_holders_and_not_on_slow_ones() {
    let (nodes, silence) = (Nodes::new(4), Duration::from_secs(8));
    let bytes = Bytes::from_static(b"an input");
    let lone = nodes.store(1).put_here(GROUP, bytes.clone(), ONE).await.unwrap();
    let two = Copies { required: 2, wanted: 2 };
    let other = nodes.store(1).put_here(GROUP, bytes.slice(1..), two).await.unwrap();
    let reader = nodes.store(0).bearing_silence_for(silence);
    *nodes.paused.lock().unwrap() = Some(1);

    let began = tokio::time::Instant::now();
    assert!(matches!(reader.get(lone).await, Err(Error::Unavailable(_))));
    assert_eq!(began.elapsed().as_secs(), silence.as_secs());

    *nodes.delay.lock().unwrap() = 3 * silence;
    assert_eq!(reader.get(other).await.unwrap(), bytes.slice(1..));
}

#[tokio::test(start_paused = true)]
async fn a_write_returns_only_once_two_zones_have_it() {
    let (nodes, two) = (Nodes::new(3), Copies { required: 2, wanted: 3 });
    *nodes.zones.lock().unwrap() = 2;
    *nodes.paused.lock().unwrap() = Some(1);
    let store = nodes.store(0);
    let write = tokio::time::timeout(Duration::from_secs(20), store.put(GROUP, content(9), two));
    assert!(write.await.is_err());
    assert_eq!([0, 1, 2].map(|node| nodes.files(node).len()), [1, 0, 1]);
    nodes.down.lock().unwrap().insert(1);
    store.put(GROUP, content(9), two).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_node_that_fails_is_stood_in_for_by_one_of_another_zone() {
    let (nodes, two) = (Nodes::new(8), Copies { required: 2, wanted: 2 });
    *nodes.zones.lock().unwrap() = 2;
    for node in [1, 3, 5] {
        std::fs::write(nodes.root.path().join(format!("{node}/7-1")), "").unwrap();
    }
    for writer in [0, 2, 4, 6] {
        nodes.store(writer).put_here(GROUP, content(writer), two).await.unwrap();
    }
    assert_eq!(nodes.files(7).len(), 4);
}

/// Gives a chunk that all five nodes have, and their upkeep once it has long been so.
async fn everywhere() -> (Arc<Nodes>, Vec<Upkeep>) {
    let nodes = Nodes::new(5);
    nodes.store(0).put(GROUP, content(30), Copies { required: 5, wanted: 5 }).await.unwrap();
    let mut upkeeps = Vec::from_iter((0..5).map(|node| nodes.upkeep(node)));
    for upkeep in &mut upkeeps {
        upkeep.tend(KEPT).await.unwrap();
        upkeep.repair(|_| {}).await;
        assert!(upkeep.surplus().is_empty());
    }
    tokio::time::sleep(Duration::from_secs(301)).await;
    (nodes, upkeeps)
}

#[tokio::test(start_paused = true)]
async fn a_surplus_copy_goes_only_if_it_may_and_the_others_read_whole() {
    let (nodes, mut upkeeps) = everywhere().await;
    let (spare, usual): (Vec<_>, Vec<_>) = (0..5).partition(|&n| upkeeps[n].surplus() == [GROUP]);
    assert_eq!(spare.len(), 2);
    let upkeep = &mut upkeeps[spare[0]];
    assert!(!upkeep.trim(&[GROUP], Vec::new()).await);
    let file = &nodes.files(usual[0])[0];
    std::fs::write(file, "rot").unwrap();
    assert!(!upkeep.trim(&[GROUP], vec![GROUP]).await);
    nodes.repair(usual[0], KEPT).await;
    assert!(upkeep.trim(&[GROUP], vec![GROUP]).await);
    assert_eq!(nodes.shelves[spare[0]].groups().unwrap(), []);
}

/// Each believes that it comes last.
#[tokio::test(start_paused = true)]
async fn nodes_that_trim_at_once_do_not_count_on_one_another() {
    struct Modest(Arc<Nodes>, BTreeMap<String, String>);

    #[async_trait]
    impl Peers for Modest {
        fn nodes(&self) -> BTreeMap<String, bool> {
            self.0.nodes()
        }

        /// Its answer is late, so that every node has asked before any acts.
        async fn ask(&self, node: &str, request: Request) -> Result<Reply> {
            let reply = self.0.ask(&self.1[node], request).await;
            tokio::time::sleep(Duration::from_millis(100)).await;
            reply
        }
    }

    let (nodes, upkeeps) = everywhere().await;
    let spare = (0..5).find(|&node| upkeeps[node].surplus() == [GROUP]).unwrap();
    let trims = (0..5).map(|node| {
        let names = (0..5).map(|n| (n.to_string(), ((n + node + 5 - spare) % 5).to_string()));
        let store = Store::new(Arc::new(Modest(nodes.clone(), names.collect())), spare.to_string());
        let mut upkeep = Upkeep::new(nodes.shelves[node].clone(), store);
        async move {
            upkeep.tend(KEPT).await.unwrap();
            upkeep.trim(&[GROUP], vec![GROUP]).await
        }
    });
    futures::future::join_all(trims).await;
    assert!((0..5).map(|node| nodes.files(node).len()).sum::<usize>() >= 3);
}

#[tokio::test(start_paused = true)]
async fn a_silent_holder_is_waited_for_only_once() {
    let nodes = Nodes::new(3);
    let (store, mut blobs) = (nodes.store(0), Vec::new());
    for len in 1..20 {
        blobs.push(store.put(GROUP, content(len), THREE).await.unwrap());
    }
    *nodes.paused.lock().unwrap() = Some(1);
    let start = tokio::time::Instant::now();
    for blob in blobs {
        assert_eq!(store.copies(blob.chunks(), 2).await, 2);
    }
    assert_eq!(start.elapsed().as_secs(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_reader_does_not_keep_adding_to_the_load_of_slow_holders() {
    let nodes = Nodes::new(10);
    let blob = nodes.store(0).put(GROUP, content(9), THREE).await.unwrap();
    *nodes.delay.lock().unwrap() = Duration::from_millis(6500);
    *nodes.requests.lock().unwrap() = 0;
    assert_eq!(nodes.store(0).get(blob).await.unwrap(), content(9));
    assert_eq!(*nodes.requests.lock().unwrap(), 3);
}

#[tokio::test(start_paused = true)]
async fn a_second_copy_needs_room_on_a_second_disk() {
    let (nodes, one) = (Nodes::new(2), Copies { required: 1, wanted: 1 });
    let put = async |node, serial| {
        nodes.store(node).put_here(Group { serial, ..GROUP }, content(100), one).await.unwrap()
    };
    let (result, beside, apart) = (put(0, 1).await, put(0, 2).await, put(1, 3).await);
    for (free, other, expected) in
        [([500, 0], beside, false), ([0, 0], apart, true), ([0, 100], apart, false)]
    {
        *nodes.free.lock().unwrap() = free.into();
        assert_eq!(nodes.store(0).is_crowded_out(result, 2, &[other]).await, expected);
    }
}

/// Counts the bytes that each thread holds.
struct Counting;

thread_local!(static HELD: Cell<isize> = const { Cell::new(0) });

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: the system's allocator does all the work.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        HELD.set(HELD.get() + layout.size() as isize);
        // SAFETY: the caller's promises are passed on.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        HELD.set(HELD.get() - layout.size() as isize);
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[tokio::test]
#[should_panic = "bytes for each result"]
async fn upkeep_takes_no_memory_for_each_result() {
    const RESULTS: u64 = 10_000;
    let nodes = Nodes::new(1);
    let result = |lease| (Group { lease, serial: 1 }, Fate::Lasting { copies: 1 });
    let (mut upkeep, fates) = (nodes.upkeep(0), Vec::from_iter((0..RESULTS).map(result)));
    let before = HELD.get();
    upkeep.tend(&fates).await.unwrap();
    let each = (HELD.get() - before) / RESULTS as isize;
    assert!(each < 8, "it holds {each} bytes for each result");
}

/// Node 0's link, which all the chunks that it is sending share equally.
#[derive(Default)]
struct SlowLink {
    bytes_a_second: usize,
    /// Only the chunks for this node are slow.
    only_to: Option<String>,
    /// This node takes none.
    silent: Option<String>,
    sending: Arc<()>,
    trickles: Mutex<BTreeMap<String, tokio::time::Instant>>,
    chunks_sent: Mutex<usize>,
}

struct Linked(Arc<Nodes>, SlowLink);

#[async_trait]
impl Peers for Linked {
    fn nodes(&self) -> BTreeMap<String, bool> {
        self.0.nodes()
    }

    fn trickles(&self) -> BTreeMap<String, Duration> {
        self.1
            .trickles
            .lock()
            .unwrap()
            .iter()
            .map(|(node, at)| (node.clone(), at.elapsed()))
            .collect()
    }

    async fn ask(&self, node: &str, request: Request) -> Result<Reply> {
        let Self(nodes, link) = self;
        if link.silent.as_deref() == Some(node) {
            return std::future::pending().await;
        }
        if let Request::Put(_, sealed) = &request
            && node != "0"
            && link.only_to.as_deref().is_none_or(|slow| slow == node)
        {
            let (_share, mut left) =
                (link.sending.clone(), postcard::to_stdvec(sealed).unwrap().len());
            *link.chunks_sent.lock().unwrap() += left / CHUNK_BYTES;
            while left > 0 {
                tokio::time::sleep(Duration::from_millis(250)).await;
                let sharers = Arc::strong_count(&link.sending) - 1;
                left = left.saturating_sub(link.bytes_a_second / 4 / sharers);
                link.trickles.lock().unwrap().insert(node.into(), tokio::time::Instant::now());
            }
        }
        nodes.ask(node, request).await
    }
}

/// Saves ten chunks on five nodes, and gives the seconds that it took.
async fn save_over(link: SlowLink) -> (u64, Arc<Linked>) {
    let (linked, bytes) = (Arc::new(Linked(Nodes::new(5), link)), content(10 * CHUNK_BYTES));
    let blob = Blob { group: GROUP, hash: Hash::of(&bytes), len: bytes.len() as u64, home: None };
    let (store, copies) = (Store::new(linked.clone(), "0".into()), Copies { required: 2, ..THREE });
    let (start, read) = (tokio::time::Instant::now(), |part| Ok::<_, Error>(bytes.slice(part)));
    store.save(blob, Hash::of(b"name"), &mut (0..10).collect(), read, copies).await.unwrap();
    (start.elapsed().as_secs(), linked)
}

#[tokio::test(start_paused = true)]
async fn a_result_is_saved_over_a_steady_slow_link() {
    for megabits in [100, 10, 5, 1] {
        let bytes_a_second = megabits * 125_000;
        let (seconds, linked) = save_over(SlowLink { bytes_a_second, ..Default::default() }).await;
        let sent = *linked.1.chunks_sent.lock().unwrap();
        assert!(sent <= 30, "{sent} chunks were sent at {megabits} Mbit/s");
        assert!(seconds <= (30 * CHUNK_BYTES / bytes_a_second) as u64 + 1, "it took {seconds} s");
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_link_does_not_hide_a_silent_node() {
    let link =
        SlowLink { bytes_a_second: 1_250_000, silent: Some("1".into()), ..Default::default() };
    assert!(save_over(link).await.0 < 60);
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_own_link_is_slow_holds_no_write_up_and_is_not_sent_copies_for_ever() {
    let link = SlowLink { bytes_a_second: 10_000, only_to: Some("1".into()), ..Default::default() };
    let (seconds, linked) = save_over(link).await;
    assert!(seconds < 3 && Arc::strong_count(&linked.1.sending) > 1);
    tokio::time::sleep(Duration::from_secs(31)).await;
    assert_eq!(Arc::strong_count(&linked.1.sending), 1);
}

#[tokio::test]
async fn a_save_that_is_tried_again_writes_only_what_is_left() {
    let (nodes, bytes) = (Nodes::new(3), content(10 * CHUNK_BYTES));
    let blob = Blob { group: GROUP, hash: Hash::of(&bytes), len: bytes.len() as u64, home: None };
    let (store, name, mut due) =
        (Store::new(nodes, "0".into()), Hash::of(b"name"), (0..10).collect());
    let reads = Mutex::new(0);
    let read = |part| {
        let mut reads = reads.lock().unwrap();
        *reads += 1;
        if *reads == 10 { Err(Error::Unavailable("not now".into())) } else { Ok(bytes.slice(part)) }
    };
    assert!(store.save(blob, name, &mut due, read, THREE).await.is_err());
    store.save(blob, name, &mut due, read, THREE).await.unwrap();
    assert!(reads.into_inner().unwrap() < 20);
    assert_eq!(store.get(blob).await.unwrap(), bytes);
}
