//! Keeping a crowd of users from starving a node's own work.
//!
//! A runtime serves its tasks in turn. With a task for each of thousands of callers, every step of a
//! heartbeat would wait for all of them, and sound nodes would seem silent.

use tokio::sync::Mutex;

/// Lets tasks through in order, one each time that those which are ready have had a turn. So callers
/// wait here, where they cost nothing, for as long as the node has other work, and no longer.
#[derive(Default)]
pub struct Turnstile(Mutex<()>);

impl Turnstile {
    pub async fn pass(&self) {
        let _turn = self.0.lock().await;
        tokio::task::yield_now().await;
    }
}

#[tokio::test]
async fn a_task_takes_its_steps_ahead_of_a_crowd() {
    let (turnstile, mut crowd) = (std::sync::Arc::new(Turnstile::default()), Vec::new());
    for turnstile in vec![turnstile; 5000] {
        crowd.push(tokio::spawn(async move { turnstile.pass().await }));
    }
    for _ in 0..10 {
        tokio::spawn(async {}).await.unwrap();
    }
    assert!(crowd.iter().filter(|caller| caller.is_finished()).count() < 200);
    futures::future::try_join_all(crowd).await.unwrap();
}
