//! A node with no compiler has its kernels built by one that has, and a busy controller has its
//! programs compiled by another node.

use super::epoch_error::EpochError;
use super::worker_process::WorkerProcess;
use super::{Node, Request};
use bytes::Bytes;
use ebbtide_protocol::orders::{Compilation, Compiled, Event, Order};
use ebbtide_protocol::timeouts::{COMPILER_QUERY_PATIENCE, LINK_STALL};
use ebbtide_protocol::{Error, Result, Vectors};
use ebbtide_store::{Watched, blocking};
use futures::stream::{self, StreamExt};
use serde::de::DeserializeOwned;
use std::sync::Arc;
use std::time::Duration;

const ASKED_AT_ONCE: usize = 32;

impl Node {
    /// Most nodes have a compiler and looking for it takes time, so this one tries first.
    pub(super) async fn build(
        &self,
        build: u32,
        source: &Bytes,
        vectors: Vectors,
        awaits_compiler: bool,
    ) -> Result<Bytes, EpochError> {
        let here = self.build_here(build, source.clone(), vectors).await;
        let Err(EpochError::Fatal(Error::Rejected(why))) = &here else { return here };
        if self.has_compiler() {
            return here.map_err(EpochError::doubted);
        }
        let membership = self.membership();
        let away = |reason| EpochError::setback(membership.unanswered(), reason);
        let other = match self.node_with_compiler(build).await {
            Ok(Some(other)) => other,
            Ok(None) if awaits_compiler => {
                return Err(away(format!("waiting for a machine with a compiler, since {why}")));
            }
            Ok(None) => return here,
            Err(silence) => return Err(away(format!("waiting, since {silence}, and {why}"))),
        };
        tracing::info!(event = "compiler_borrowed", machine = other);
        let reply = self.delegate(&other, Request::Build(build, source.clone(), vectors)).await;
        reply.map_err(|error| away(format!("cannot compile: {error}")))?
    }

    /// Another node's failure is not passed on, since it may be that node's own.
    pub(super) async fn compile(
        &self,
        build: u32,
        compilation: Compilation,
    ) -> Result<Compiled, EpochError> {
        if let Some(other) = self.stand_in()
            && let Ok(Some(job)) =
                self.delegate(&other, Request::Compile(build, compilation.clone())).await
        {
            return Ok(job);
        }
        self.compile_here(build, compilation).await
    }

    pub(super) async fn compile_here(
        &self,
        build: u32,
        it: Compilation,
    ) -> Result<Compiled, EpochError> {
        match WorkerProcess::start(&*self.host, build, Order::Compile(it))?.answer().await? {
            Event::Compiled(compiled) => Ok(compiled),
            _ => Err(EpochError::out_of_turn()),
        }
    }

    /// Clients submit to the controllers, and those of a large cluster have no core to spare.
    fn stand_in(&self) -> Option<String> {
        let voters = self.possible_voters();
        if self.slack() == 1 || !voters.contains(&self.me.address) {
            return None;
        }
        let (draining, mut others) = (self.draining(), self.shelves());
        others.retain(|node, is_up| *is_up && !voters.contains(node) && !draining.contains(node));
        let drawn = (self.host.random() as usize).checked_rem(others.len())?;
        others.into_keys().nth(drawn)
    }

    /// It waits for as long as the other shows signs of life. The caller's own patience grows with the job.
    async fn delegate<T: DeserializeOwned>(&self, other: &str, request: Request) -> Result<T> {
        let watched = Watched::new(Arc::new(self.calls.clone()));
        tokio::select! {
            biased;
            reply = watched.owed_by(other, self.calls.call(other, request, Duration::MAX)) => reply,
            silence = watched.until_silent(LINK_STALL) => Err(silence.into()),
            () = self.until_down(other) => Err(Error::Unavailable(format!("node {other} is down"))),
        }
    }

    pub(super) async fn build_here(
        &self,
        build: u32,
        source: Bytes,
        vectors: Vectors,
    ) -> Result<Bytes, EpochError> {
        match WorkerProcess::start(&*self.host, build, Order::Build(source, vectors))?
            .answer()
            .await?
        {
            Event::Built(kernels) => Ok(kernels),
            _ => Err(EpochError::out_of_turn()),
        }
    }

    pub(super) fn has_compiler(&self) -> bool {
        blocking(|| self.host.has_compiler())
    }

    pub(super) async fn knows_of_no_compiler(&self, build: u32) -> bool {
        !self.has_compiler() && self.node_with_compiler(build).await == Ok(None)
    }

    /// Gives `None` only if every member has said no, whichever builds it has.
    async fn node_with_compiler(&self, build: u32) -> Result<Option<String>> {
        let members = self.known.borrow().roster.members.clone();
        let ask = |address: String, is_down: bool, has_build: bool| async move {
            if is_down {
                return Err(Error::Unavailable(format!("node {address} is down")));
            }
            let has: bool =
                self.calls.call(&address, Request::HasCompiler, COMPILER_QUERY_PATIENCE).await?;
            if has && !has_build {
                let why = format!("node {address} has a compiler but not the job's build");
                return Err(Error::Unavailable(why));
            }
            Ok(has.then_some(address))
        };
        let asked = members
            .iter()
            .map(|m| ask(m.address.clone(), m.down_since.is_some(), m.has_build(build)));
        let mut answers = stream::iter(Vec::from_iter(asked)).buffer_unordered(ASKED_AT_ONCE);
        let mut verdict = Ok(None);
        while let Some(answer) = answers.next().await {
            match answer {
                Ok(Some(_)) => return answer,
                Ok(None) => {}
                Err(_) => verdict = answer,
            }
        }
        verdict
    }
}
