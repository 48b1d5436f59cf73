//! The least of an S3 client. It never retries.

use std::time::{Duration, SystemTime};

use cairn::Manifest;
use md5::{Digest, Md5};
use rusty_s3::{Bucket, Credentials, S3Action, UrlStyle};
use ureq::http::{Method, Request, Response};
use ureq::{Agent, Body};

const SIGNED_FOR: Duration = Duration::from_secs(600);

#[derive(Clone)]
pub struct S3 {
    agent: Agent,
    bucket: Bucket,
    credentials: Credentials,
}

impl S3 {
    pub fn new(manifest: &Manifest, node: usize, bucket: &str) -> Self {
        let url = manifest.nodes[node].s3.parse().unwrap();
        // Only there can a creation be repeated, as tests do after a fault.
        let region = manifest.region.replace("us-east-2", "us-east-1");
        Self {
            agent: super::agent(),
            bucket: Bucket::new(url, UrlStyle::Path, bucket.to_owned(), region).unwrap(),
            credentials: Credentials::new(&manifest.access_key, &manifest.secret_key),
        }
    }

    pub fn with_key(self, id: &str, secret: &str) -> Self {
        Self { credentials: Credentials::new(id, secret), ..self }
    }

    pub fn create_public_bucket(&self) -> Result<(), String> {
        let acl = ("x-amz-acl", "public-read");
        let url = signed(self.bucket.create_bucket(&self.credentials), &[acl]);
        body(self.agent.put(url).header(acl.0, acl.1).send_empty()).map(drop)
    }

    pub fn create_bucket(&self) -> Result<(), String> {
        let url = self.bucket.create_bucket(&self.credentials).sign(SIGNED_FOR);
        body(self.agent.put(url.as_str()).send_empty()).map(drop)
    }

    /// Lets the pages of `origin`, and no others, get from the bucket.
    pub fn allow_origin(&self, origin: &str) -> Result<(), String> {
        let rules = format!(
            "<CORSConfiguration><CORSRule><AllowedOrigin>{origin}</AllowedOrigin>\
             <AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>"
        );
        self.configure("cors", &rules)
    }

    /// Puts `xml` as the bucket's `setting`, such as `cors` or `tagging`.
    pub fn configure(&self, setting: &str, xml: &str) -> Result<(), String> {
        body(self.agent.put(self.setting_url(setting)).send(xml)).map(drop)
    }

    /// Where anybody can put that setting.
    pub fn setting_url(&self, setting: &str) -> String {
        let mut action = self.bucket.create_bucket(&self.credentials);
        action.query_mut().insert(setting, "");
        action.sign(SIGNED_FOR).as_str().into()
    }

    /// The status of a HeadBucket.
    pub fn head_bucket(&self) -> Result<u16, String> {
        let url = self.bucket.head_bucket(Some(&self.credentials)).sign(SIGNED_FOR);
        let answer = self.agent.head(url.as_str()).call();
        answer.map(|it| it.status().as_u16()).map_err(|error| error.to_string())
    }

    /// The body of a get of the bucket itself.
    pub fn get_bucket(&self, query: &[(&str, &str)]) -> Result<Vec<u8>, String> {
        body(self.query("", query))
    }

    /// A get with a query. The answer is left as it came.
    pub fn query(&self, key: &str, query: &[(&str, &str)]) -> Result<Response<Body>, ureq::Error> {
        let mut action = self.bucket.get_object(Some(&self.credentials), key);
        query.iter().for_each(|&(name, value)| action.query_mut().insert(name, value));
        self.agent.get(action.sign(SIGNED_FOR).as_str()).call()
    }

    /// Deletes a version for good, past any `GOVERNANCE` retention.
    pub fn delete_version(&self, key: &str, id: &str) -> Result<(), String> {
        let mut action = self.bucket.delete_object(Some(&self.credentials), key);
        action.query_mut().insert("versionId", id);
        let bypass = ("x-amz-bypass-governance-retention", "true");
        body(self.agent.delete(signed(action, &[bypass])).header(bypass.0, bypass.1).call())
            .map(drop)
    }

    pub fn delete_bucket(&self) -> Result<(), String> {
        let url = self.bucket.delete_bucket(&self.credentials).sign(SIGNED_FOR);
        body(self.agent.delete(url.as_str()).call()).map(drop)
    }

    /// The status that a browser gets when it asks whether a page of `origin` may get from the bucket.
    pub fn preflight(&self, origin: &str) -> Result<u16, String> {
        let request = self.agent.options(self.bucket.base_url().as_str()).header("origin", origin);
        let answer = request.header("access-control-request-method", "GET").call();
        answer.map(|it| it.status().as_u16()).map_err(|error| error.to_string())
    }

