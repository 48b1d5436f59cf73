//! What a message is, for traces and for the faults of a simulation.

use cairn_map::Change;
use serde::de::DeserializeOwned;
use serde::de::value::StrDeserializer;

use super::{Call, Op, Question, Request, Response, Wire};
use crate::Frame;

/// The steps of the protocol that a simulation aims its faults at.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// A member is asked for its version of a key.
    Vote,
    /// A member is asked for an object.
    Open,
    /// A window of a streamed put is sent.
    Append,
    /// A write is sent.
    Commit,
    /// A member is told to copy a key.
    Pull,
    /// A member is asked what it has of a key that is damaged elsewhere.
    Attest,
    /// A round compares digests.
    Compare,
    /// A round lists keys.
    List,
    /// A node is asked to keep to a history of the map.
    Vow,
    /// A change to the map is on its way.
    Propose,
    /// The registry is to be rebuilt.
    Refound,
}

impl Frame {
    /// Which step a request is, if it is one of those.
    pub fn step(&self) -> Option<Step> {
        Some(match Call::decode(self.clone())?.request {
            Request::Replica(_, Op::Stat { .. } | Op::Reserve { .. } | Op::Unfinished { .. }) => {
                Step::Vote
            }
            Request::Replica(_, Op::Open { .. }) => Step::Open,
            Request::Replica(_, Op::Append { .. }) => Step::Append,
            Request::Replica(_, Op::Commit { .. }) => Step::Commit,
            Request::Replica(_, Op::Pull { .. }) => Step::Pull,
            Request::Replica(_, Op::Attest { .. }) => Step::Attest,
            Request::Vow(_) => Step::Vow,
            Request::Propose(..) => Step::Propose,
            Request::Upkeep(question) => match *question {
                Question::Compare { .. } => Step::Compare,
                Question::List { .. } => Step::List,
                Question::Refound { .. } => Step::Refound,
                _ => return None,
            },
            _ => return None,
        })
    }

    /// A request in words, for traces. It starts with what is asked, such as `Commit` or `Stat`.
    pub fn describe_request(&self) -> Option<String> {
        Some(match Call::decode(self.clone())?.request {
            Request::Replica(target, op) => {
                format!("{op:?} to {} in {}", target.disk, target.epoch)
            }
            Request::Deltas(after) => format!("Deltas after {}", after.epoch),
            Request::Propose(_, changes) => format!("Propose {changes:?}"),
            Request::Vow(landmark) => format!("Vow {}", landmark.epoch),
            Request::Upkeep(question) => format!("{question:?}"),
            Request::MapPiece { offset } => format!("MapPiece from byte {offset}"),
            Request::Clock => "Clock".into(),
            Request::LifecycleDay => "LifecycleDay".into(),
            Request::UploadLifetime => "UploadLifetime".into(),
            Request::TimeLimit => "TimeLimit".into(),
            Request::TimeCount(_) => "TimeCount".into(),
            Request::Compact(through) => format!("Compact through {}", through.epoch),
            Request::Batch(batch) => {
                let each =
                    batch.iter().map(|(at, op)| format!("{op:?} to {} in {}", at.disk, at.epoch));
                Vec::from_iter(each).join(" and ")
            }
        })
    }

    /// Whether the description of some request, to a node or to the registry, starts with `name`.
    /// Tests that pick requests by name check this, so that a rename cannot leave them picking none.
    pub fn is_request_name(name: &str) -> bool {
        is_variant::<Op>(name)
            || is_variant::<Request>(name)
            || is_variant::<Question>(name)
            || is_variant::<cairn_map::registry::Call>(name)
    }

    /// The same, for a kind of change to the map.
    pub fn is_change_name(name: &str) -> bool {
        is_variant::<Change>(name)
    }

    /// A response in words, for traces.
    pub fn describe_response(&self) -> Option<String> {
        Response::decode(self.clone()).map(|response| format!("{response:?}"))
    }
}

/// Serde knows the names of an enum's variants, and tells an unknown one from one that lacks fields.
fn is_variant<T: DeserializeOwned>(name: &str) -> bool {
    let parsed = T::deserialize(StrDeserializer::<serde::de::value::Error>::new(name));
    !parsed.is_err_and(|error| error.to_string().starts_with("unknown variant"))
}
