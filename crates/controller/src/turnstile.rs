//! Keeping a crowd of callers from starving a node's own work, or other users.
//!
//! A runtime serves its tasks in turn. With a task for each of thousands of callers, every step of a
//! heartbeat would wait for all of them, and sound nodes would seem silent.

use ebbtide_store::Hash;
use tokio::sync::Mutex;

const LINES: usize = 32;

/// Lets tasks through one by one, each when those that were ready have had a turn. So callers wait
/// here, where they cost nothing, for as long as the node has other work, and no longer.
#[derive(Default)]
pub struct Turnstile {
    /// A user's name picks one, and they take turns.
    lines: [Mutex<()>; LINES],
    gate: Mutex<()>,
}

impl Turnstile {
    pub async fn pass(&self, user: &str) {
        let line = usize::from(Hash::of(user.as_bytes()).0[0]) % LINES;
        let _turn = (self.lines[line].lock().await, self.gate.lock().await);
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
