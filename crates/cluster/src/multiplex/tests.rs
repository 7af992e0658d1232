use super::*;
use ebbtide_protocol::credentials::{CONTROL_PROTOCOL, Credentials};
use futures::future::join_all;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use tokio::net::TcpListener;
use tokio::sync::Barrier;
use tokio::task::JoinHandle;
use tokio_rustls::TlsAcceptor;

/// A node that is paused until it is told to take a connection.
struct Peer {
    listener: TcpListener,
    address: String,
    tls: TlsAcceptor,
}

async fn pair() -> (Channels, Peer) {
    let credentials = Credentials::generate(Vec::new()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let peer = Peer { listener, address, tls: credentials.node_server_tls().unwrap().into() };
    (Channels::new(credentials.node_tls(&[CONTROL_PROTOCOL]).unwrap().into()), peer)
}

impl Peer {
    async fn take_one<F: Future<Output = Bytes> + Send + 'static>(
        &self,
        answer: impl Fn(Bytes) -> F + Clone + Send + Sync + 'static,
    ) -> JoinHandle<io::Result<()>> {
        let stream = self.tls.accept(self.listener.accept().await.unwrap().0).await.unwrap();
        tokio::spawn(serve(stream, answer))
    }

    async fn has_another_caller(&self) -> bool {
        tokio::task::yield_now().await;
        self.listener.accept().now_or_never().is_some()
    }
}

#[tokio::test]
async fn calls_that_are_given_up_cost_one_handshake_in_all() {
    let (channels, peer) = pair().await;
    let give_up = async || {
        let call =
            || timeout(Duration::from_millis(1), channels.call(&peer.address, "hold".into()));
        for _ in 0..20 {
            assert!(join_all((0..100).map(|_| call())).await.iter().all(Result::is_err));
        }
    };
    give_up().await;
    peer.take_one(async |request| match &request[..] {
        b"hold" => std::future::pending().await,
        _ => request,
    })
    .await;
    give_up().await;
    assert_eq!(channels.call(&peer.address, "echo".into()).await.unwrap().0, "echo");
    assert!(!peer.has_another_caller().await);
}

#[tokio::test]
async fn a_handshake_is_on_the_cheapest_curve() {
    let (channels, peer) = pair().await;
    drop(channels.dial(&peer.address));
    let stream = peer.tls.accept(peer.listener.accept().await.unwrap().0).await.unwrap();
    let group = stream.get_ref().1.negotiated_key_exchange_group().unwrap();
    assert_eq!(group.name(), tokio_rustls::rustls::NamedGroup::X25519);
}

#[tokio::test]
async fn no_call_waits_for_those_that_are_held() {
    const CALLS: usize = 3000;
    let ((channels, peer), all) = (pair().await, Arc::new(Barrier::new(CALLS)));
    let calls = (0..CALLS).map(|number| channels.call(&peer.address, number.to_string().into()));
    let answer = move |request| {
        let all = all.clone();
        async move { (all.wait().await, request).1 }
    };
    let both = async { tokio::join!(join_all(calls), peer.take_one(answer)) };
    let (answers, _) = timeout(IDLE_LIMIT, both).await.unwrap();
    for (number, answer) in answers.into_iter().enumerate() {
        assert_eq!(answer.unwrap().0, number.to_string());
    }
}

#[tokio::test]
async fn a_restart_is_passed_over_and_a_closed_port_is_told() {
    let (channels, peer) = pair().await;
    let (address, answered) = (peer.address.clone(), Arc::new(AtomicUsize::new(0)));
    for life in 0..2 {
        let answered = answered.clone();
        let count = move |_| std::future::ready(answered.fetch_add(1, SeqCst).to_string().into());
        let (answer, node) =
            tokio::join!(channels.call(&address, Bytes::new()), peer.take_one(count));
        assert_eq!(answer.unwrap().0, life.to_string());
        node.abort();
        _ = node.await;
    }
    drop(peer);
    let error = channels.call(&address, Bytes::new()).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::ConnectionRefused);
}
