//! A target that is sent events by POST.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use ureq::Agent;
use ureq::http::{HeaderValue, Uri};
use ureq::tls::{Certificate, PemItem, RootCerts, TlsConfig, parse_pem};

/// About 70 KB as a rule. Some frameworks refuse bodies of over 100 KB.
pub const RECORDS_PER_POST: usize = 100;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const POST_TIMEOUT: Duration = Duration::from_secs(30);
const IDLE_CONNECTIONS: usize = 8;
/// A longer answer costs its connection.
const ANSWER_BYTES: u64 = 16 << 10;

/// All of it but the scheme, the host and the port may be secret.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Webhook {
    /// Where events are posted.
    pub url: String,
    /// Sent as `Authorization: Bearer`.
    pub token: Option<String>,
    /// Those that are trusted in place of the system's, in PEM.
    pub authorities: Option<String>,
}

/// Its calls block.
pub struct Client {
    agent: Agent,
    url: Uri,
    authorization: Option<HeaderValue>,
}

impl Webhook {
    fn uri(&self) -> Option<Uri> {
        let has_port = |it: &Uri| {
            let place = it.authority().and_then(|it| it.as_str().rsplit('@').next());
            place == it.host() || it.port_u16().is_some_and(|it| it > 0)
        };
        (self.url.parse::<Uri>().ok())
            .filter(|it| matches!(it.scheme_str(), Some("http" | "https")))
            .filter(|it| it.host().is_some_and(|it| !it.is_empty()) && has_port(it))
    }

    /// Its URL without the path, which may be a secret.
    pub fn origin(&self) -> String {
        let origin = |uri: Uri| {
            let port = uri.port_u16().map(|it| format!(":{it}")).unwrap_or_default();
            Some(format!("{}://{}{port}", uri.scheme_str()?, uri.host()?))
        };
        self.uri().and_then(origin).unwrap_or_default()
    }

    /// Fails if its URL, token or authorities cannot be used.
    pub fn client(&self) -> Result<Client> {
        let url = self.uri().context("a webhook's URL is like https://host:8443/path")?;
        let bearer = |token: &String| {
            let is_plain = !token.is_empty() && token.bytes().all(|it| it.is_ascii_graphic());
            let value = HeaderValue::try_from(format!("Bearer {token}")).ok().filter(|_| is_plain);
            value.context("a token is visible ASCII characters, with nothing else in its file")
        };
        let authorization = self.token.as_ref().map(bearer).transpose()?;
        // Only the operator chooses whom a node calls: not the webhook, and not the environment.
        let mut config = Agent::config_builder()
            .proxy(None)
            .max_redirects(0)
            .http_status_as_error(false)
            .user_agent(concat!("cairn/", env!("CARGO_PKG_VERSION")))
            .max_idle_connections_per_host(IDLE_CONNECTIONS)
            .timeout_connect(Some(CONNECT_TIMEOUT))
            .timeout_global(Some(POST_TIMEOUT));
        if url.scheme_str() == Some("https") {
            let tls = TlsConfig::builder()
                .root_certs(RootCerts::from(self.roots()?))
                .unversioned_rustls_crypto_provider(Arc::new(default_provider()));
            config = config.tls_config(tls.build());
        } else {
            ensure!(self.authorities.is_none(), "an authority is only for a URL with https");
        }
        Ok(Client { agent: config.build().new_agent(), url, authorization })
    }

    fn roots(&self) -> Result<Vec<Certificate<'static>>> {
        let Some(pem) = &self.authorities else {
            let of_system = cairn_bench::authorities(None)?;
            return Ok(of_system.iter().map(|it| Certificate::from_der(it).to_owned()).collect());
        };
        let certificate = |item| match item {
            Ok(PemItem::Certificate(it)) => Some(it),
            _ => None,
        };
        let roots: Option<Vec<_>> = parse_pem(pem.as_bytes()).map(certificate).collect();
        (roots.filter(|it| !it.is_empty()))
            .ok_or_else(|| anyhow!("an authority's file has certificates in PEM, and no key"))
    }
}

impl Client {
    /// Any status but 2xx is a failure.
    pub fn post(&self, json: &[u8]) -> Result<(), String> {
        let mut request = self.agent.post(&self.url).content_type("application/json");
        if let Some(authorization) = &self.authorization {
            request = request.header("authorization", authorization);
        }
        let mut response = request.send(json).map_err(reason)?;
        response.body_mut().with_config().limit(ANSWER_BYTES).read_to_vec().ok();
        match response.status() {
            status if status.is_success() => Ok(()),
            status if status.is_redirection() => {
                Err(format!("it answers {status}, and no redirect is followed"))
            }
            status => Err(format!("it answers {status}")),
        }
    }
}

/// Other errors may quote the URL, or the answer.
fn reason(error: ureq::Error) -> String {
    use ureq::Error::{ConnectionFailed, HostNotFound, Io, Rustls, Timeout};
    match error {
        Io(_) | Timeout(_) | HostNotFound | ConnectionFailed | Rustls(_) => {
            format!("it does not answer ({error})")
        }
        _ => "its answer is not HTTP".into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(url: &str) -> Webhook {
        Webhook { url: url.into(), token: None, authorities: None }
    }

    #[test]
    fn only_the_origin_of_a_url_is_shown() {
        assert_eq!(
            at("https://me:secret@a.test:8443/secret?secret").origin(),
            "https://a.test:8443"
        );
        assert_eq!(at("http://[::1]/secret").origin(), "http://[::1]");
    }

    #[test]
    fn what_cannot_be_tried_is_refused_and_not_quoted() {
        let urls = [
            "secret",
            "ftp://a.test/secret",
            "http:///secret",
            "http://a.test:99999/secret",
            "http://me:secret",
        ];
        let token = |it: &str| Webhook { token: Some(it.into()), ..at("http://a.test") };
        let pem = |url| Webhook { authorities: Some("secret".into()), ..at(url) };
        let others =
            [token(""), token("secret\r\nX: y"), pem("http://a.test"), pem("https://a.test")];
        for webhook in urls.map(at).into_iter().chain(others) {
            let why = webhook.client().err().expect(&webhook.url);
            assert!(!format!("{why:#}").contains("secret"), "{why}");
        }
    }
}
