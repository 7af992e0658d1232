//! Giving tasks to the seats, through the [tree](crate::tree).

use super::Lead;
use crate::epoch_error::EpochError;
use crate::tree::{Branch, Place, SeatError, branches, in_order, opened};
use crate::worker_group::Task;
use ebbtide_controller::ledger::Seat;
use serde::de::DeserializeOwned;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

impl Lead {
    /// The lead's own seat, and the branches below it.
    pub fn branches(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        branches(self.allocation.seats.len(), self.node.host().fan_out())
    }

    pub async fn ask_all<T: DeserializeOwned>(
        &self,
        task: impl Fn(usize) -> Task,
    ) -> Result<Vec<T>, EpochError> {
        let asks = Vec::from_iter(self.branches().map(|seats| self.ask_branch(seats, &task)));
        in_order(asks).await.map_err(|(seat, failure)| self.blame(seat, failure))
    }

    pub async fn ask<T: DeserializeOwned>(&self, seat: usize, task: Task) -> Result<T, EpochError> {
        let answers = self.ask_branch(seat..seat + 1, |_| task.clone()).await;
        Ok(answers.map_err(|(seat, failure)| self.blame(seat, failure))?.remove(0))
    }

    pub async fn ask_branch<T: DeserializeOwned>(
        &self,
        seats: Range<usize>,
        task: impl Fn(usize) -> Task,
    ) -> Result<Vec<T>, SeatError> {
        let place = |seat: usize| {
            let Seat { boot, address, .. } = self.allocation.seats[seat].clone();
            Place { seat, boot, address }
        };
        let (first, mut tasks) = (seats.start, vec![task(seats.start)]);
        if !tasks[0].is_common() {
            tasks.extend(seats.clone().skip(1).map(task));
        }
        let turn = tasks[0].is_numbered().then(|| self.turns.fetch_add(1, Relaxed) + 1);
        let branch = Branch { turn, seats: seats.map(place).collect(), tasks };
        let answers = self.node.call_branch(self.worker_group.epoch, branch).await?;
        (first..).zip(&answers).map(|(seat, answer)| opened(seat, answer)).collect()
    }
}
