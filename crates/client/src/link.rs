//! HTTP requests to whichever node answers.

use super::embedded::Embedded;
use super::line::{Line, Nodes};
use super::pace::Pace;
use bytes::Bytes;
use ebbtide_protocol::backoff::Backoff;
use ebbtide_protocol::credentials::Credentials;
use ebbtide_protocol::http::{ErrorBody, FOLDER_HEADER};
use ebbtide_protocol::local::{Folder, Mark};
use ebbtide_protocol::timeouts::{FULL_DISK_PATIENCE, SEARCH_PATIENCE, UPKEEP_INTERVAL};
use ebbtide_protocol::{Error, Result, random};
use futures::future::select_ok;
use hyper::{Method, Request, Response, header};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};
use tokio_rustls::TlsConnector;

/// Clients pause for longer than the nodes of a small cluster do, since there may be many.
const SLACK: u32 = 2;

pub struct Link {
    /// Read at every request: a shared folder's controller moves.
    pub file: PathBuf,
    pub embedded: Option<Embedded>,
    /// Counts the nodes that have failed, to pass on to the next. It starts at random, so that
    /// clients share the nodes.
    turn: AtomicUsize,
    /// With the certificate that it trusts. It resumes TLS sessions, which spares most of a handshake.
    tls: Mutex<Option<(String, TlsConnector)>>,
    /// Why the latest request is being repeated.
    pub last_error: Mutex<Option<String>>,
}

impl Link {
    pub fn new(file: PathBuf, embedded: Option<Embedded>) -> Self {
        Self {
            file,
            embedded,
            turn: AtomicUsize::new(usize::from(random() as u16)),
            tls: Mutex::default(),
            last_error: Mutex::default(),
        }
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str, patience: Duration) -> Result<T> {
        parse(self.request(Method::GET, path, Bytes::new(), patience).await?.body())
    }

    /// The same, for one of many requests on end. They share a `line`, since a handshake costs the
    /// node several times what the answer does.
    pub async fn poll<T: DeserializeOwned>(
        &self,
        line: &mut Option<Line>,
        path: &str,
        patience: Duration,
    ) -> Result<T> {
        parse(self.persist(line, Method::GET, path, Bytes::new(), patience, 1).await?.body())
    }

