//! Keeping a client waiting for a long copy.
//!
//! Clients give up on an answer that has not begun within about a minute. So, like Amazon's S3, we
//! then say `200` and send spaces until there is a result, or an `<Error>`, to put after them.
//!
//! A client that takes a failed copy for a success may go on to delete the source. So a late error
//! has [`END_OF_LATE_ERROR`], and HTTP/1.0, which proxies speak, gets no early answer: it has no
//! chunks, so a body that a crash cuts short would look complete.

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

/// Some clients, such as those built on Apache Arrow's `object_store`, take a `200` for a failure
/// only if its body has the word `InternalError`. The others go by the code, which stays true.
pub const END_OF_LATE_ERROR: &str =
    "<Note>The status 200 was sent before this error, as with an InternalError.</Note></Error>";

/// The answer that `work` gives, which is never silent for longer than `pause`. If its head has
/// gone ahead, `late` gives the XML to follow it.
pub async fn keep_waiting(
    mut work: BoxFuture<'static, HttpResponse>,
    pause: Duration,
    late: impl FnOnce(HttpResponse) -> Bytes + Send + 'static,
) -> HttpResponse {
    if let Ok(response) = timeout(pause, &mut work).await {
        return response;
    }
    let rest = stream::unfold(Some((work, late)), move |waiting| async move {
        let (mut work, late) = waiting?;
        Some(match timeout(pause, &mut work).await {
            Ok(response) => {
                let xml = late(response);
                (xml.slice_ref(xml.strip_prefix(DECLARATION).unwrap_or(&xml)), None)
            }
            Err(_) => (Bytes::from_static(b" "), Some((work, late))),
        })
    });
    let pieces = stream::iter([Bytes::from_static(DECLARATION)]).chain(rest);
    let frames = pieces.map(|piece| Ok::<_, Infallible>(Frame::data(piece)));
    let mut response = HttpResponse::new(Body::http_body_unsync(StreamBody::new(frames)));
    response.headers_mut().insert(CONTENT_TYPE, text::XML_TYPE);
    response
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use http_body_util::BodyExt;
    use hyper::StatusCode;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_slow_answer_gives_up_its_status_and_is_led_by_spaces() {
        for (takes_s, status, spaces) in [(9, 404, ""), (11, 200, ""), (45, 200, "   ")] {
            let work = tokio::time::sleep(Duration::from_secs(takes_s)).map(|()| {
                let mut response = HttpResponse::new([DECLARATION, b"<Error/>"].concat().into());
                *response.status_mut() = StatusCode::NOT_FOUND;
                response
            });
            let late = |response: HttpResponse| response.body().bytes().unwrap();
            let response = keep_waiting(work.boxed(), Duration::from_secs(10), late).await;
            assert_eq!(response.status(), status);
            let xml = BodyExt::collect(response.into_body()).await.unwrap().to_bytes();
            assert_eq!(xml, [DECLARATION, spaces.as_bytes(), b"<Error/>"].concat());
        }
    }
}
