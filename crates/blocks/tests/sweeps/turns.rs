//! Several blocks that run one at a time. A seed chooses whose turn it is, and which messages arrive.

use ebbtide_blocks::{Division, Inbox, Peers, Post};
use fastrand::Rng;
use parking_lot::{Condvar, Mutex, MutexGuard};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

/// After so many turns with no message, the blocks are waiting for one another.
const MOST_SILENT_TURNS: u32 = 1000;

struct Table {
    rng: Rng,
    turn: usize,
    running: Vec<usize>,
    travelling: Vec<(usize, usize, Vec<u8>)>,
    silent_turns: u32,
}

struct Room {
    table: Mutex<Table>,
    /// By block.
    calls: Vec<Condvar>,
    inboxes: Vec<Inbox>,
}

impl Room {
    fn pass_turn(&self, table: &mut Table) {
        let Table { rng, running, travelling, .. } = table;
        let Some(&next) = rng.choice(running.iter()) else { return };
        let arriving = travelling.extract_if(.., |(_, to, _)| *to == next && rng.u8(..4) > 0);
        arriving.for_each(|(from, to, message)| self.inboxes[to].deliver(from, message));
        table.turn = next;
        self.calls[next].notify_one();
    }

    fn await_turn(&self, table: &mut MutexGuard<Table>, block: usize) {
        self.calls[block].wait_while(table, |table| table.turn != block);
    }
}

struct Seat(usize, Arc<Room>);

impl Post for Seat {
    fn send(&self, to: usize, message: &[u8]) {
        let table = &mut self.1.table.lock();
        table.travelling.push((self.0, to, message.into()));
        table.silent_turns = 0;
    }

    fn cell_s(&self) -> Option<f64> {
        Some(0.0)
    }

    fn is_near(&self, to: usize) -> bool {
        (self.0 + to).is_multiple_of(3)
    }

    fn idle(&self) {
        let table = &mut self.1.table.lock();
        table.silent_turns += 1;
        assert!(table.silent_turns < MOST_SILENT_TURNS, "no block can go on");
        self.1.pass_turn(table);
        self.1.await_turn(table, self.0);
    }
}

/// The blocks must be shuffled, so that they have no threads of their own.
pub fn on_blocks(division: &Division, seed: u64, run: impl Fn(Peers) + Sync) {
    let blocks = 0..division.blocks();
    let (rng, running) = (Rng::with_seed(seed), blocks.clone().collect());
    let room = Arc::new(Room {
        table: Table { rng, turn: 0, running, travelling: Vec::new(), silent_turns: 0 }.into(),
        calls: blocks.clone().map(|_| Condvar::new()).collect(),
        inboxes: blocks.clone().map(|_| Inbox::default()).collect(),
    });
    let take_seat = |block: usize| {
        let (post, inbox) = (Arc::new(Seat(block, room.clone())), room.inboxes[block].clone());
        let division = division.clone();
        let peers = Peers { division, block, post, inbox, reverses: true, keep: None };
        room.await_turn(&mut room.table.lock(), block);
        let outcome = catch_unwind(AssertUnwindSafe(|| run(peers)));
        room.inboxes.iter().filter(|_| outcome.is_err()).for_each(Inbox::halt);
        let table = &mut room.table.lock();
        table.running.retain(|&other| other != block);
        room.pass_turn(table);
        outcome.unwrap_or_else(|panic| resume_unwind(panic));
    };
    std::thread::scope(|scope| blocks.for_each(|block| _ = scope.spawn(move || take_seat(block))));
}
