//! Counters that others watch. They follow the work that has ended, since the queue is far ahead of
//! that, and they go on while the caller waits.

use crate::Block;
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Default)]
pub struct Counts {
    /// Each after the batches that must end first, and before its value then.
    due: VecDeque<(u64, Arc<AtomicU64>, u64)>,
    busy_ns: Option<Arc<AtomicU64>>,
}

impl Block {
    /// Sets a counter to a value, once the batches so far have ended. So a step counts when its own
    /// batch is next, even if nothing has closed that yet.
    pub fn count_when_done(&mut self, counter: &Arc<AtomicU64>, value: u64) {
        let (batches, due) = (self.submitted, &mut self.counts.due);
        match due.back_mut().filter(|last| last.0 == batches && Arc::ptr_eq(&last.1, counter)) {
            Some(last) => last.2 = value,
            None => due.push_back((batches, counter.clone(), value)),
        }
        self.raise_counts();
    }

    /// From now on it has the nanoseconds that the threads other than the caller have worked.
    pub fn count_busy_time(&mut self, counter: Arc<AtomicU64>) {
        self.counts.busy_ns = Some(counter);
    }

    pub(crate) fn note_ended(&mut self, batches: u64) {
        self.ended = batches;
        self.window.pace.iter().for_each(|pace| pace.note(batches));
        self.raise_counts();
        if let Some(counter) = &self.counts.busy_ns {
            counter.store(self.threads.busy().as_nanos() as u64, Relaxed);
        }
    }

    fn raise_counts(&mut self) {
        while let Some((_, counter, value)) = self.counts.due.pop_front_if(|it| it.0 <= self.ended)
        {
            counter.store(value, Relaxed);
        }
    }
}
