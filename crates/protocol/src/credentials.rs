//! The file that says where a cluster is, and proves that its holder belongs there.
//!
//! All the nodes of a cluster share one self-signed certificate, and each end of a link between
//! them shows it. A user's file holds the certificate without its key, and a token.

use crate::tokens::Bearer;
use crate::{At, Error, Result};
use ebbtide_persist::{damaged, unknown};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::WebPkiClientVerifier;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::Arc;

/// The user of a nodes' file, who may see and cancel every job.
pub const ADMIN: &str = "admin";
/// The user of a file that an earlier release granted under the operator's name.
pub const NAMESAKE: &str = "user:admin";
/// What the file is called inside a cluster's folder.
pub const FILE_NAME: &str = "cluster.json";
/// Tells a node's connection from a user's, on the same port.
pub const NODE_PROTOCOL: &[u8] = b"ebbtide-node/1";
/// The same, for a connection that a node's small calls share,
pub const CONTROL_PROTOCOL: &[u8] = b"ebbtide-control/1";
/// and for one that Raft has to itself.
pub const RAFT_PROTOCOL: &[u8] = b"ebbtide-raft/1";

const FORMAT: u32 = 2;
const SERVER_NAME: &str = "ebbtide";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Credentials {
    format: u32,
    /// The first controllers. Users may reach the cluster through any node.
    pub addresses: Vec<String>,
    pub certificate: String,
    pub token: String,
    /// Only nodes and the administrator have it.
    key: Option<String>,
}

/// Writes the file that every node of a new cluster is started with.
pub fn init(file: &Path, controllers: &[String]) -> Result<()> {
    let distinct: std::collections::BTreeSet<_> = controllers.iter().collect();
    if ![1, 3, 5].contains(&controllers.len()) || distinct.len() != controllers.len() {
        return Err(Error::Rejected("a cluster needs 1, 3 or 5 different controllers".into()));
    }
    controllers.iter().try_for_each(|address| port_of(address).map(drop))?;
    Credentials::generate(controllers.to_vec())?.create(file)
}

/// Writes the file with which `user` reaches the cluster. `ask` gets its token from there.
pub fn grant(
    cluster: &Path,
    user: &str,
    file: &Path,
    ask: impl FnOnce() -> Result<String>,
) -> Result<()> {
    check_grantee(user)?;
    let credentials = Credentials::read(cluster)?;
    credentials.key()?;
    Credentials { token: ask()?, key: None, ..credentials }.create(file)
}

pub fn check_grantee(user: &str) -> Result<()> {
    if user == ADMIN {
        return Err(Error::Rejected(format!("`{ADMIN}` is the operator's name: choose another")));
    }
    crate::account::check_name(user)
}

pub fn port_of(address: &str) -> Result<u16> {
    let parts = address.rsplit_once(':').filter(|(host, _)| !host.is_empty());
    let port = parts.and_then(|(_, port)| port.parse().ok());
    port.ok_or_else(|| Error::Rejected(format!("{address:?} is not of the form HOST:PORT")))
}

pub fn server_name() -> ServerName<'static> {
    ServerName::try_from(SERVER_NAME).expect("the name is valid")
}

impl Credentials {
    pub fn generate(addresses: Vec<String>) -> Result<Self> {
        // The library's own choice, P-384, makes a handshake several times as costly.
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(unusable)?;
        let names = rcgen::CertificateParams::new([SERVER_NAME.into()]).map_err(unusable)?;
        let certificate = names.self_signed(&key).map_err(unusable)?.pem();
        let key = Some(key.serialize_pem());
        let mut this = Self { format: FORMAT, addresses, certificate, token: String::new(), key };
        this.token = this.signed(format!("{ADMIN}:0"))?;
        Ok(this)
    }

    /// `path` is the file, or a cluster's folder.
    pub fn read(path: &Path) -> Result<Self> {
        let file = if path.is_dir() { path.join(FILE_NAME) } else { path.to_owned() };
        let bad = |why: &dyn std::fmt::Display| {
            Error::Rejected(format!("cannot read the cluster's file {}: {why}", file.display()))
        };
        let text = std::fs::read(&file).map_err(|error| bad(&error))?;
        Self::parse(&text).map_err(|error| bad(&error))
    }

