use super::*;
use crate::ledger::Command;
use crate::raft::{Machine, Proposal};
use futures::FutureExt;
use openraft::StorageError;
use openraft::storage::{RaftLogStorageExt, RaftSnapshotBuilder, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::type_config::TypeConfigExt;
use redb::BackendError;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Clone, Debug, Default)]
pub struct File(Arc<Mutex<Vec<u8>>>);

impl File {
    pub fn log(&self, id: NodeId) -> Log {
        Log::open(self, id, Duration::ZERO).unwrap()
    }

    /// As a node that is killed now leaves it.
    pub fn copy(&self) -> Self {
        Self(Arc::new(self.0.lock().unwrap().clone().into()))
    }
}

impl LogFile for File {
    fn open(&self) -> io::Result<impl StorageBackend> {
        Ok(self.clone())
    }

    fn put_aside(&self) -> io::Result<()> {
        self.0.lock().unwrap().clear();
        Ok(())
    }
}

impl StorageBackend for File {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.0.lock().unwrap().len() as u64)
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        out.copy_from_slice(&self.0.lock().unwrap()[offset as usize..][..out.len()]);
        Ok(())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.0.lock().unwrap().resize(len as usize, 0);
        Ok(())
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.0.lock().unwrap()[offset as usize..][..data.len()].copy_from_slice(data);
        Ok(())
    }
}

impl StoreBuilder<Types, Log, Machine> for File {
    async fn build(&self) -> Result<((), Log, Machine), StorageError<Types>> {
        let log = Self::default().log(0);
        Ok(((), log.clone(), Machine::new(log, Default::default())))
    }
}

pub fn log_id(term: u64, index: u64) -> LogId {
    openraft::testing::log_id::<Types>(term, 2, index)
}

pub fn entry(term: u64, index: u64) -> Entry {
    let proposal = Proposal {
        copied: None,
        stamp: index,
        command: Command::Down(index),
        by: None,
        era: None,
        edition: None,
    };
    Entry { log_id: log_id(term, index), payload: EntryPayload::Normal(proposal) }
}

#[tokio::test]
async fn the_log_and_the_ledger_keep_openrafts_contract() {
    Suite::test_all(File::default()).await.unwrap();
}

/// A node that kept its id with a shorter log would break the promises that it has made.
#[tokio::test]
async fn damage_to_the_newest_entry_does_not_pass_for_a_write_that_was_cut_short() {
    let file = File::default();
    let mut log = file.log(1);
    for index in 0..4 {
        log.blocking_append([entry(1, index)]).await.unwrap();
    }
    assert_eq!(file.copy().log(2).last(), Some(log_id(1, 3)));

    let (damaged, newest) = (file.copy(), stored::seal(&entry(1, 3)));
    let at = damaged.0.lock().unwrap().windows(newest.len()).position(|bytes| bytes == newest);
    damaged.0.lock().unwrap()[at.unwrap()] ^= 1;
    let reopened = damaged.log(2);
    assert_eq!((reopened.id(), reopened.last()), (2, None));
}

#[tokio::test]
async fn a_write_does_not_count_if_the_log_has_changed_hands_meanwhile() {
    let is_over = AtomicBool::new(false);
    let fence = move || match is_over.swap(true, Relaxed) {
        false => Ok(()),
        true => Err(io::ErrorKind::NotFound.into()),
    };
    let file = File::default();
    let mut log = file.log(1).fenced(fence);
    assert!(log.save_vote(&Vote::new(1, 1)).await.is_err());
    let before = file.copy();
    assert!(log.save_vote(&Vote::new(2, 1)).await.is_err());
    assert!(*file.0.lock().unwrap() == *before.0.lock().unwrap());
}

#[tokio::test]
async fn a_log_with_entries_keeps_its_ledger() {
    let file = File::default();
    let mut log = file.log(1);
    log.bind(7).unwrap();
    assert_eq!(log.ledger(), None);
    log.blocking_append([entry(1, 0)]).await.unwrap();
    log.bind(8).unwrap();
    assert_eq!(file.copy().log(2).ledger(), Some(7));
}

/// Gives what Raft is told of the entry.
async fn begin_append(log: &mut Log, index: u64) -> impl Future<Output = io::Result<()>> + use<> {
    let (tell, told) = Types::oneshot();
    log.append([entry(1, index)], IOFlushed::signal(tell)).await.unwrap();
    async { told.await.unwrap() }
}

