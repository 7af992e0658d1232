//! Lets a browser on this machine look at the cluster.
//!
//! A browser would not trust the cluster's certificate, and should not hold a token that can cancel
//! jobs. So this passes its reads on, and admits whoever knows a secret that dies with the process.
//! The secret is in the path: a cookie would go to every other user's server on this machine too.

use super::Client;
use super::link::Link;
use axum::Router;
use axum::extract::{Request, State};
use axum::http::{Method, StatusCode, header};
use axum::response::{IntoResponse, Redirect, Response};
use bytes::Bytes;
use ebbtide_protocol::http::{HEADERS, serve};
use ebbtide_protocol::timeouts::{ACCEPT_RETRY, CLIENT_PATIENCE, PAGE_PATIENCE};
use ebbtide_protocol::{At, Error, Result, random};
use ebbtide_store::Hash;
use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::sync::Arc;
use tokio::net::TcpListener;

struct Proxy {
    link: Link,
    /// Hashes are compared, so that the time of a refusal says nothing about the secret.
    secret: Hash,
}

impl Client {
    /// Serves the cluster's page on loopback for ever, and tells `announce` the link to it. Port 0
    /// is any free one.
    pub fn serve_page(self, port: u16, announce: impl FnOnce(&str)) -> Result<Infallible> {
        let Self { runtime, link, .. } = self;
        runtime.block_on(async {
            // A wrong file is better told of here than in the browser.
            link.request(Method::GET, "/", Bytes::new(), CLIENT_PATIENCE).await?;
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
            let listener = listener.at(format_args!("cannot listen on port {port}"))?;
            let secret = format!("{:016x}{:016x}", random(), random());
            announce(&format!("http://{}/{secret}/", listener.local_addr().at("cannot listen")?));
            let proxy = Arc::new(Proxy { link, secret: Hash::of(secret.as_bytes()) });
            let routes = Router::new().fallback(pass_on).with_state(proxy);
            loop {
                match listener.accept().await {
                    Ok((stream, _)) => {
                        _ = stream.set_nodelay(true);
                        tokio::spawn(serve(stream, routes.clone()));
                    }
                    Err(_) => tokio::time::sleep(ACCEPT_RETRY).await,
                }
            }
        })
    }
}

async fn pass_on(State(proxy): State<Arc<Proxy>>, request: Request) -> Response {
    let asked = request.uri().path_and_query().map_or("", |path| path.as_str());
    let asked = asked.trim_start_matches('/');
    let (secret, path) = asked.split_at(asked.find('/').unwrap_or(asked.len()));
    let accepted = request.headers().get(header::ACCEPT);
    let is_for_reading = accepted.is_some_and(|it| it.as_bytes().starts_with(b"text/html"));
    let response = if Hash::of(secret.as_bytes()) != proxy.secret {
        (StatusCode::FORBIDDEN, "Open the link that `ebbtide web` printed last.").into_response()
    } else if request.method() != Method::GET {
        let error = Error::Rejected("this link can only look".into());
        (StatusCode::METHOD_NOT_ALLOWED, error).into_response()
    } else if path.is_empty() {
        Redirect::temporary(&format!("/{secret}/")).into_response()
    } else {
        match proxy.link.request(Method::GET, path, Bytes::new(), PAGE_PATIENCE).await {
            Ok(answer) => {
                let kind = answer.headers().get(header::CONTENT_TYPE).cloned();
                (kind.map(|kind| [(header::CONTENT_TYPE, kind)]), answer.into_body())
                    .into_response()
            }
            // The page words a refusal itself, but a browser would show this one as it comes.
            Err(error) if is_for_reading => {
                let words = error.to_string();
                (error.into_response().status(), words).into_response()
            }
            Err(error) => error.into_response(),
        }
    };
    (HEADERS, response).into_response()
}
