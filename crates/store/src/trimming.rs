//! Deleting the copies that a shelf was given while other nodes were away, or before they came.
//!
//! A node first disowns its copy, and only then has the usual holders read theirs. So of nodes that
//! trim at once, none counts on another, whatever each believes of the members.

use crate::{ChunkId, Reply, Request, Shelf, Store};
use futures::future::try_join_all;

/// A copy that its node should not have, and the nodes that should have the others.
pub(crate) struct Surplus {
    pub id: ChunkId,
    pub holders: Vec<String>,
}

struct Disowned<'a>(&'a Shelf, ChunkId);

impl Drop for Disowned<'_> {
    fn drop(&mut self) {
        self.0.set_disowned(self.1, false);
    }
}

impl Surplus {
    /// Tells whether the copy has gone.
    pub async fn trim(&self, shelf: &Shelf, store: &Store) -> bool {
        let _disowned = Disowned(shelf, self.id);
        shelf.set_disowned(self.id, true);
        let confirmations = self.holders.iter().map(|node| async move {
            let reply = store.peers.ask(node, Request::Confirm(self.id)).await;
            if let Ok(Reply::Whole) = reply { Ok(()) } else { Err(()) }
        });
        try_join_all(Vec::from_iter(confirmations)).await.is_ok()
            && shelf.remove_chunk(self.id).is_ok()
    }
}
