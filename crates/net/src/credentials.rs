//! From a cluster's secret to mutually authenticated TLS.
//!
//! Every node derives the same Ed25519 key from the secret, and both ends show it as a raw public
//! key (RFC 7250). So there are no certificates to issue, and none that a wrong clock could expire.

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use arc_swap::ArcSwap;
use aws_lc_rs::signature::Ed25519KeyPair;
use aws_lc_rs::{hmac, rand};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, sign};
use rustls::crypto::{CryptoProvider, WebPkiSupportedAlgorithms};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};

/// The wire formats that this build speaks, best first. The handshake picks one, by ALPN.
const WIRE_FORMATS: [&[u8]; 1] = [b"cairn/4"];

/// What makes a node a member of its cluster: 256 random bits.
#[derive(Clone, PartialEq, Eq)]
pub struct Secret([u8; 32]);

/// The text is not a [`Secret`].
#[derive(Debug, thiserror::Error)]
#[error("a cluster secret is 64 hexadecimal digits; `openssl rand -hex 32` makes one")]
pub struct MalformedSecret;

impl Secret {
    /// Makes the secret for a new cluster.
    pub fn generate() -> Self {
        let mut bytes = [0; 32];
        rand::fill(&mut bytes).expect("the system has a source of randomness");
        Self(bytes)
    }

    /// The form that [`FromStr`] reads.
    pub fn to_hex(&self) -> String {
        hex::encode(self.0)
    }

    fn node_key(&self) -> CertifiedKey {
        let seed = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), b"cairn node key 1");
        let private = Ed25519KeyPair::from_seed_unchecked(seed.as_ref())
            .and_then(|pair| Ok(pair.to_pkcs8v1()?))
            .expect("any 32 bytes are an Ed25519 seed");
        let signer = sign::any_eddsa_type(&private.as_ref().into()).expect("an Ed25519 key");
        let public = signer.public_key().expect("an Ed25519 key has a public half").to_vec();
        CertifiedKey::new(vec![public.into()], signer)
    }
}

impl FromStr for Secret {
    type Err = MalformedSecret;

    fn from_str(text: &str) -> Result<Self, MalformedSecret> {
        let mut bytes = [0; 32];
        hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| MalformedSecret)?;
        Ok(Self(bytes))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(hidden)")
    }
}

/// What a node shows to its peers, and what it accepts from them. Clones change together.
#[derive(Clone)]
pub struct Credentials(Arc<ArcSwap<Sides>>);

#[derive(Clone)]
struct Sides {
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    members: Arc<Members>,
}

impl Credentials {
    /// Shows `current`, and accepts it or any of `also_accepted`.
    ///
    /// A secret is rotated in three passes over the nodes: accept the new one, make it current,
    /// stop accepting the old one.
    pub fn new(current: &Secret, also_accepted: &[Secret]) -> Self {
        let accepted = also_accepted.iter().chain([current]);
        Self::from_keys(current.node_key(), accepted.flat_map(|s| s.node_key().cert).collect())
    }

    /// New connections go by `new`. A server soon closes those whose secret it no longer accepts.
    pub fn replace(&self, new: &Self) {
        self.0.store(new.0.load_full());
    }

    pub(crate) fn client(&self) -> Arc<ClientConfig> {
        self.0.load().client.clone()
    }

    pub(crate) fn server(&self) -> Arc<ServerConfig> {
        self.0.load().server.clone()
    }

    /// Whether the peer that has shown `key` would be admitted now.
    pub(crate) fn accepts(&self, key: &CertificateDer<'_>) -> bool {
        self.0.load().members.admit(key).is_ok()
    }

    fn from_keys(shown: CertifiedKey, accepted: Vec<CertificateDer<'static>>) -> Self {
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..default_provider()
        });
        let shown = Arc::new(shown);
        let members =
            Arc::new(Members { accepted, algorithms: provider.signature_verification_algorithms });

        // Sessions are never resumed, so that each connection proves a secret that is accepted now.
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])
            .expect("the cipher suite is one of TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(members.clone())
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                shown.clone(),
            )));
        client.alpn_protocols = WIRE_FORMATS.map(Vec::from).into();
        client.resumption = Resumption::disabled();

        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&TLS13])
            .expect("the cipher suite is one of TLS 1.3")
            .with_client_cert_verifier(members.clone())
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(shown)));
        server.alpn_protocols = client.alpn_protocols.clone();
        server.send_tls13_tickets = 0;

        let sides = Sides { client: Arc::new(client), server: Arc::new(server), members };
        Self(Arc::new(ArcSwap::from_pointee(sides)))
    }
}

