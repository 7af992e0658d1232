//! Most controllers at new addresses, all at once.
//!
//! A controller that moves is replaced by the others, which cannot be done if most have moved. So
//! those find each other at the addresses in the nodes' file, and go on with their logs.

use super::Node;
use ebbtide_controller::{Log, Moves};
use ebbtide_protocol::Error;
use ebbtide_protocol::timeouts::FOUNDING_GRACE;
use std::collections::BTreeSet;
use tokio::time::sleep;

impl Node {
    /// The log in its folder, whether or not that was written at this address.
    pub(super) fn any_log(&self) -> Option<&Log> {
        self.controller.as_ref().map(|controller| &controller.log).or(self.displaced_log.as_ref())
    }

    /// Returns only if the node must start again, having noted where controllers have gone.
    pub(super) async fn follow_moves(&self) -> Error {
        while let Some(log) = self.any_log().filter(|_| self.voters > 1 && !self.shared_disk) {
            sleep(FOUNDING_GRACE).await;
            if self.known.borrow().heard.is_some() {
                break;
            }
            let Some(moves) = self.find_moves(log).await else { continue };
            match log.note_moves(moves, &self.me.address) {
                Ok(false) => {}
                Ok(true) => return Error::unavailable("most controllers have new addresses"),
                Err(error) => return Error::unavailable(error),
            }
        }
        std::future::pending().await
    }

    /// Gives `None` unless it is sure that the moved logs are needed, and sees no sign that they are
    /// copies: a leader, or one log in two places.
    async fn find_moves(&self, log: &Log) -> Option<Moves> {
        let voters = log.voters();
        let is_logged = |founder: &String| voters.values().any(|logged| logged == founder);
        let is_in_place = voters.get(&log.id())? == &self.me.address;
        if is_in_place && self.founders.iter().all(is_logged) {
            return None;
        }
        let mut nodes = BTreeSet::from_iter(self.everyone());
        nodes.extend(self.founders.iter().chain(voters.values()).cloned());
        let contacts = self.contacts(nodes).await;
        let mut moves = Moves::new();
        for (&id, logged) in &voters {
            let holders = contacts.iter().filter(|(_, contact)| contact.log == Some(id));
            match Vec::from_iter(holders.map(|(address, _)| address))[..] {
                [now] if now != logged && self.founders.contains(now) => {
                    moves.insert(id, (logged.clone(), now.clone()));
                }
                [] | [_] => {}
                _ => return None,
            }
        }
        let is_led = contacts.values().any(|contact| contact.is_answered);
        let is_named = is_in_place || moves.contains_key(&log.id());
        (!is_led && is_named && 2 * moves.len() >= voters.len()).then_some(moves)
    }
}
