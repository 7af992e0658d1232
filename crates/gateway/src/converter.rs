//! Turning users' own files into the cluster's forms, and back, for those who have no client.
//!
//! `ebbtide convert` does it, in a process of its own, so that a stranger's files are never decoded in
//! the node. That process has no keys and calls nobody. It has the client's code, so a job from a form
//! is checked like any other and gets the same id, and a result is the same file.

use bytes::Bytes;
use ebbtide_node::{ScratchFile, Unnamed};
use ebbtide_protocol::{At, Error, Result, Spec, Upload};
use serde::de::DeserializeOwned;
use std::ffi::OsString;
use std::path::PathBuf;
use std::process::Stdio;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdout, Command};
use tokio::sync::{Semaphore, SemaphorePermit};

/// Each holds a whole job or result, in the memory that the node has not given to jobs.
const AT_ONCE: usize = 2;

pub struct Converter {
    pub scratch: PathBuf,
    turns: Semaphore,
}

/// A converting process. It answers with a line of JSON, which a job's uploads follow.
pub struct Conversion<'a> {
    process: Child,
    output: BufReader<ChildStdout>,
    _turn: SemaphorePermit<'a>,
}

impl Converter {
    pub fn new(scratch: PathBuf) -> Self {
        Self { scratch, turns: Semaphore::new(AT_ONCE) }
    }

    pub fn file(&self) -> Result<Unnamed> {
        Unnamed::new_in(&self.scratch)
    }

    /// The job's distinct uploads then come in the order of their hashes.
    pub async fn job(
        &self,
        [program, inputs]: &[Unnamed; 2],
        options: Vec<OsString>,
    ) -> Result<(Spec, Conversion<'_>)> {
        let words = [vec!["job".into(), program.path().into(), inputs.path().into()], options];
        let mut conversion = self.start(words.concat()).await?;
        Ok((conversion.answer().await?, conversion))
    }

    /// The result is not read before its turn has come.
    pub async fn npz(&self, stored: impl Future<Output = Result<Bytes>>) -> Result<Unnamed> {
        // A node whose disk is full still serves it.
        let file = Unnamed::in_memory()?;
        let mut conversion = self.start(vec!["result".into(), file.path().into()]).await?;
        let stored = stored.await?;
        // If it stops reading, it has failed, and its answer says why.
        _ = conversion.process.stdin.take().expect("it is piped").write_all(&stored).await;
        drop(stored);
        conversion.answer().await.map(|()| file)
    }

    async fn start(&self, words: Vec<OsString>) -> Result<Conversion<'_>> {
        let _turn = self.turns.acquire().await.expect("it is never closed");
        let mut command = Command::new("/proc/self/exe");
        command.arg("convert").args(words).kill_on_drop(true);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut process = command.spawn().at("cannot start a converter")?;
        let output = BufReader::new(process.stdout.take().expect("it is piped"));
        Ok(Conversion { process, output, _turn })
    }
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
