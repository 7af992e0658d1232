//! An endpoint whose calls can be awaited.

use ebbtide_comm::{Endpoint, Expected, Found, Outgoing, Pass, Received, Reserve, Step, Ticket};
use ebbtide_ir::{Channel, Context, DType, Group, Site, Type};
use std::sync::Arc;
use std::task::Poll;

/// The most elements that a receive takes.
pub const ROOM: usize = 3;

/// A rank has `room` bytes for each kind of message, and the rest wait on disk.
pub fn reserve(room: usize) -> Reserve {
    Reserve {
        forward: room,
        reverse: room,
        in_flight: room,
        most_open: 100_000,
        most_waiting: 100_000,
    }
}

pub struct Rank {
    pub endpoint: Endpoint,
    pub me: i64,
    pub context: Context,
    /// The line of the calls that follow.
    pub line: u32,
}

impl Rank {
    pub fn new(exchange: &Arc<ebbtide_comm::Exchange>, me: usize, reserve: Reserve) -> Self {
        let sites: Vec<_> = (0..10).map(|line| format!("rank{me}.py:{line}").into()).collect();
        let endpoint = exchange.endpoint(ebbtide_ir::Rank(me as u32), &sites, reserve);
        Self { endpoint, me: me as i64, context: Context(0), line: 1 }
    }

    pub async fn call<T>(&mut self, mut call: impl FnMut(&mut Endpoint, Site) -> Poll<T>) -> T {
        std::future::poll_fn(|_| call(&mut self.endpoint, Site::at(self.line))).await
    }

    pub async fn begin(&mut self, number: u64, pass: Pass) {
        self.call(|e, _| e.begin_step(Step { number, in_loop: Some(number), pass })).await;
    }

    pub async fn end(&mut self) {
        self.call(|e, _| e.end_step(None)).await;
    }

    /// Ends a step of the first pass, and begins the next.
    pub async fn next_step(&mut self, number: u64) {
        self.end().await;
        self.begin(number, Pass::First).await;
    }

    pub async fn finish(&mut self) {
        self.call(|e, _| e.finish_pass()).await;
    }

    pub async fn send(&mut self, destination: i64, tag: i64, elements: &[f64]) -> Ticket {
        let (context, dtype, count) = (self.context, DType::Float, elements.len() as i64);
        let payload = || elements.into();
        self.call(|e, site| {
            e.send(Outgoing { context, payload: payload(), dtype, destination, tag, count }, site)
        })
        .await
    }

    pub async fn post(&mut self, source: i64, tag: i64) -> i64 {
        let context = self.context;
        self.call(|e, site| e.post(context, source, tag, site)).await
    }

    pub async fn wait_as(&mut self, request: i64, dtype: DType, room: usize) -> Received {
        let channel = Channel { context: self.context, tag: None };
        let expected = Expected::new(channel, &Type::new(dtype, &[room]));
        self.call(|e, site| e.wait(request, expected, site)).await
    }

    pub async fn wait(&mut self, request: i64) -> Received {
        self.wait_as(request, DType::Float, ROOM).await
    }

    pub async fn receive(&mut self, source: i64, tag: i64) -> Received {
        let request = self.post(source, tag).await;
        self.wait(request).await
    }

    pub async fn choose(&mut self, requests: &[i64], blocking: bool) -> i64 {
        self.call(|e, site| e.choose(requests, blocking, site)).await
    }

    pub async fn probe(&mut self, source: i64, tag: i64, blocking: bool) -> Option<Found> {
        let context = self.context;
        self.call(|e, site| e.probe(context, source, tag, blocking, site)).await
    }

    pub async fn start_sum(&mut self, group: &Group, totals: usize, elements: &[f64]) -> i64 {
        let context = self.context;
        self.call(|e, site| e.start_sum(context, group, totals, 0, elements, site)).await
    }

    /// The least of the ranks' single columns.
    pub async fn start_least(&mut self, keys: &[f64]) -> i64 {
        let (context, len) = (self.context, keys.len());
        self.call(|e, site| e.start_sum(context, &Group::All, len, len as u32, keys, site)).await
    }

    pub async fn finish_sum(&mut self, request: i64, totals: usize) -> Vec<f64> {
        let context = self.context;
        self.call(|e, site| e.finish_sum(context, request, totals, site)).await.to_vec()
    }

    pub async fn sum(&mut self, totals: usize, elements: &[f64]) -> Vec<f64> {
        let request = self.start_sum(&Group::All, totals, elements).await;
        self.finish_sum(request, totals).await
    }
}
