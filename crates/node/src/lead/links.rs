//! Finding a machine whose link holds a job up.
//!
//! All machines then wait for their halos alike, so their times do not tell which it is. But while
//! they do, the links can be tried.

use super::Lead;
use super::stragglers::SATURATED;
use crate::worker_group::{SeatStatus, Task};
use crate::{Node, Request};
use bytes::Bytes;
use ebbtide_protocol::orders::{Planned, SLOWNESS, usual_speed};
use ebbtide_protocol::timeouts::LINK_TRIAL;
use futures::future::join_all;
use std::time::Duration;
use tokio::time::Instant;

const TRIAL_BYTES: usize = 256 << 10;
/// With two, a slow machine is told from its neighbours, whichever way it is slow.
const LINKS_TRIED: usize = 2;

impl Node {
    /// The seconds that a byte takes to each.
    pub(crate) async fn time_links(&self, nodes: &[String]) -> Vec<f64> {
        let load = Bytes::from(vec![0; TRIAL_BYTES]);
        let trials = nodes.iter().map(async |node| {
            let trial = async || {
                let began = Instant::now();
                _ = self.calls.send_within(node, Request::Load(load.clone()), LINK_TRIAL).await;
                began.elapsed().as_secs_f64() / TRIAL_BYTES as f64
            };
            // The first may need a handshake, or pass in one burst.
            trial().await;
            trial().await
        });
        join_all(Vec::from_iter(trials)).await
    }
}

impl Lead {
    /// The seat whose link has held the job up in a window, and by what factor.
    pub async fn slow_link(
        &self,
        planned: &Planned,
        [before, after]: [&[SeatStatus]; 2],
        window: Duration,
    ) -> Option<(usize, f64)> {
        let seats = &self.allocation.seats;
        let mut threads = vec![0; seats.len()];
        planned.workers.iter().for_each(|portion| threads[portion.seat] += portion.threads);
        let busy_s =
            |seat: usize| (after[seat].busy_s - before[seat].busy_s) / threads[seat].max(1) as f64;
        let slowness = window.as_secs_f64() / (0..seats.len()).map(busy_s).fold(0.0, f64::max);
        let sent = after.iter().zip(before).map(|(now, then)| now.sent_bytes - then.sent_bytes);
        let rates = Vec::from_iter(sent.map(|bytes| bytes as f64 / window.as_secs_f64()));
        let has_waited = slowness.is_finite() && slowness > SLOWNESS;
        if !has_waited
            || seats.len() <= LINKS_TRIED
            || !self.spans_machines()
            || rates.iter().all(|&it| it == 0.0)
        {
            return None;
        }
        let next = |seat: usize| (1..=LINKS_TRIED).map(move |ahead| (seat + ahead) % seats.len());
        let task =
            |seat: usize| Task::TimeLinks(next(seat).map(|it| seats[it].address.clone()).collect());
        let trials: Vec<Vec<f64>> = self.ask_all(task).await.ok()?;
        Some((bottleneck(&trials, &rates)?, slowness))
    }
}

/// Given each seat's `trials` of the next ones, and the bytes that it has sent in a second. A link that
/// is slow but mostly idle holds nothing up.
fn bottleneck(trials: &[Vec<f64>], rates: &[f64]) -> Option<usize> {
    let count = trials.len();
    let slower_way = |seat: usize| {
        let inward = (0..LINKS_TRIED).map(|nth| trials[(seat + count - nth - 1) % count][nth]);
        let outward = trials[seat].iter().copied();
        inward.fold(f64::MAX, f64::min).max(outward.fold(f64::MAX, f64::min))
    };
    let times = Vec::from_iter((0..count).map(slower_way));
    let speeds = Vec::from_iter(times.iter().map(|time| time.recip()));
    let least = usual_speed(&speeds) / SLOWNESS;
    let full =
        (0..count).filter(|&seat| speeds[seat] < least && rates[seat] * times[seat] > SATURATED);
    full.max_by(|&a, &b| times[a].total_cmp(&times[b]))
}

#[test]
fn only_a_link_that_is_slow_and_full_is_a_bottleneck() {
    for count in [3, 4, 9] {
        let among = |rate, is_slow: fn(usize, usize) -> bool| {
            let time =
                |from, ahead| if is_slow(from, (from + ahead) % count) { 1e-6 } else { 1e-8 };
            let trials = Vec::from_iter((0..count).map(|from| vec![time(from, 1), time(from, 2)]));
            bottleneck(&trials, &vec![rate; count])
        };
        assert_eq!(among(9e5, |from, to| from == 1 || to == 1), Some(1));
        assert_eq!(
            [among(9e5, |from, _| from == 2), among(9e5, |_, to| to == 0)],
            [Some(2), Some(0)]
        );
        assert_eq!(among(1e5, |from, to| from == 1 || to == 1), None, "it is mostly idle");
        assert_eq!(among(9e5, |_, _| true), None, "all are alike");
    }
}
