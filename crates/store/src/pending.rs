//! An answer that may be there already.

use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;

use crate::Error;

/// The answer to a request that has been submitted.
pub enum Pending<T> {
    #[doc(hidden)]
    Now(Option<Result<T, Error>>),
    #[doc(hidden)]
    Later(BoxFuture<'static, Result<T, Error>>),
}

impl<T> Unpin for Pending<T> {}

impl<T> Future for Pending<T> {
    type Output = Result<T, Error>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        match self.get_mut() {
            Self::Now(result) => Poll::Ready(result.take().expect("polled after it was ready")),
            Self::Later(answer) => answer.poll_unpin(context),
        }
    }
}