#[tokio::test]
async fn appends_return_at_once_and_are_acknowledged_by_one_sync() {
    let file = File::default();
    let mut log = file.log(1);
    let mut acknowledgements = Vec::new();
    for index in 0..20 {
        acknowledgements.push(Box::pin(begin_append(&mut log, index).await));
    }
    assert_eq!(log.try_get_log_entries(..).await.unwrap().len(), 20);
    assert_eq!(file.copy().log(2).last(), None);
    assert!(acknowledgements.iter_mut().all(|told| told.now_or_never().is_none()));

    acknowledgements.pop().unwrap().await.unwrap();
    assert_eq!(file.copy().log(2).last(), Some(log_id(1, 19)));
    assert_eq!(log.memory().writes.len(), 1);
}

#[tokio::test]
async fn no_other_write_overtakes_an_append() {
    let file = File::default();
    let mut log = file.log(1);
    let told = [begin_append(&mut log, 0).await, begin_append(&mut log, 1).await];
    log.truncate_after(Some(log_id(1, 0))).await.unwrap();
    futures::future::try_join_all(told).await.unwrap();
    assert_eq!(file.copy().log(2).last(), Some(log_id(1, 0)));
}

#[tokio::test]
async fn a_failed_append_is_not_acknowledged_and_leaves_no_gap() {
    let is_failing = AtomicBool::new(true);
    let fence = move || match is_failing.swap(false, Relaxed) {
        true => Err(io::ErrorKind::StorageFull.into()),
        false => Ok(()),
    };
    let file = File::default();
    let mut log = file.log(1).fenced(fence);
    let error = begin_append(&mut log, 0).await.await.unwrap_err();
    assert!(ebbtide_persist::is_full(&error));
    begin_append(&mut log, 1).await.await.unwrap();
    assert_eq!(file.copy().log(2).try_get_log_entries(..).await.unwrap().len(), 2);
}

/// Fails one write once it is full.
#[derive(Clone, Debug, Default)]
struct Crowded {
    file: File,
    is_full: Arc<AtomicBool>,
}

impl LogFile for Crowded {
    fn open(&self) -> io::Result<impl StorageBackend> {
        Ok(self.clone())
    }

    fn put_aside(&self) -> io::Result<()> {
        self.file.put_aside()
    }
}

impl StorageBackend for Crowded {
    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        self.file.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.file.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(())
    }

    /// Another program frees room straight after the failure.
    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        match self.is_full.swap(false, Relaxed) {
            true => Err(io::Error::from(io::ErrorKind::StorageFull).into()),
            false => self.file.write(offset, data),
        }
    }
}

/// Has logged and applied four entries.
async fn busy_machine(file: &impl LogFile) -> (Log, Machine) {
    let mut log = Log::open(file, 1, Duration::ZERO).unwrap();
    let entries = Vec::from_iter((0..4).map(|index| entry(1, index)));
    log.blocking_append(entries.clone()).await.unwrap();
    let mut machine = Machine::new(log.clone(), Default::default());
    let entries = entries.into_iter().map(|entry| Ok((entry, None)));
    machine.apply(futures::stream::iter(entries)).await.unwrap();
    (log, machine)
}

