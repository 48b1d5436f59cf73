//! Keeping a client waiting for a long copy.
//!
//! Clients give up on an answer that has not begun within about a minute. So, like Amazon's S3, we
//! then say `200` and send spaces until there is a result to put after them.
//!
//! A client that takes a failed copy for a success may go on to delete the source, and some take any
//! whole XML with `200` for one. So a late error's XML is left open. Its HTTP body is ended all the
//! same: at a cut connection, AWS CLI 2 exits with 0 and JavaScript's SDK 2 hangs. HTTP/1.0, which
//! proxies speak, gets no early answer: it has no chunks, so a crash would look like the body's end.

use std::convert::Infallible;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper::header::CONTENT_TYPE;
use s3s::{Body, HttpResponse};
use tokio::time::timeout;

use crate::text;

/// Nothing may come before it, not even a space.
const DECLARATION: &[u8] = text::XML_DECLARATION.as_bytes();

/// In place of `</Error>`. Clients built on Apache Arrow's `object_store` see a failure only by
/// the word `InternalError`.
const END_OF_LATE_ERROR: &str =
    "<Note>The status 200 was sent before this error, as with an InternalError.</Note>";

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
    let rest = stream::unfold(Some((work, late)), move |waiting| async move {
        let (mut work, late) = waiting?;
        Some(match timeout(pause, &mut work).await {
            Ok(response) => (ending(late(response)), None),
            Err(_) => (Bytes::from_static(b" "), Some((work, late))),
        })
    });
    let pieces = stream::iter([Bytes::from_static(DECLARATION)]).chain(rest);
    let frames = pieces.map(|piece| Ok::<_, Infallible>(Frame::data(piece)));
    let mut response = HttpResponse::new(Body::http_body_unsync(StreamBody::new(frames)));
    response.headers_mut().insert(CONTENT_TYPE, text::XML_TYPE);
    response
}

fn ending(outcome: Result<Bytes, String>) -> Bytes {
    let xml = outcome.unwrap_or_else(|error| error.replace("</Error>", END_OF_LATE_ERROR).into());
    xml.slice_ref(xml.strip_prefix(DECLARATION).unwrap_or(&xml))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use http_body_util::BodyExt;
    use hyper::StatusCode;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_answer_gives_up_its_status_and_is_led_by_spaces() {
        for (takes_s, status, spaces) in [(9, 201, ""), (11, 200, ""), (45, 200, "   ")] {
            let work = tokio::time::sleep(Duration::from_secs(takes_s)).map(|()| {
                let mut response = HttpResponse::new([DECLARATION, b"<Result/>"].concat().into());
                *response.status_mut() = StatusCode::CREATED;
                response
            });
            let late = |response: HttpResponse| Ok(response.body().bytes().unwrap());
            let response = keep_waiting(work.boxed(), Duration::from_secs(10), late).await;
            assert_eq!(response.status(), status);
            let xml = BodyExt::collect(response.into_body()).await.unwrap().to_bytes();
            assert_eq!(xml, [DECLARATION, spaces.as_bytes(), b"<Result/>"].concat());
        }
    }
}