    /// A presigned URL to put `key` with.
    pub fn put_url(&self, key: &str) -> String {
        self.bucket.put_object(Some(&self.credentials), key).sign(SIGNED_FOR).into()
    }

    pub fn put(&self, key: &str, bytes: &[u8]) -> Result<(), String> {
        body(self.agent.put(self.put_url(key)).send(bytes)).map(drop)
    }

    /// `None` if there is no such key. No such bucket is an error.
    pub fn get(&self, key: &str) -> Result<Option<Vec<u8>>, String> {
        let url = self.bucket.get_object(Some(&self.credentials), key).sign(SIGNED_FOR);
        match body(self.agent.get(url.as_str()).call()) {
            Err(error) if error.contains("<Code>NoSuchKey<") => Ok(None),
            other => other.map(Some),
        }
    }

    /// A request with headers of the caller's, which are signed. The answer is left as it came.
    pub fn send(
        &self,
        method: Method,
        key: &str,
        headers: &[(&str, &str)],
        bytes: &[u8],
    ) -> Result<Response<Body>, ureq::Error> {
        let (bucket, credentials) = (&self.bucket, Some(&self.credentials));
        let url = match method {
            Method::GET => signed(bucket.get_object(credentials, key), headers),
            Method::PUT => signed(bucket.put_object(credentials, key), headers),
            Method::DELETE => signed(bucket.delete_object(credentials, key), headers),
            _ => unimplemented!("{method}"),
        };
        let request = Request::builder().method(method).uri(url);
        let request = headers.iter().fold(request, |it, &(name, value)| it.header(name, value));
        self.agent.run(request.body(bytes).unwrap())
    }

    /// Gives the body of a success.
    fn post(
        &self,
        key: &str,
        query: (&str, &str),
        headers: &[(&str, &str)],
        text: &str,
    ) -> Result<String, String> {
        let url = rusty_s3::signing::sign(
            &SystemTime::now().try_into().unwrap(),
            rusty_s3::Method::Post,
            self.bucket.object_url(key),
            self.credentials.key(),
            self.credentials.secret(),
            None,
            self.bucket.region(),
            SIGNED_FOR.as_secs(),
            std::iter::once(query),
            headers.iter().copied(),
        );
        let request = self.agent.post(url.as_str());
        let request = headers.iter().fold(request, |it, &(name, value)| it.header(name, value));
        let answer = String::from_utf8_lossy(&body(request.send(text))?).into_owned();
        // An answer that is slow begins with 200, whatever follows.
        if answer.contains("<Error>") { Err(answer) } else { Ok(answer) }
    }

    /// Gives the upload's id.
    pub fn create_upload(&self, key: &str) -> Result<String, String> {
        let answer = self.post(key, ("uploads", ""), &[], "")?;
        Ok(answer.split("UploadId>").nth(1).unwrap().trim_end_matches("</").to_owned())
    }

    pub fn put_only_part(&self, key: &str, id: &str, bytes: &[u8]) -> Result<(), String> {
        let url = self.bucket.upload_part(Some(&self.credentials), key, 1, id).sign(SIGNED_FOR);
        body(self.agent.put(url.as_str()).send(bytes)).map(drop)
    }

    /// Names the only part by the ETag of `bytes`, and states their length.
    pub fn complete(&self, key: &str, id: &str, bytes: &[u8]) -> Result<(), String> {
        let (etag, size) = (hex::encode(Md5::digest(bytes)), bytes.len().to_string());
        let list = format!(
            "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>\"{etag}\"</ETag></Part>\
             </CompleteMultipartUpload>"
        );
        self.post(key, ("uploadId", id), &[("x-amz-mp-object-size", &size)], &list).map(drop)
    }

    pub fn delete(&self, key: &str) -> Result<(), String> {
        let url = self.bucket.delete_object(Some(&self.credentials), key).sign(SIGNED_FOR);
        body(self.agent.delete(url.as_str()).call()).map(drop)
    }
}

fn signed<'a>(mut action: impl S3Action<'a>, headers: &[(&'a str, &'a str)]) -> String {
    headers.iter().for_each(|&(name, value)| action.headers_mut().insert(name, value));
    action.sign(SIGNED_FOR).into()
}

/// The body of a success, or what came instead.
pub fn body(response: Result<Response<Body>, ureq::Error>) -> Result<Vec<u8>, String> {
    let mut response = response.map_err(|error| error.to_string())?;
    let body =
        response.body_mut().with_config().read_to_vec().map_err(|error| error.to_string())?;
    match response.status() {
        status if status.is_success() => Ok(body),
        status => Err(format!("{status}: {}", String::from_utf8_lossy(&body))),
    }
}