#[tokio::test]
async fn a_leaders_snapshot_is_seen_only_once_it_is_saved() {
    let (_, mut leader) = busy_machine(&File::default()).await;
    let sent = leader.get_snapshot_builder().await.build_snapshot().await.unwrap();
    let disk = Crowded::default();
    let (log, ledger) =
        (Log::open(&disk, 2, Duration::ZERO).unwrap(), tokio::sync::watch::Sender::default());
    let mut machine = Machine::new(log, ledger.clone());
    for is_full in [true, false] {
        disk.is_full.store(is_full, Relaxed);
        let installed = machine.install_snapshot(&sent.meta, sent.snapshot.clone()).await;
        let seen = [
            installed.is_ok(),
            disk.file.copy().log(2).image().is_some(),
            machine.get_current_snapshot().await.unwrap().is_some(),
            machine.applied_state().await.unwrap().0.is_some(),
            ledger.borrow().stamp > 0,
        ];
        assert_eq!(seen, [!is_full; 5]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_purge_does_not_wait_for_a_disk_that_hangs() {
    let (file, (thaw, thawed)) = (File::default(), std::sync::mpsc::channel::<()>());
    let (thawed, (log, _)) = (Mutex::new(thawed), busy_machine(&file).await);
    let mut log = log.fenced(move || {
        _ = thawed.lock().unwrap().recv_timeout(Duration::from_secs(60));
        Ok(())
    });
    let purged = async |mut log: Log| log.get_log_state().await.unwrap().last_purged_log_id;
    log.purge(log_id(1, 2)).await.unwrap();
    assert_eq!(purged(log.clone()).await, Some(log_id(1, 2)));
    assert_eq!(purged(file.copy().log(2)).await, None, "it has waited");

    drop(thaw);
    log.set_address("elsewhere").unwrap();
    let mut reopened = file.copy().log(2);
    assert_eq!(reopened.try_get_log_entries(..).await.unwrap().len(), 1);
    assert_eq!(purged(reopened).await, Some(log_id(1, 2)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn entries_are_applied_while_the_disk_hangs_under_a_snapshot() {
    let (file, (thaw, thawed)) = (File::default(), std::sync::mpsc::channel::<()>());
    let thawed = Mutex::new(thawed);
    let log = file.log(1).fenced(move || {
        _ = thawed.lock().unwrap().recv_timeout(Duration::from_secs(60));
        Ok(())
    });
    let mut machine = Machine::new(log, Default::default());
    for index in 0..2 {
        machine.apply(futures::stream::iter([Ok((entry(1, index), None))])).await.unwrap();
        assert!(machine.try_create_snapshot_builder(false).await.is_none());
        assert!(machine.get_current_snapshot().await.unwrap().is_none());
    }

    drop(thaw);
    let mut builder = loop {
        match machine.try_create_snapshot_builder(false).await {
            Some(builder) => break builder,
            None => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    };
    assert_eq!(builder.build_snapshot().await.unwrap().meta.last_log_id, Some(log_id(1, 0)));
    assert!(file.copy().log(2).image().is_some());
}

#[tokio::test]
async fn a_snapshot_that_outlives_its_raft_does_not_land_on_the_next_log() {
    let rewrites: [fn(&Log) -> io::Result<()>; 3] =
        [|log| log.renew(7, "a"), |log| log.forget("a"), |log| log.rewind(1)];
    for rewrite in rewrites {
        let file = File::default();
        let (log, mut machine) = busy_machine(&file).await;
        // The task that saves it has yet to run.
        assert!(machine.try_create_snapshot_builder(false).now_or_never().is_none());
        drop(machine);
        rewrite(&log).unwrap();
        tokio::task::yield_now().await;
        assert!(log.image().is_none() && file.copy().log(2).image().is_none());
    }
}

#[tokio::test]
async fn a_snapshot_that_finds_no_room_is_put_off_so_that_raft_purges_nothing() {
    let disk = Crowded::default();
    let (mut log, mut machine) = busy_machine(&disk).await;
    disk.is_full.store(true, Relaxed);
    assert!(machine.try_create_snapshot_builder(false).await.is_none());
    assert!(machine.get_current_snapshot().await.unwrap().is_none());
    disk.is_full.store(true, Relaxed);
    let mut forced = machine.try_create_snapshot_builder(true).await.unwrap();
    assert!(forced.build_snapshot().await.is_err_and(|error| ebbtide_persist::is_full(&error)));

    let mut builder = machine.try_create_snapshot_builder(false).await.unwrap();
    log.purge(builder.build_snapshot().await.unwrap().meta.last_log_id.unwrap()).await.unwrap();
    let mut reopened = disk.file.copy().log(2);
    assert_eq!(reopened.get_log_state().await.unwrap().last_purged_log_id, Some(log_id(1, 3)));
    assert_eq!(reopened.replay().unwrap().stamp, log.replay().unwrap().stamp);
}

#[test]
fn one_slow_sync_makes_no_disk_slow_however_quiet_the_log() {
    let (quick, slow) = (Duration::from_millis(1), Duration::from_secs(1));
    for others in 1..WRITES_TIMED {
        let log = File::default().log(1);
        let sync = |took, appends| log.memory().writes.push_front((Instant::now(), took, appends));
        (0..others).for_each(|_| sync(quick, 1));
        sync(slow, 20);
        assert_eq!(log.write_time(), Some(quick));
        sync(slow, 1);
        assert_eq!(log.write_time(), Some(slow));
    }
}
