//! Turning users' own files into the cluster's forms, and back, for those who have no client.
//!
//! `ebbtide convert` does it, in a process of its own, so that a stranger's files are never decoded in
//! the node. That process has no keys and calls nobody. It has the client's code, so a job from a form
//! is checked like any other and gets the same id, and a result is the same file.

use bytes::Bytes;
use ebbtide_controller::Turns;
use ebbtide_node::{ScratchFile, Unnamed};
use ebbtide_protocol::timeouts::PREPARING_PATIENCE as CONVERSION_PATIENCE;
use ebbtide_protocol::{At, Error, Result, Spec, Upload};
use serde::de::DeserializeOwned;
use std::ffi::OsString;
use std::process::Stdio;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdout, Command};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::timeout;

/// Each holds a whole job or result, in the memory that the node has not given to jobs.
const AT_ONCE: usize = 2;

pub struct Converter {
    turns: Semaphore,
    /// A user has one at a time, and so cannot hold up the others.
    own_turns: Turns,
}

/// A converting process. It answers with a line of JSON, which a job's uploads follow.
pub struct Conversion<'a> {
    process: Child,
    output: BufReader<ChildStdout>,
    _turns: (OwnedSemaphorePermit, SemaphorePermit<'a>),
}

impl Default for Converter {
    fn default() -> Self {
        Self { turns: Semaphore::new(AT_ONCE), own_turns: Turns::new(1) }
    }
}

impl Converter {
    /// The job's distinct uploads then come in the order of their hashes. Its program has this `version`.
    pub async fn job(
        &self,
        user: &str,
        [program, inputs]: &[Unnamed; 2],
        options: Vec<OsString>,
        version: u32,
    ) -> Result<(Spec, Conversion<'_>)> {
        let (program, inputs) = (program.path().into(), inputs.path().into());
        let words = [vec!["job".into(), program, inputs, version.to_string().into()], options];
        let mut conversion = self.start(user, words.concat()).await?;
        Ok((in_time(conversion.answer()).await?, conversion))
    }

    /// The result is not read before its turn has come.
    pub async fn npz(
        &self,
        user: &str,
        stored: impl Future<Output = Result<Bytes>>,
        into: &Unnamed,
        model_layout: bool,
    ) -> Result<()> {
        let mut words = vec!["result".into(), into.path().into()];
        words.extend(model_layout.then(|| "--model-layout".into()));
        let mut conversion = self.start(user, words).await?;
        let stored = stored.await?;
        in_time(async {
            // If it stops reading, it has failed, and its answer says why.
            _ = conversion.process.stdin.take().expect("it is piped").write_all(&stored).await;
            drop(stored);
            conversion.answer().await
        })
        .await
    }

    async fn start(&self, user: &str, words: Vec<OsString>) -> Result<Conversion<'_>> {
        let own = self.own_turns.of(user).acquire_owned().await.expect("it is never closed");
        let _turns = (own, self.turns.acquire().await.expect("it is never closed"));
        let mut command = Command::new("/proc/self/exe");
        command.arg("convert").args(words).kill_on_drop(true);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut process = command.spawn().at("cannot start a converter")?;
        let output = BufReader::new(process.stdout.take().expect("it is piped"));
        Ok(Conversion { process, output, _turns })
    }
}

async fn in_time<T>(conversion: impl Future<Output = Result<T>>) -> Result<T> {
    timeout(CONVERSION_PATIENCE, conversion).await.unwrap_or_else(|_| {
        Err(Error::Refused(format!(
            "the node could not convert the files in {} s; use the `ebbtide` command",
            CONVERSION_PATIENCE.as_secs()
        )))
    })
}

impl Conversion<'_> {
    pub async fn next(&mut self, upload: Upload) -> Result<Bytes> {
        let mut bytes = vec![0; upload.len as usize];
        self.output.read_exact(&mut bytes).await.at("the node's converter")?;
        Ok(bytes.into())
    }

    async fn answer<T: DeserializeOwned>(&mut self) -> Result<T> {
        let (mut line, mut complaint) = (Vec::new(), Vec::new());
        let mut errors = self.process.stderr.take().expect("it answers once");
        // It may say more than a pipe holds before it fails.
        let listen = async {
            _ = errors.read_to_end(&mut complaint).await;
            std::future::pending().await
        };
        tokio::select! {
            _ = self.output.read_until(b'\n', &mut line) => {}
            () = listen => {}
        }
        if let Ok(answer) = serde_json::from_slice(&line) {
            return answer;
        }
        _ = errors.read_to_end(&mut complaint).await;
        let status = self.process.wait().await.at("the node's converter")?;
        Err(match String::from_utf8_lossy(&complaint).lines().next() {
            Some(why) => Error::Rejected(why.trim_start_matches("error: ").into()),
            None => Error::Unavailable(format!("the node's converter ended with {status}")),
        })
    }
}
