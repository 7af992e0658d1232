//! Plain requests, for the operator's tools, whose bodies this crate knows nothing of.

use super::Client;
use bytes::Bytes;
use ebbtide_protocol::Result;
use ebbtide_protocol::credentials::Credentials;
use hyper::Method;
use std::time::Duration;

impl Client {
    pub fn credentials(&self) -> Result<Credentials> {
        Credentials::read(&self.link.file)
    }

    /// Runs work that makes [requests](Self::request).
    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(work)
    }

    /// Repeats it, at one node after another, until `patience` has passed since it first failed.
    pub async fn request(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        patience: Duration,
    ) -> Result<Bytes> {
        Ok(self.link.request(method, path, body, patience).await?.into_body())
    }

    /// Why a request is being repeated, if one is.
    pub fn hindrance(&self) -> Option<String> {
        self.link.last_error.lock().unwrap().clone()
    }
}
