//! Linearizability, checked as a history unfolds.
//!
//! A state that held its history would differ from every state that was reached another way. This
//! holds only what the history leaves possible: each way in which a single register could have
//! produced it. It knows nothing of versions.

pub(crate) const MAX_CLIENTS: usize = 4;

/// One bit for each client.
type Clients = u8;

/// What a get can return.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Value {
    /// There is no such key.
    Absent,
    /// What every member holds at the start.
    Initial,
    /// What this client put.
    Of(u8),
}

/// What a request does to the register.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Operation {
    pub writes: Option<Value>,
    /// It takes effect only while the register has this.
    pub expects: Option<Expected>,
}

/// What a conditional write demands.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Expected {
    Exactly(Value),
    Present,
}

impl Operation {
    pub fn applies_to(self, value: Value) -> bool {
        self.expects.is_none_or(|expected| match expected {
            Expected::Exactly(it) => it == value,
            Expected::Present => value != Value::Absent,
        })
    }
}

/// One way in which things may stand.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Possibility {
    value: Value,
    /// For each open request that has taken effect, the value just after it did.
    effects: [Option<Value>; MAX_CLIENTS],
    /// The open writes over which an earlier, failed one has taken effect. They must fail too.
    overwritten: Clients,
}

impl Possibility {
    fn in_effect(&self) -> Clients {
        (0..MAX_CLIENTS).filter(|&client| self.effects[client].is_some()).map(|it| 1 << it).sum()
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Register {
    open: [Option<Operation>; MAX_CLIENTS],
    /// For each write that has failed, the writes that began afterwards.
    failed: [Option<Clients>; MAX_CLIENTS],
    /// Sorted, and closed under further open requests taking effect.
    possibilities: Vec<Possibility>,
}

impl Register {
    pub fn new(value: Value) -> Self {
        let start = Possibility { value, effects: [None; MAX_CLIENTS], overwritten: 0 };
        Self { open: [None; MAX_CLIENTS], failed: [None; MAX_CLIENTS], possibilities: vec![start] }
    }

    pub fn begin(&mut self, client: usize, operation: Operation) {
        self.open[client] = Some(operation);
        if operation.writes.is_some() {
            self.failed.iter_mut().flatten().for_each(|later| *later |= 1 << client);
        }
        let mut explored = 0;
        while let Some(&before) = self.possibilities.get(explored) {
            explored += 1;
            for (client, operation) in self.open.iter().enumerate() {
                let (Some(operation), None) = (operation, before.effects[client]) else { continue };
                if !operation.applies_to(before.value) {
                    continue;
                }
                let mut after = before;
                after.value = operation.writes.unwrap_or(before.value);
                after.effects[client] = Some(after.value);
                after.overwritten |= self.failed[client].unwrap_or(0) & before.in_effect();
                if !self.possibilities.contains(&after) {
                    self.possibilities.push(after);
                }
            }
        }
        self.possibilities.sort_unstable();
    }

    /// A write that fails stays open. It may take effect at any time, but not over a write that
    /// begins later and is acknowledged.
    pub fn fail(&mut self, client: usize) {
        self.failed[client] = Some(0);
    }

    /// Ends a conditional write that did nothing, because it has just found `value`.
    pub fn refuse(&mut self, client: usize, value: Value) {
        self.possibilities.retain(|possibility| possibility.effects[client].is_none());
        self.begin(client, Operation { writes: None, expects: None });
        self.end(client, Some(value));
    }

    /// Ends a write that says that it did nothing, and never will.
    pub fn withdraw(&mut self, client: usize) {
        self.possibilities.retain(|possibility| possibility.effects[client].is_none());
        self.end(client, None);
    }

    /// Ends a request that wrote or read `value`, or with `None` one that is known to have had no
    /// further effect.
    pub fn end(&mut self, client: usize, value: Option<Value>) {
        (self.open[client], self.failed[client]) = (None, None);
        self.possibilities.retain_mut(|possibility| {
            let effect = possibility.effects[client].take();
            value.is_none() || (effect == value && possibility.overwritten & 1 << client == 0)
        });
        for earlier in 0..MAX_CLIENTS {
            if value.is_some() && self.failed[earlier].is_some_and(|it| it & 1 << client != 0) {
                self.end(earlier, None);
            }
        }
        self.possibilities.sort_unstable();
        self.possibilities.dedup();
    }

    pub fn is_linearizable(&self) -> bool {
        !self.possibilities.is_empty()
    }

    /// Whether a get that began and ended now could return `value`.
    pub fn allows(&self, value: Value) -> bool {
        self.possibilities.iter().any(|possibility| possibility.value == value)
    }
}

/// What a client asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, clap::ValueEnum)]
pub enum Request {
    /// Reads the key.
    Get,
    /// Writes a value that nobody else does.
    Put,
    /// Writes a tombstone.
    Delete,
    /// Reads the key from one member.
    GetAlone,
    /// No client's: a member asks its peers whether its version is committed.
    Settle,
}

impl Request {
    /// Whether `alone.rs` carries it out.
    pub(crate) fn is_lone(self) -> bool {
        matches!(self, Self::GetAlone | Self::Settle)
    }

    pub(crate) fn operation(self, client: usize) -> Operation {
        Operation { writes: self.writes(client), expects: None }
    }

    pub(crate) fn writes(self, client: usize) -> Option<Value> {
        match self {
            Self::Get | Self::GetAlone | Self::Settle => None,
            Self::Put => Some(Value::Of(client as u8)),
            Self::Delete => Some(Value::Absent),
        }
    }
}

#[cfg(test)]
mod tests {
    use stateright::semantics::register::{self, RegisterOp, RegisterRet};
    use stateright::semantics::{ConsistencyTester, LinearizabilityTester};

    use super::*;

    type Tester = LinearizabilityTester<usize, register::Register<Value>>;

    /// Extends a history in every way, and counts the histories that are rejected.
    fn compare(requests: [Request; 4], begun: usize, ours: &Register, theirs: &Tester) -> usize {
        assert_eq!(ours.is_linearizable(), theirs.is_consistent(), "{theirs:?}");
        if !ours.is_linearizable() {
            return 1;
        }
        let mut rejected = 0;
        if let Some(&request) = requests.get(begun) {
            let (mut ours, mut theirs) = (ours.clone(), theirs.clone());
            ours.begin(begun, request.operation(begun));
            let op = request.writes(begun).map_or(RegisterOp::Read, RegisterOp::Write);
            theirs.on_invoke(begun, op).unwrap();
            rejected += compare(requests, begun + 1, &ours, &theirs);
        }
        for client in (0..begun).filter(|&client| ours.open[client].is_some()) {
            let readable = [Value::Absent, Value::Initial, Value::Of(0), Value::Of(1)];
            let written = requests[client].writes(client);
            for value in written.map_or(readable.to_vec(), |value| vec![value]) {
                let (mut ours, mut theirs) = (ours.clone(), theirs.clone());
                ours.end(client, Some(value));
                let result = written.map_or(RegisterRet::ReadOk(value), |_| RegisterRet::WriteOk);
                theirs.on_return(client, result).unwrap();
                rejected += compare(requests, begun, &ours, &theirs);
            }
        }
        rejected
    }

    #[test]
    fn it_agrees_with_staterights_own_checker_on_every_short_history() {
        use Request::{Delete, Get, Put};
        for requests in [[Put, Put, Get, Get], [Get, Put, Delete, Get], [Put, Get, Get, Delete]] {
            let theirs = Tester::new(register::Register(Value::Initial));
            assert!(compare(requests, 0, &Register::new(Value::Initial), &theirs) > 0);
        }
    }
}
