//! An answer that may be there already.

use std::pin::Pin;
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;

use crate::Error;

/// The answer to a request that has been submitted.
pub enum Pending<T> {
    #[doc(hidden)]
    Now(Option<Result<T, Error>>),
    #[doc(hidden)]
    Later { answer: BoxFuture<'static, Result<T, Error>>, accepted: bool },
    /// The store was in use, and has yet to look at it.
    #[doc(hidden)]
    Left(BoxFuture<'static, Self>),
}

impl<T> Pending<T> {
    /// Whether it took effect at once, so that only a crash or a failed disk can undo it. Says no
    /// of a request that has to wait for room or for the index, and never waits for the disk.
    pub async fn is_accepted(&mut self) -> bool {
        if let Self::Left(taken) = self {
            *self = taken.await;
        }
        matches!(self, Self::Now(Some(Ok(_))) | Self::Later { accepted: true, .. })
    }
}

impl<T> Unpin for Pending<T> {}

impl<T> Future for Pending<T> {
    type Output = Result<T, Error>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let pending = self.get_mut();
        loop {
            match pending {
                Self::Now(result) => {
                    return Poll::Ready(result.take().expect("polled after it was ready"));
                }
                Self::Later { answer, .. } => return answer.poll_unpin(context),
                Self::Left(taken) => *pending = ready!(taken.poll_unpin(context)),
            }
        }
    }
}
