//! Keeping a crowd of callers from starving a node's own work, or other users.
//!
//! A runtime serves its tasks in turn. With a task for each of thousands of callers, every step of a
//! heartbeat would wait for all of them, and sound nodes would seem silent.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// As many turns for each user who is asking.
pub struct Turns {
    each: usize,
    users: Mutex<BTreeMap<String, Weak<Semaphore>>>,
}

impl Turns {
    pub fn new(each: usize) -> Self {
        Self { each, users: Mutex::default() }
    }

    pub fn of(&self, user: &str) -> Arc<Semaphore> {
        let mut users = self.users.lock().unwrap();
        users.retain(|_, turns| turns.strong_count() > 0);
        let turns = users.get(user).and_then(Weak::upgrade);
        let turns = turns.unwrap_or_else(|| Arc::new(Semaphore::new(self.each)));
        users.insert(user.into(), Arc::downgrade(&turns));
        turns
    }
}

/// Slots that are held for long. Users get them by turns, and a few users cannot hold them all.
pub struct Slots {
    all: Arc<Semaphore>,
    firsts: Turns,
    further: Arc<Semaphore>,
}

/// It is given back when dropped.
pub type Slot = [OwnedSemaphorePermit; 2];

impl Slots {
    /// Only `further` of them go to users who have one already.
    pub fn new(all: usize, further: usize) -> Self {
        let [all, further] = [all, further].map(Semaphore::new).map(Arc::new);
        Self { all, firsts: Turns::new(1), further }
    }

    pub async fn take(&self, user: &str) -> Slot {
        let leave = tokio::select! {
            biased;
            first = self.firsts.of(user).acquire_owned() => first,
            further = self.further.clone().acquire_owned() => further,
        };
        [leave, self.all.clone().acquire_owned().await].map(|it| it.expect("it is never closed"))
    }
}

/// Lets tasks through one by one, each when those that were ready have had a turn. So callers wait
/// here, where they cost nothing, for as long as the node has other work, and no longer.
pub struct Turnstile {
    /// Only one task of each user waits at the gate, so users take turns.
    lines: Turns,
    gate: Semaphore,
}

impl Default for Turnstile {
    fn default() -> Self {
        Self { lines: Turns::new(1), gate: Semaphore::new(1) }
    }
}

impl Turnstile {
    pub async fn pass(&self, user: &str) {
        let line = self.lines.of(user);
        let _turn = (line.acquire().await, self.gate.acquire().await);
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn a_nodes_own_task_and_another_user_get_ahead_of_a_crowd() {
    let (turnstile, mut crowd) = (std::sync::Arc::new(Turnstile::default()), Vec::new());
    for turnstile in vec![turnstile.clone(); 5000] {
        crowd.push(tokio::spawn(async move { turnstile.pass("ada").await }));
    }
    for _ in 0..10 {
        tokio::spawn(async {}).await.unwrap();
        turnstile.pass("bob").await;
    }
    assert!(crowd.iter().filter(|caller| caller.is_finished()).count() < 200);
    futures::future::try_join_all(crowd).await.unwrap();
}
