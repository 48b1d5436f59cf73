//! Linearizability, checked as a history unfolds.
//!
//! A state that held its history would differ from every state that was reached another way. This
//! holds only what the history leaves possible: each way in which a single register could have
//! produced it. It knows nothing of versions.

use crate::Request;

pub(crate) const MAX_CLIENTS: usize = 4;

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

/// One way in which things may stand.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Possibility {
    value: Value,
    /// For each open request that has taken effect, the value just after it did.
    effects: [Option<Value>; MAX_CLIENTS],
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) struct Register {
    open: [Option<Request>; MAX_CLIENTS],
    /// Sorted, and closed under further open requests taking effect.
    possibilities: Vec<Possibility>,
}

impl Register {
    pub fn new() -> Self {
        let start = Possibility { value: Value::Initial, effects: [None; MAX_CLIENTS] };
        Self { open: [None; MAX_CLIENTS], possibilities: vec![start] }
    }

    pub fn begin(&mut self, client: usize, request: Request) {
        self.open[client] = Some(request);
        let mut explored = 0;
        while let Some(&before) = self.possibilities.get(explored) {
            explored += 1;
            for (client, request) in self.open.iter().enumerate() {
                let (Some(request), None) = (request, before.effects[client]) else { continue };
                let mut after = before;
                after.value = request.writes(client).unwrap_or(before.value);
                after.effects[client] = Some(after.value);
                if !self.possibilities.contains(&after) {
                    self.possibilities.push(after);
                }
            }
        }
        self.possibilities.sort_unstable();
    }

    /// Ends a request that wrote or read `value`, or a get that gave an error. A write that fails
    /// is never ended: it may take effect at any time.
    pub fn end(&mut self, client: usize, value: Option<Value>) {
        self.open[client] = None;
        self.possibilities.retain_mut(|possibility| {
            let effect = possibility.effects[client].take();
            value.is_none() || effect == value
        });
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
            ours.begin(begun, request);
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
            assert!(compare(requests, 0, &Register::new(), &theirs) > 0);
        }
    }
}
