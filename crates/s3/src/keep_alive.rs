//! Keeping a client waiting for a long copy.
//!
//! Clients give up on an answer that has not begun within about a minute. So, like Amazon's S3, we
//! then say `200` and send spaces until there is a result to put after them.
//!
//! A client that takes a failed copy for a success may go on to delete the source, and each kind looks
//! for another sign of failure. So a late error has them all. It is whole both as XML and as HTTP: s3fs
//! takes XML that it cannot parse for no error, and at a cut connection AWS CLI 2 exits with 0.
//!
//! The answer declares its length, and is filled up to that with spaces. Chunks would end at any hop
//! that speaks HTTP/1.0, beyond which this node's crash would look like the body's end. A length
//! reaches the client.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE};
use s3s::{Body, HttpResponse};
use tokio::time::timeout;

use crate::text;

/// Nothing may come before it, not even a space.
const DECLARATION: &[u8] = text::XML_DECLARATION.as_bytes();

/// The length of every early answer. By default its spaces last for 11 hours, and then it is silent.
const ANSWER_BYTES: usize = 8 << 10;
/// What is kept of that for the result or the error, whose message is cut at 1 KiB.
const ENDING_BYTES: usize = 4 << 10;

/// In place of `</Error>`. Clients built on Apache Arrow's `object_store` see a failure only by the word
/// `InternalError`. mc takes any element for a result, unless it has a date that cannot be parsed.
const END_OF_LATE_ERROR: &str = "<Note>The status 200 was sent before this error, as with an \
    InternalError.</Note><LastModified>never, as the copy has failed</LastModified></Error>";

/// The answer that `work` gives, which is never silent for longer than `pause`. If its head has
/// gone ahead, `late` gives the XML of the result or the error to follow it.
pub async fn keep_waiting(
    mut work: BoxFuture<'static, HttpResponse>,
    pause: Duration,
    late: impl FnOnce(HttpResponse) -> Result<Bytes, String> + Send + 'static,
) -> HttpResponse {
    if let Ok(response) = timeout(pause, &mut work).await {
        return response;
    }
    let waiting = Some((work, late, ANSWER_BYTES - DECLARATION.len()));
    let rest = stream::unfold(waiting, move |waiting| async move {
        let (mut work, late, left_bytes) = waiting?;
        let response = match timeout(pause, &mut work).await {
            Ok(response) => response,
            Err(_) if left_bytes == ENDING_BYTES => work.await,
            Err(_) => return Some((Bytes::from_static(b" "), Some((work, late, left_bytes - 1)))),
        };
        Some((ending(late(response), left_bytes), None))
    });
    let pieces = stream::iter([Bytes::from_static(DECLARATION)]).chain(rest);
    let frames = pieces.map(|piece| Ok::<_, Infallible>(Frame::data(piece)));
    let mut response = HttpResponse::new(Body::http_body_unsync(StreamBody::new(frames)));
    response.headers_mut().insert(CONTENT_TYPE, text::XML_TYPE);
    response.headers_mut().insert(CONTENT_LENGTH, ANSWER_BYTES.into());
    response
}

/// The spaces come first, so that a client which stops at the XML's end has read the whole body.
fn ending(outcome: Result<Bytes, String>, left_bytes: usize) -> Bytes {
    let xml = outcome.unwrap_or_else(|error| error.replace("</Error>", END_OF_LATE_ERROR).into());
    let xml = xml.strip_prefix(DECLARATION).unwrap_or(&xml);
    [&b" ".repeat(left_bytes.saturating_sub(xml.len()))[..], xml].concat().into()
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use http_body_util::BodyExt;
    use hyper::StatusCode;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_answer_gives_up_its_status_and_is_led_by_spaces() {
        let most = ANSWER_BYTES - ENDING_BYTES - DECLARATION.len();
        for (takes_s, status, spaces) in
            [(9, 201, 0), (11, 200, 0), (45, 200, 3), (99_999, 200, most)]
        {
            let work = tokio::time::sleep(Duration::from_secs(takes_s)).map(|()| {
                let mut response = HttpResponse::new([DECLARATION, b"<Result/>"].concat().into());
                *response.status_mut() = StatusCode::CREATED;
                response
            });
            let late = |response: HttpResponse| Ok(response.body().bytes().unwrap());
            let response = keep_waiting(work.boxed(), Duration::from_secs(10), late).await;
            assert_eq!(response.status(), status);
            let pieces: Vec<_> =
                response.into_body().into_data_stream().map(Result::unwrap).collect().await;
            assert_eq!(pieces.iter().filter(|it| it[..] == *b" ").count(), spaces);
            let width = if status == 200 { ANSWER_BYTES - DECLARATION.len() } else { 0 };
            let result = format!("{:>width$}", "<Result/>");
            assert_eq!(pieces.concat(), [DECLARATION, result.as_bytes()].concat());
        }
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "the answer names no version")]
    async fn known_issue_an_early_answer_names_no_version() {
        const VERSION: &str = "x-amz-version-id";
        let work = tokio::time::sleep(Duration::from_secs(11)).map(|()| {
            let mut response = HttpResponse::new(Body::empty());
            response.headers_mut().insert(VERSION, 1.into());
            response
        });
        let late = |_| Ok(Bytes::new());
        let response = keep_waiting(work.boxed(), Duration::from_secs(10), late).await;
        assert!(response.headers().contains_key(VERSION), "the answer names no version");
    }
}
