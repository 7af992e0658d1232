//! A worker's side of a result: it keeps its ranks' rows until the merger has asked for them.

use super::{Event, out_of_turn};
use crate::opaque;
use ebbtide_runtime::{Ask, Error, Share, ShareRows};
use rayon::prelude::*;
use std::sync::{Arc, OnceLock};

#[derive(Clone, Default)]
pub struct Holder(Arc<OnceLock<ShareRows>>);

impl Holder {
    /// How a worker tells that its ranks have stopped.
    pub fn ending(&self, ending: Result<Share, Error>) -> Event {
        ending.and_then(Share::split).map_or_else(failure, |(index, rows)| {
            self.0.get_or_init(|| rows);
            Event::Done(opaque::encode(&index))
        })
    }

    pub(super) fn hand_over(&self, number: u64, asks: &[u8]) -> Event {
        let Some((rows, asks)) = self.0.get().zip(opaque::decode::<Vec<Ask>>(asks).ok()) else {
            return Event::Failed(out_of_turn());
        };
        rows.parcels(&asks).map_or_else(failure, |parcels| {
            Event::Parcels(number, parcels.into_par_iter().map(|it| opaque::encode(&it)).collect())
        })
    }
}

fn failure(error: Error) -> Event {
    match error {
        Error::Link { peer, cause } => Event::LinkFailed(peer, cause),
        Error::Checkpoint { boundary, cause } => Event::BadCheckpoint(boundary, cause),
        Error::Backlog(why) => Event::Backlog(why),
        Error::Machine(_) | Error::Full(_) => Event::Faulty(error.into()),
        error => Event::Failed(error.into()),
    }
}
