//! The registry's calls as values, so that they can be queued, logged or sent over a network.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Error, Position, Registry, Reply, Report, Run, RunId, Snapshot, State, Tail};
use crate::NodeId;

/// One call of the [`Registry`] method of the same name.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the methods say it all")]
pub enum Call {
    Found { replacing: Option<Position>, snapshot: Snapshot },
    Append { after: Position, delta: Bytes },
    Read { after: Option<Position> },
    Watch { after: Position },
    Compact { snapshot: Snapshot },
    Campaign { node: NodeId, term: Duration },
    Resign { node: NodeId },
    Report { node: NodeId, replacing: Option<u64>, body: Option<Bytes> },
    Reports { node: Option<NodeId> },
    Run,
    Vouch { run: RunId },
}

impl Call {
    /// Whether it must be durable before it is answered.
    pub fn must_be_saved(&self) -> bool {
        matches!(
            self,
            Self::Found { .. } | Self::Append { .. } | Self::Compact { .. } | Self::Report { .. }
        )
    }
}

/// What a [`Call`] that succeeds gives.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Answer {
    /// Nothing but that.
    Done,
    /// The new head.
    Appended(Position),
    /// What was read or watched for.
    Tail(Tail),
    /// Who holds the lease.
    Holder(NodeId),
    /// The reports asked for.
    Reports(Vec<Report>),
    /// The present run.
    Run(Run),
}

impl State {
    /// Carries out `call`. A watch does not wait: that is up to whoever has a clock.
    pub fn execute(&mut self, call: Call, now: Duration) -> Result<Answer, Error> {
        match call {
            Call::Append { after, delta } => {
                return self.append(after, delta).map(Answer::Appended);
            }
            Call::Read { after } => return self.read(after).map(Answer::Tail),
            Call::Watch { after } => return self.read(Some(after)).map(Answer::Tail),
            Call::Campaign { node, term } => {
                return Ok(Answer::Holder(self.campaign(node, term, now)));
            }
            Call::Reports { node } => return Ok(Answer::Reports(self.reports(node))),
            Call::Run => return Ok(Answer::Run(self.run())),
            Call::Vouch { run } => self.vouch(run)?,
            Call::Found { replacing, snapshot } => self.found(replacing, snapshot)?,
            Call::Compact { snapshot } => self.compact(snapshot)?,
            Call::Resign { node } => self.resign(node),
            Call::Report { node, replacing, body } => self.report(node, replacing, body)?,
        }
        Ok(Answer::Done)
    }
}

/// Anything that gets [`Call`]s to a [`State`]. It is thereby a [`Registry`].
pub trait Service: Send + Sync + 'static {
    /// Carries out `call`, as the method of its name would.
    fn call(&self, call: Call) -> Reply<'_, Answer>;
}

macro_rules! ask {
    ($service:expr, $call:expr, $answer:pat => $value:expr) => {
        Box::pin(async move {
            match $service.call($call).await? {
                $answer => Ok($value),
                _ => Err(Error::Unavailable("it answered another question".into())),
            }
        })
    };
}

impl<S: Service> Registry for S {
    fn found(&self, replacing: Option<Position>, snapshot: Snapshot) -> Reply<'_, ()> {
        ask!(self, Call::Found { replacing, snapshot }, Answer::Done => ())
    }

    fn append(&self, after: Position, delta: Bytes) -> Reply<'_, Position> {
        ask!(self, Call::Append { after, delta }, Answer::Appended(head) => head)
    }

    fn read(&self, after: Option<Position>) -> Reply<'_, Tail> {
        ask!(self, Call::Read { after }, Answer::Tail(tail) => tail)
    }

    fn watch(&self, after: Position) -> Reply<'_, Tail> {
        ask!(self, Call::Watch { after }, Answer::Tail(tail) => tail)
    }

    fn compact(&self, snapshot: Snapshot) -> Reply<'_, ()> {
        ask!(self, Call::Compact { snapshot }, Answer::Done => ())
    }

    fn campaign(&self, node: NodeId, term: Duration) -> Reply<'_, NodeId> {
        ask!(self, Call::Campaign { node, term }, Answer::Holder(holder) => holder)
    }

    fn resign(&self, node: NodeId) -> Reply<'_, ()> {
        ask!(self, Call::Resign { node }, Answer::Done => ())
    }

    fn report(&self, node: NodeId, replacing: Option<u64>, body: Option<Bytes>) -> Reply<'_, ()> {
        ask!(self, Call::Report { node, replacing, body }, Answer::Done => ())
    }

    fn reports(&self, node: Option<NodeId>) -> Reply<'_, Vec<Report>> {
        ask!(self, Call::Reports { node }, Answer::Reports(reports) => reports)
    }

    fn run(&self) -> Reply<'_, Run> {
        ask!(self, Call::Run, Answer::Run(run) => run)
    }

    fn check_run(&self) -> Reply<'_, Run> {
        self.run()
    }

    fn vouch(&self, run: RunId) -> Reply<'_, ()> {
        ask!(self, Call::Vouch { run }, Answer::Done => ())
    }
}
