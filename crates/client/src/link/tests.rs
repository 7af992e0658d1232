//! Stand-ins for nodes, which count the connections and the requests that they get.

use super::*;
use axum::Router;
use axum::routing::get;
use ebbtide_protocol::timeouts::CLIENT_PATIENCE;
use std::sync::Arc;
use tokio::net::TcpListener;
use tokio_rustls::TlsAcceptor;

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    Prompt,
    /// It answers once its client has twice come to see whether it lives.
    Slow,
    /// It is paused by its first request: the system takes connections, and nothing answers.
    Pausing,
}

#[derive(Default)]
struct Counts {
    connections: AtomicUsize,
    requests: AtomicUsize,
}

struct Cluster {
    folder: tempfile::TempDir,
    nodes: Vec<Arc<Counts>>,
}

impl Cluster {
    async fn of(manners: [Manner; 3]) -> Self {
        let mut credentials = Credentials::generate(Vec::new()).unwrap();
        let (folder, mut nodes) = (tempfile::tempdir().unwrap(), Vec::new());
        for manner in manners {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            credentials.addresses.push(listener.local_addr().unwrap().to_string());
            let (tls, counts) = (credentials.node_server_tls().unwrap().into(), Arc::default());
            nodes.push(Arc::clone(&counts));
            tokio::spawn(serve(listener, tls, manner, counts));
        }
        credentials.write(&folder.path().join("cluster.json")).unwrap();
        Self { folder, nodes }
    }

    fn link(&self) -> Link {
        Link::new(self.folder.path().join("cluster.json"), None)
    }

    fn link_to_the_first(&self) -> Link {
        Link { turn: AtomicUsize::new(0), ..self.link() }
    }

    fn counts(&self, count: impl Fn(&Counts) -> &AtomicUsize) -> Vec<usize> {
        self.nodes.iter().map(|node| count(node).load(Relaxed)).collect()
    }
}

async fn serve(listener: TcpListener, tls: TlsAcceptor, manner: Manner, counts: Arc<Counts>) {
    let (seen, mut unanswered) = (counts.clone(), Vec::new());
    let answer = move || async move {
        seen.requests.fetch_add(1, Relaxed);
        while manner == Manner::Pausing
            || (manner == Manner::Slow && seen.connections.load(Relaxed) < 3)
        {
            sleep(Duration::from_millis(10)).await;
        }
        "null"
    };
    let routes = Router::new().route("/", get(answer));
    while let Ok((stream, _)) = listener.accept().await {
        counts.connections.fetch_add(1, Relaxed);
        if manner == Manner::Pausing && counts.requests.load(Relaxed) > 0 {
            unanswered.push(stream);
        } else if let Ok(stream) = tls.accept(stream).await {
            tokio::spawn(ebbtide_protocol::http::serve(stream, routes.clone()));
        }
    }
}

#[tokio::test]
async fn a_client_that_follows_a_job_keeps_its_connection() {
    let cluster = Cluster::of([Manner::Prompt; 3]).await;
    let (link, mut line) = (cluster.link(), None);
    for _ in 0..30 {
        link.poll::<()>(&mut line, "/", CLIENT_PATIENCE).await.unwrap();
    }
    let connections = cluster.counts(|node| &node.connections);
    assert!(connections.iter().all(|&count| count <= 1), "{connections:?}");
}

/// By chance, a node gets none in three runs of a billion billion.
#[tokio::test]
async fn clients_start_at_different_nodes() {
    let cluster = Cluster::of([Manner::Prompt; 3]).await;
    for _ in 0..103 {
        cluster.link().get::<()>("/", CLIENT_PATIENCE).await.unwrap();
    }
    assert!(!cluster.counts(|node| &node.requests).contains(&0));
}

#[tokio::test]
async fn a_client_leaves_a_silent_node_after_one_check() {
    let cluster = Cluster::of([Manner::Pausing, Manner::Prompt, Manner::Prompt]).await;
    cluster.link_to_the_first().get::<()>("/", CLIENT_PATIENCE).await.unwrap();
    assert_eq!(cluster.counts(|node| &node.connections)[0], 2, "the request's, and the check's");
}

#[tokio::test]
async fn a_client_stays_with_a_slow_node_that_lives() {
    let cluster = Cluster::of([Manner::Slow, Manner::Prompt, Manner::Prompt]).await;
    cluster.link_to_the_first().get::<()>("/", CLIENT_PATIENCE).await.unwrap();
    assert_eq!(cluster.counts(|node| &node.requests), [1, 0, 0]);
}
