//! The operations that nearly all requests are for, which go round `s3s`.
//!
//! They have no XML. All that `s3s` would do is fill in a struct with dozens of fields that the
//! guard has already refused. Three rare ones come this way too, because `s3s` gets them wrong.

use std::borrow::Cow;
use std::sync::Arc;

use cairn_port::Connection;
use hyper::StatusCode;
use hyper::http::request::Parts;
use percent_encoding::percent_decode_str;
use s3s::path::check_key;
use s3s::{Body, HttpResponse, S3Result, s3_error};

use super::Operations;
use super::versioning::{Place, address};
use crate::guard::{Operation, Permit};

/// An admitted request for one object.
pub struct ObjectRequest<'a> {
    pub permit: &'a Permit,
    pub key: Cow<'a, str>,
    pub parts: &'a Parts,
}

impl<'a> ObjectRequest<'a> {
    fn new(permit: &'a Permit, parts: &'a Parts) -> S3Result<Self> {
        let names = parts.uri.path().strip_prefix('/').and_then(|path| path.split_once('/'));
        let (_, key) = names.ok_or_else(|| s3_error!(InvalidURI))?;
        let key = percent_decode_str(key).decode_utf8().map_err(|_| s3_error!(InvalidURI))?;
        check_key(&key)
            .then_some(Self { permit, key, parts })
            .ok_or_else(|| s3_error!(KeyTooLongError))
    }

    /// The value of `name` in its query.
    pub fn parameter(&self, name: &str) -> Option<Cow<'a, str>> {
        parameter(self.parts, name)
    }

    /// Its object, or the version of that which it names.
    pub fn place(&self) -> S3Result<Place<'_>> {
        Ok(Place::new(self.permit, address(&self.key, self.parameter("versionId").as_deref())?))
    }
}

/// The value of `name` in a request's query.
pub fn parameter<'a>(parts: &'a Parts, name: &str) -> Option<Cow<'a, str>> {
    let mut all = form_urlencoded::parse(parts.uri.query()?.as_bytes());
    all.find_map(|(found, value)| (found == name).then_some(value))
}

impl Operations {
    /// `None` if the operation is one that is left to `s3s`.
    pub async fn answer_directly(
        &self,
        operation: &Operation,
        permit: &Permit,
        parts: &Parts,
        connection: &Arc<Connection>,
    ) -> S3Result<Option<HttpResponse>> {
        let request = || ObjectRequest::new(permit, parts);
        let mut response = HttpResponse::new(Body::empty());
        match operation.name {
            "GetObject" => {
                (*response.headers_mut(), *response.body_mut()) =
                    self.get_object(request()?, connection).await?;
            }
            "HeadObject" => {
                *response.headers_mut() = self.head_object(request()?, connection).await?
            }
            "PutObject" => *response.headers_mut() = self.put_object(request()?).await?,
            "DeleteObject" => {
                *response.headers_mut() = self.delete_object(request()?).await?;
                *response.status_mut() = StatusCode::NO_CONTENT;
            }
            "PostObject" => response = Box::pin(self.post_object(request()?)).await?,
            "GetObjectAttributes" => {
                response = Box::pin(self.get_object_attributes(request()?)).await?;
            }
            "ListObjectVersions" => {
                response = Box::pin(self.list_object_versions(permit, parts)).await?;
            }
            _ => return Ok(None),
        }
        Ok(Some(response))
    }
}
