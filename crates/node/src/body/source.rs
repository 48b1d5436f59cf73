//! Reading ahead from one replica, under its lease.

use std::collections::VecDeque;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::{BoxFuture, MaybeDone};
use tokio::sync::oneshot;

use crate::Node;
use crate::message::{LeaseId, Op, Refusal, Reply, Response, Window};
use crate::route::{Route, Seat};

/// How many windows are asked for before they are needed.
pub const READ_AHEAD: usize = 2;

/// A replica that has the object open.
pub struct Source {
    pub node: Arc<Node>,
    pub route: Route,
    pub seat: Seat,
    pub lease: LeaseId,
    pub flights: VecDeque<MaybeDone<BoxFuture<'static, Response>>>,
    /// How many of those there may be.
    pub most_flights: usize,
    /// Its disk is known to seek.
    pub seeks: bool,
    /// What follows `flights`.
    pub unasked: Range<u64>,
    /// The lease is renewed until this is dropped.
    pub renewal: Option<oneshot::Sender<()>>,
}

impl Source {
    pub fn new(
        node: &Arc<Node>,
        route: Route,
        seat: Seat,
        lease: LeaseId,
        unasked: Range<u64>,
    ) -> Self {
        Self {
            node: node.clone(),
            route,
            seat,
            lease,
            flights: VecDeque::new(),
            most_flights: READ_AHEAD,
            seeks: false,
            unasked,
            renewal: None,
        }
    }

    pub fn keep_renewing(&mut self) {
        if self.renewal.is_none() {
            self.renewal = Some(self.node.keep_renewing(&self.route, self.seat, self.lease));
        }
    }

    /// The block that has the byte at `offset`.
    pub async fn read_block(&mut self, offset: u64) -> Result<Window, Refusal> {
        let range = offset..offset + 1;
        let read = Op::Read { lease: self.lease, range: range.clone() };
        match self.node.ask_once(&self.route, self.seat, read).await {
            Ok(Reply::Window(window)) if window.covers(&range) => Ok(window),
            // Nothing is learned about the block from a lease that is gone.
            Ok(_) | Err(Refusal::Missing) => Err(Refusal::Unreachable),
            Err(refusal) => Err(refusal),
        }
    }

    pub fn read_ahead(&mut self, context: &mut Context<'_>) {
        while self.flights.len() < self.most_flights && !self.unasked.is_empty() {
            let range = self.node.config.first_window(&self.unasked);
            self.unasked.start = range.end;
            // A body is not polled while its client's socket is full.
            let read =
                self.node.ask_ahead(&self.route, self.seat, Op::Read { lease: self.lease, range });
            self.flights.push_back(MaybeDone::Future(read));
        }
        for flight in &mut self.flights {
            let _ = Pin::new(flight).poll(context);
        }
    }

    pub fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<Response> {
        self.read_ahead(context);
        let Some(first) = self.flights.front_mut() else {
            return Poll::Ready(Err(Refusal::Missing));
        };
        let Some(response) = Pin::new(first).take_output() else { return Poll::Pending };
        self.flights.pop_front();
        self.read_ahead(context);
        Poll::Ready(response)
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        self.node.release(&self.route, self.seat, self.lease);
    }
}
