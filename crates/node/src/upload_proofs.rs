//! Having the copies of a large upload read, which may take longer than a client waits for an answer.

use ebbtide_protocol::timeouts::{ANSWER_PATIENCE, PROOF_KEPT};
use ebbtide_store::{Blob, Copies, Group, Store};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

/// The readings that are under way, or were long and have just ended. A token is cancelled at the end.
#[derive(Default)]
pub struct Proofs(Arc<Mutex<BTreeMap<Group, CancellationToken>>>);

impl Proofs {
    /// Once this returns, a chunk that is listed often enough has that many sound copies.
    pub async fn read(&self, store: &Store, blob: Blob, copies: Copies) {
        let begin = || {
            let (store, all, ended) = (store.clone(), self.0.clone(), CancellationToken::new());
            let ending = ended.clone();
            tokio::spawn(async move {
                let began = Instant::now();
                _ = store.mend(blob, copies).await;
                if began.elapsed() > ANSWER_PATIENCE / 2 {
                    ending.cancel();
                    sleep(PROOF_KEPT).await;
                }
                all.lock().unwrap().remove(&blob.group);
                ending.cancel();
            });
            ended
        };
        let ended = self.0.lock().unwrap().entry(blob.group).or_insert_with(begin).clone();
        ended.cancelled().await;
    }
}
