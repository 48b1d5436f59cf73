//! Calls to admin endpoints.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use serde::de::DeserializeOwned;
use ureq::http::Response;
use ureq::{Agent, Body};

use crate::admin::api::{
    COMMANDS_PATH, Command, Done, LOCATE_PATH, Location, ObjectName, STATUS_PATH, Status,
    VERIFY_PATH, Verification,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const QUESTION_TIMEOUT: Duration = Duration::from_secs(20);
const COMMAND_TIMEOUT: Duration = Duration::from_secs(120);
/// The status of a thousand nodes is a few megabytes.
const LONGEST_ANSWER_BYTES: u64 = 256 << 20;

/// The admin endpoint of one node. Its calls block.
pub struct AdminClient {
    url: String,
    authorization: String,
}

impl AdminClient {
    /// `url` is like `http://10.0.0.1:9001`.
    pub fn new(url: &str, token: &str) -> Self {
        Self { url: url.into(), authorization: format!("Bearer {token}") }
    }

    /// The text at a path that needs no token, or why it was refused.
    pub fn text(&self, path: &str) -> Result<String> {
        self.read(agent(QUESTION_TIMEOUT).get(format!("{}{path}", self.url)).call())
    }

    /// The cluster, as this node sees it.
    pub fn status(&self) -> Result<Status> {
        let request = agent(QUESTION_TIMEOUT).get(format!("{}{STATUS_PATH}", self.url));
        self.parse(request.header("authorization", &self.authorization).call())
    }

    pub(crate) fn locate(&self, name: &ObjectName) -> Result<Location> {
        let request = agent(QUESTION_TIMEOUT).get(format!("{}{LOCATE_PATH}", self.url));
        let request = request.query("bucket", &name.bucket).query("key", &name.key);
        self.parse(request.header("authorization", &self.authorization).call())
    }

    pub(crate) fn report(&self, verification: &Verification) -> Result<()> {
        let request = agent(CONNECT_TIMEOUT).post(format!("{}{VERIFY_PATH}", self.url));
        self.read(request.header("authorization", &self.authorization).send_json(verification))
            .map(drop)
    }

    /// Has the node carry out `command`.
    pub fn execute(&self, command: &Command) -> Result<Done> {
        let request = agent(COMMAND_TIMEOUT).post(format!("{}{COMMANDS_PATH}", self.url));
        self.parse(request.header("authorization", &self.authorization).send_json(command))
    }

    fn parse<T: DeserializeOwned>(
        &self,
        response: Result<Response<Body>, ureq::Error>,
    ) -> Result<T> {
        Ok(serde_json::from_str(&self.read(response)?)?)
    }

    fn read(&self, response: Result<Response<Body>, ureq::Error>) -> Result<String> {
        let mut response =
            response.map_err(|error| anyhow!("{} does not answer ({error})", self.url))?;
        let text =
            response.body_mut().with_config().limit(LONGEST_ANSWER_BYTES).read_to_string()?;
        if !response.status().is_success() {
            bail!("{}", text.trim_end());
        }
        Ok(text)
    }
}

fn agent(timeout: Duration) -> Agent {
    // A proxy from the environment would be shown the token.
    let config = Agent::config_builder().proxy(None).max_redirects(0).http_status_as_error(false);
    config.timeout_connect(Some(CONNECT_TIMEOUT)).timeout_global(Some(timeout)).build().new_agent()
}