    pub fn parse(text: &[u8]) -> std::io::Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }
        let Versioned { format } = serde_json::from_slice(text).map_err(damaged)?;
        if format != FORMAT {
            let why = format!("it is in format {format}, and this version reads {FORMAT}");
            return Err(unknown(why));
        }
        let this: Self = serde_json::from_slice(text).map_err(damaged)?;
        if this.addresses.is_empty() { Err(damaged("it has no addresses")) } else { Ok(this) }
    }

    /// Writes the file whole, for its owner's eyes only.
    pub fn write(&self, file: &Path) -> Result<()> {
        let text = serde_json::to_vec_pretty(self).expect("it holds only text and numbers");
        crate::local::durable::write(file, &text).at(file.display())
    }

    fn create(&self, file: &Path) -> Result<()> {
        if file.exists() {
            return Err(Error::Rejected(format!("{} already exists", file.display())));
        }
        self.write(file)
    }

    /// Whose token this is, if it is of this cluster.
    pub fn admit(&self, token: &str) -> Option<Bearer> {
        let (claim, signature) = token.rsplit_once(':')?;
        // BLAKE3's hashes compare in constant time.
        let is_ours = blake3::Hash::from_hex(signature).ok()? == self.signature(claim).ok()?;
        is_ours.then(|| Bearer::of_claim(claim))?
    }

    /// The same for all nodes' files of one cluster, whatever addresses they name.
    pub fn fingerprint(&self) -> Result<ebbtide_store::Hash> {
        let signature = self.signature(&format!("{}{}", self.certificate, self.token))?;
        Ok(ebbtide_store::Hash::of(signature.as_bytes()))
    }

    pub fn token(&self, bearer: &Bearer) -> Result<String> {
        self.signed(bearer.claim())
    }

    pub fn user_tls(&self) -> Result<Arc<ClientConfig>> {
        Ok(Arc::new(self.client_builder()?.with_no_client_auth()))
    }

    pub fn node_tls(&self, protocols: &[&[u8]]) -> Result<Arc<ClientConfig>> {
        let builder = self.client_builder()?;
        let config = builder.with_client_auth_cert(vec![self.der()?], self.private_key()?);
        let mut config = config.map_err(unusable)?;
        config.alpn_protocols = protocols.iter().map(|protocol| protocol.to_vec()).collect();
        Ok(Arc::new(config))
    }

    /// For a node's port, where users come with no certificate.
    pub fn node_server_tls(&self) -> Result<Arc<ServerConfig>> {
        let mut config = self.server_tls(true)?;
        let protocols = [NODE_PROTOCOL, CONTROL_PROTOCOL, RAFT_PROTOCOL, b"http/1.1"];
        config.alpn_protocols = protocols.map(Vec::from).into();
        Ok(Arc::new(config))
    }

    pub fn worker_server_tls(&self) -> Result<Arc<ServerConfig>> {
        self.server_tls(false).map(Arc::new)
    }

    fn server_tls(&self, admit_anonymous: bool) -> Result<ServerConfig> {
        let verifier = WebPkiClientVerifier::builder_with_provider(self.roots()?, provider());
        let verifier = if admit_anonymous { verifier.allow_unauthenticated() } else { verifier };
        let builder = ServerConfig::builder_with_provider(provider());
        let builder = builder.with_safe_default_protocol_versions().map_err(unusable)?;
        let builder = builder.with_client_cert_verifier(verifier.build().map_err(unusable)?);
        builder.with_single_cert(vec![self.der()?], self.private_key()?).map_err(unusable)
    }

    fn client_builder(
        &self,
    ) -> Result<rustls::ConfigBuilder<ClientConfig, rustls::client::WantsClientCert>> {
        // A server picks P-384 whenever that is offered, which costs it many times as much.
        let kx_groups = vec![rustls::crypto::ring::kx_group::X25519];
        let provider = CryptoProvider { kx_groups, ..Arc::unwrap_or_clone(provider()) };
        let builder = ClientConfig::builder_with_provider(provider.into());
        let builder = builder.with_safe_default_protocol_versions().map_err(unusable)?;
        Ok(builder.with_root_certificates(self.roots()?))
    }

    fn roots(&self) -> Result<Arc<RootCertStore>> {
        let mut roots = RootCertStore::empty();
        roots.add(self.der()?).map_err(unusable)?;
        Ok(Arc::new(roots))
    }

    fn der(&self) -> Result<CertificateDer<'static>> {
        CertificateDer::from_pem_slice(self.certificate.as_bytes()).map_err(unusable)
    }

    fn key(&self) -> Result<&[u8]> {
        let needed = "this is a user's file; that needs the file that `ebbtide init` wrote";
        self.key.as_deref().map(str::as_bytes).ok_or_else(|| Error::Rejected(needed.into()))
    }

    fn private_key(&self) -> Result<PrivateKeyDer<'static>> {
        PrivateKeyDer::from_pem_slice(self.key()?).map_err(unusable)
    }

    fn signed(&self, claim: String) -> Result<String> {
        Ok(format!("{claim}:{}", self.signature(&claim)?))
    }

    fn signature(&self, claim: &str) -> Result<blake3::Hash> {
        let key = blake3::derive_key("ebbtide tokens, format 2", self.key()?);
        Ok(blake3::keyed_hash(&key, claim.as_bytes()))
    }
}

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but needs no CMake")]
fn provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn unusable(why: impl std::fmt::Display) -> Error {
    Error::Rejected(format!("the cluster's certificate or key is unusable: {why}"))
}
