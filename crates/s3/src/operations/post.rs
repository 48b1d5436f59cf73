//! Answering a browser's upload, which the guard has made into a put.

use hyper::StatusCode;
use hyper::header::{ETAG, LOCATION};
use s3s::{Body, HttpResponse, S3Result};

use super::Operations;
use super::direct::ObjectRequest;
use crate::guard::{BucketUrl, Success};
use crate::text::{self, encode_component};
use crate::xml_answer::{echoed, xml_answer};

impl Operations {
    pub(super) async fn post_object(&self, request: ObjectRequest<'_>) -> S3Result<HttpResponse> {
        let (bucket, key) = (&request.permit.bucket().name, &*request.key.clone());
        let success: &Success = request.parts.extensions.get().expect("the guard read a form");
        let url: &BucketUrl = request.parts.extensions.get().expect("the guard read a form");
        let headers = self.put_object(request).await?;
        let etag = text::header(&headers, ETAG).unwrap_or_default();
        let mut location = url.of(key);

        let mut response = HttpResponse::new(Body::empty());
        *response.status_mut() = match (&success.redirect, success.status.as_deref()) {
            (Some(place), _) => {
                let place = String::from_utf8_lossy(place.as_bytes());
                let (page, fragment) = place.split_at(place.find('#').unwrap_or(place.len()));
                let joint = if page.contains('?') { '&' } else { '?' };
                let [key, etag] = [key, etag].map(encode_component);
                location = format!("{page}{joint}bucket={bucket}&key={key}&etag={etag}{fragment}");
                StatusCode::SEE_OTHER
            }
            (None, Some("200")) => StatusCode::OK,
            (None, Some("201")) => {
                response = xml_answer("PostResponse", |xml| {
                    xml.content("Location", &location)?;
                    xml.content("Bucket", bucket)?;
                    echoed(key.into()).map_or(Ok(()), |key| xml.content("Key", &key))?;
                    xml.content("ETag", etag)
                });
                StatusCode::CREATED
            }
            (None, _) => StatusCode::NO_CONTENT,
        };
        response.headers_mut().extend(headers);
        response.headers_mut().insert(LOCATION, text::header_value(location));
        Ok(response)
    }
}