    pub async fn send<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
        patience: Duration,
    ) -> Result<T> {
        let body = serde_json::to_vec(body).expect("every request can be encoded");
        parse(self.request(method, path, body.into(), patience).await?.body())
    }

    /// Repeats the request until `patience` has passed since it first failed.
    pub async fn request(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        patience: Duration,
    ) -> Result<Response<Bytes>> {
        self.persist(&mut None, method, path, body, patience, 1).await
    }

    /// The same, but not before every node has had its turn, since just one may have the answer.
    pub async fn search(&self, path: &str, patience: Duration) -> Result<Response<Bytes>> {
        let nodes = Credentials::read(&self.file).map_or(1, |keys| keys.addresses.len());
        self.persist(&mut None, Method::GET, path, Bytes::new(), patience, nodes).await
    }

    async fn persist(
        &self,
        line: &mut Option<Line>,
        method: Method,
        path: &str,
        body: Bytes,
        patience: Duration,
        least_attempts: usize,
    ) -> Result<Response<Bytes>> {
        let (mut first_failure, start) = (None, Instant::now());
        let (mut pace, mut pause) = (Pace::default(), Backoff::default());
        for attempt in 0.. {
            let error =
                match self.attempt(None, line, &mut pace, method.clone(), path, body.clone()).await
                {
                    Err(error) if error.is_transient() => error,
                    // Others make room on a shared cluster, and a calibration should outlast that.
                    Err(full @ Error::Full(_))
                        if self.embedded.is_none() && start.elapsed() < FULL_DISK_PATIENCE =>
                    {
                        *self.last_error.lock().unwrap() = Some(full.to_string());
                        sleep(UPKEEP_INTERVAL).await;
                        continue;
                    }
                    answer => {
                        *self.last_error.lock().unwrap() = None;
                        return answer;
                    }
                };
            let is_late = first_failure.get_or_insert_with(Instant::now).elapsed() > patience;
            if is_late && attempt + 1 >= least_attempts {
                return Err(Error::Unavailable(format!("cannot use the cluster: {error}")));
            }
            *self.last_error.lock().unwrap() = Some(error.to_string());
            self.turn.fetch_add(1, Relaxed);
            pause.wait(SLACK, random()).await;
            self.embedded.as_ref().map_or(Ok(()), Embedded::ensure_node)?;
        }
        unreachable!("attempts do not run out")
    }

    fn tls(&self, credentials: &Credentials) -> Result<TlsConnector> {
        let mut kept = self.tls.lock().unwrap();
        let tls = match kept.take() {
            Some((certificate, tls)) if certificate == credentials.certificate => tls,
            _ => credentials.user_tls()?.into(),
        };
        *kept = Some((credentials.certificate.clone(), tls.clone()));
        Ok(tls)
    }

    /// Tells whether there is one.
    pub async fn turn_to_a_node_with_a_leader(&self) -> bool {
        let Ok(credentials) = Credentials::read(&self.file) else { return false };
        let asks = (0..credentials.addresses.len()).map(|index| {
            Box::pin(async move {
                let (mut line, mut pace) = (None, Pace::default());
                let ask = self.attempt(
                    Some(index),
                    &mut line,
                    &mut pace,
                    Method::GET,
                    "/v1/users",
                    Bytes::new(),
                );
                match ask.await {
                    Err(error) if error.is_transient() => Err(()),
                    _ => Ok(index),
                }
            })
        });
        let Ok(Ok((index, _))) = timeout(SEARCH_PATIENCE, select_ok(asks)).await else {
            return false;
        };
        self.turn.store(index, Relaxed);
        true
    }

    /// Asks `only` that one of the addresses, or else the first that can be reached. A line is `kept`
    /// after a success.
    async fn attempt(
        &self,
        only: Option<usize>,
        kept: &mut Option<Line>,
        pace: &mut Pace,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<Response<Bytes>> {
        let credentials = match Credentials::read(&self.file) {
            // Another client's node is starting, and has yet to write it.
            Err(error) if self.embedded.is_some() => return Err(Error::unavailable(error)),
            credentials => credentials?,
        };
        Folder::check_addresses(&self.file, &credentials)?;
        let mark = Mark::leave_in(&self.file)?;
        let mut nodes = Nodes { tls: self.tls(&credentials)?, addresses: credentials.addresses };
        let (count, turn) = (nodes.addresses.len(), only.unwrap_or(self.turn.load(Relaxed)));
        nodes.addresses.rotate_left(turn % count);
        nodes.addresses.truncate(only.map_or(count, |_| 1));
        let mut line = match kept.take().filter(|line| line.is_open_to(&nodes.addresses[0])) {
            Some(line) => line,
            None => {
                let (later, line) = nodes.connect().await?;
                self.turn.store(turn + later, Relaxed);
                nodes.addresses.rotate_left(later);
                line
            }
        };

        let address = &nodes.addresses[0];
        let broken =
            |why: &dyn std::fmt::Display| Error::Unavailable(format!("node {address}: {why}"));
        let request = Request::builder().method(method).uri(path).header(header::HOST, address);
        let request =
            request.header(header::AUTHORIZATION, format!("Bearer {}", credentials.token));
        let request = request.header(header::CONTENT_LENGTH, body.len());
        let request = mark.iter().fold(request, |it, mark| it.header(FOLDER_HEADER, mark.number));
        let (pieces, stalled) = pace.sending(body, &nodes, &credentials.token);
        let request = request.body(pieces);
        let request = request.map_err(|_| Error::Rejected("the token is malformed".into()))?;
        let response = tokio::select! {
            biased;
            response = line.send(request) => response,
            () = stalled => return Err(broken(&"it does not answer")),
        };
        let (head, body) = response.map_err(|error| broken(&error))?.into_parts();
        let body = pace.receive(body, &nodes).await.map_err(|error| broken(&error))?;
        if !head.status.is_success() {
            return Err(parse::<ErrorBody>(&body)?.error);
        }
        *kept = Some(line);
        Ok(Response::from_parts(head, body))
    }
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body).map_err(|error| {
        Error::Rejected(format!("cannot read the answer; has the cluster this version? ({error})"))
    })
}

#[cfg(test)]
mod tests;
