//! The keeper's own thread: it writes in the first pass, and reads ahead in the reverse pass.

use super::log::Log;
use super::{Blocks, Desk, Keeper, Keeping, Ready, Repeats};
use crate::{Fault, Halt, lock};
use std::collections::VecDeque;
use std::iter::Flatten;
use std::sync::MutexGuard;
use std::time::{Duration, Instant};

/// How many steps ahead the system is told what will be read.
const EXPECTED_STEPS: usize = 256;
const DISK_CHECK_EVERY: Duration = Duration::from_millis(200);

pub(super) struct Clerk {
    pub log: Option<Log>,
    /// The block that is being written.
    block: Option<usize>,
    repeats: Option<Flatten<Repeats>>,
    expected: VecDeque<u64>,
    /// The step after the last that has been expected.
    next: u64,
}

impl Clerk {
    pub fn new(keeping: &Keeping) -> Self {
        let identity = postcard::to_stdvec(&(keeping.identity, &keeping.steps, &keeping.ranks));
        let identity = blake3::hash(&identity.expect("memory can be written")).into();
        let log = keeping
            .volume
            .clone()
            .map(|on| Log::open(on, identity, keeping.disk_bytes, keeping.shelf_bytes));
        Self { log, block: None, repeats: None, expected: VecDeque::new(), next: 0 }
    }

    /// Whether it could write a block, and has not.
    pub fn lacks(&self, block: usize) -> bool {
        self.log.as_ref().is_some_and(|log| log.blocks() >> block & 1 == 0)
    }
}

/// A batch thread has its fair share of the processor, but does not take it from a rank as it wakes.
/// That suits writing, for which nobody waits. A refusal costs only time.
fn set_policy(policy: i32) {
    // SAFETY: the parameters are valid, and only the calling thread is changed.
    unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 0 }) };
}

impl Keeper {
    /// Works on the calling thread until [`dismiss`](Self::dismiss).
    pub fn serve(&self) {
        let (mut checked, mut is_writing) = (Instant::now(), true);
        set_policy(libc::SCHED_BATCH);
        loop {
            if checked.elapsed() >= DISK_CHECK_EVERY {
                self.give_way();
                checked = Instant::now();
            }
            let patience = if self.work() { Duration::ZERO } else { DISK_CHECK_EVERY };
            let is_idle = |desk: &mut Desk| !desk.is_called && !patience.is_zero();
            let waited = self.has_work.wait_timeout_while(lock(&self.desk), patience, is_idle);
            let mut desk = waited.expect("another thread of this worker panicked").0;
            if desk.is_dismissed {
                return;
            }
            if is_writing && desk.held.is_some() {
                is_writing = false;
                set_policy(libc::SCHED_OTHER);
            }
            desk.is_called = false;
        }
    }

    pub fn dismiss(&self) {
        let mut desk = lock(&self.desk);
        desk.is_dismissed = true;
        self.call(&mut desk);
    }

    /// For a simulation, instead of [`serve`](Self::serve): does all that can be done now.
    pub fn catch_up(&self) {
        self.give_way();
        while self.work() {}
    }

    /// Leaves a nearly full disk to the store. If others already count on this worker's blocks, the
    /// next read ends the epoch.
    fn give_way(&self) {
        if lock(&self.clerk).log.as_mut().is_some_and(Log::give_way) {
            self.give_up(&mut lock(&self.desk), |_| true);
        }
    }

    /// Writes or reads one step, and says whether there was one.
    fn work(&self) -> bool {
        let (clerk, desk) = (&mut *lock(&self.clerk), lock(&self.desk));
        match desk.held {
            None => self.write(clerk, desk),
            Some(held) => self.read(clerk, desk, held),
        }
    }

    fn write(&self, clerk: &mut Clerk, mut desk: MutexGuard<Desk>) -> bool {
        let ranks = self.keeping.ranks.len();
        let whole = desk.unwritten.first_entry().filter(|step| step.get().0 == ranks);
        let Some((step, (_, parts))) = whole.map(|step| step.remove_entry()) else {
            if desk.closed < ranks {
                return false;
            }
            drop(desk);
            self.turn_to(clerk, None);
            let mut desk = lock(&self.desk);
            desk.held = Some(clerk.log.as_ref().map_or(0, Log::blocks));
            self.wake(desk);
            return true;
        };
        desk.bytes -= parts.iter().map(Vec::capacity).sum::<usize>();
        drop(desk);
        self.turn_to(clerk, self.keeping.block(step));
        let log = clerk.log.as_mut().expect("no step is wanted without a volume");
        if log.append(step, &parts, self.keeping.step_bytes() / 2).is_err() {
            self.give_up(&mut lock(&self.desk), |_| true);
        }
        true
    }

    /// Ends the block that is being written, unless it is this one.
    fn turn_to(&self, clerk: &mut Clerk, block: Option<usize>) {
        let last = std::mem::replace(&mut clerk.block, block);
        if let Some((last, log)) = last.filter(|_| last != block).zip(clerk.log.as_mut()) {
            let first_step = self.keeping.steps.start + last as u64 * self.keeping.block_steps();
            if self.wants(first_step) && log.seal(last).is_err() {
                self.give_up(&mut lock(&self.desk), |_| true);
            }
            log.abandon();
        }
    }

    fn read(&self, clerk: &mut Clerk, mut desk: MutexGuard<Desk>, held: Blocks) -> bool {
        let is_full = desk.ready.len() >= Keeping::depth(self.keeping.window);
        let Some(log) = clerk.log.as_mut().filter(|_| held != 0 && !is_full) else { return false };
        clerk.repeats = clerk.repeats.take().or_else(|| Some(desk.repeats.pop_front()?.flatten()));
        drop(desk);
        let is_held = |step: &u64| self.keeping.block(*step).is_some_and(|b| held >> b & 1 == 1);
        let has_repeats = clerk.repeats.is_some();
        while clerk.expected.len() < EXPECTED_STEPS
            && let Some(repeats) = &mut clerk.repeats
        {
            match repeats.find(is_held) {
                Some(step) => {
                    let steps = self.keeping.lead_in(clerk.next, step)..=step;
                    clerk.expected.extend(steps.inspect(|&step| log.expect(step)));
                    clerk.next = step + 1;
                }
                None => clerk.repeats = None,
            }
        }
        let Some(step) = clerk.expected.pop_front() else { return has_repeats };
        match log.read(step) {
            Ok((parts, page_bytes)) => {
                let (mut desk, untaken) = (lock(&self.desk), self.keeping.ranks.len());
                desk.charge(page_bytes);
                desk.ready.push_back(Ready { step, parts, untaken, page_bytes });
                self.wake(desk);
            }
            Err(error) => {
                clerk.log = None;
                self.host.halt(Halt::Fault(Fault::Kept(error.to_string())));
            }
        }
        true
    }

    fn wake(&self, mut desk: MutexGuard<Desk>) {
        let waiting = std::mem::take(&mut desk.waiting);
        drop(desk);
        waiting.into_iter().for_each(|rank| self.host.wake(rank));
    }
}