/// Admits whoever shows one of the accepted public keys and signs the handshake with it.
#[derive(Debug)]
struct Members {
    accepted: Vec<CertificateDer<'static>>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl Members {
    fn admit(&self, key: &CertificateDer<'_>) -> Result<(), Error> {
        if self.accepted.contains(key) {
            return Ok(());
        }
        Err(Error::General("the peer has another cluster's secret; compare the two".into()))
    }
}

/// The half that rustls's two verifier traits have in common.
macro_rules! verify_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            rustls::crypto::verify_tls13_signature_with_raw_key(
                message,
                &key,
                signature,
                &self.algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Members {
    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.admit(key).map(|()| ServerCertVerified::assertion())
    }

    verify_signatures!();
}

impl ClientCertVerifier for Members {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.admit(key).map(|()| ClientCertVerified::assertion())
    }

    verify_signatures!();
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CallError, Client, Lane, Message, Server, Timing};

    async fn call(client: Credentials, server: Credentials) -> Result<Message, CallError> {
        let echo = async |request| Some(request);
        let address = ([127, 0, 0, 1], 0).into();
        let server = Server::bind(address, server, Timing::default(), echo).await.unwrap();
        let peer = Client::new(client, None, Timing::default()).peer(server.local_addr());
        peer.call(Lane::Small, Message::new("hello")).await
    }

    #[tokio::test]
    async fn showing_the_public_key_without_its_private_half_is_refused() {
        let secret = Secret::generate();
        let member = Credentials::new(&secret, &[]);
        let public = secret.node_key().cert;
        let forged = CertifiedKey::new(public.clone(), Secret::generate().node_key().key);
        let impostor = Credentials::from_keys(forged, public);

        call(member.clone(), member.clone()).await.unwrap();
        call(impostor.clone(), member.clone()).await.unwrap_err();
        call(member, impostor).await.unwrap_err();
    }

    #[tokio::test]
    async fn a_peer_with_no_wire_format_in_common_is_refused() {
        let present = Credentials::new(&Secret::generate(), &[]);
        let speaking = |formats: &[&str]| {
            let mut sides = Sides::clone(&present.0.load());
            Arc::make_mut(&mut sides.client).alpn_protocols =
                formats.iter().map(|it| it.as_bytes().into()).collect();
            Credentials(Arc::new(ArcSwap::from_pointee(sides)))
        };
        let error = call(speaking(&["cairn/2", "cairn/3"]), present.clone()).await.unwrap_err();
        assert!(error.to_string().contains("a release of Cairn that cannot work with"), "{error}");

        call(speaking(&["cairn/2", "cairn/3", "cairn/4"]), present.clone()).await.unwrap();
    }

    #[tokio::test]
    async fn a_busy_connection_ends_when_its_secret_is_no_longer_accepted() {
        let [old, new] = [(); 2].map(|()| Secret::generate());
        let own = Credentials::new(&old, &[]);
        let (address, echo) = (([127, 0, 0, 1], 0).into(), async |request| Some(request));
        let server = Server::bind(address, own.clone(), Timing::default(), echo).await.unwrap();
        let peer = |secret| {
            let client = Client::new(Credentials::new(secret, &[]), None, Timing::default());
            client.peer(server.local_addr())
        };
        let leaked = peer(&old);
        leaked.call(Lane::Small, Message::new("hello")).await.unwrap();

        own.replace(&Credentials::new(&new, &[]));
        let calls = async { while leaked.call(Lane::Small, Message::default()).await.is_ok() {} };
        tokio::time::timeout(std::time::Duration::from_secs(30), calls).await.unwrap();
        peer(&new).call(Lane::Small, Message::new("hello")).await.unwrap();
    }

    #[test]
    fn a_secret_survives_its_text_form_and_stays_out_of_logs() {
        let secret = Secret::generate();
        let read: Secret = format!("{}\n", secret.to_hex()).parse().unwrap();
        assert_eq!(read.0, secret.0);
        assert_eq!(format!("{secret:?}"), "Secret(hidden)");
        "a password".parse::<Secret>().unwrap_err();
    }
}
