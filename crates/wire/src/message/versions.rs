//! What nodes say to each other about names that have versions.

use std::time::Duration;

use cairn_store::Stat;
use serde::{Deserialize, Serialize};

use super::{Contents, Refusal, Reply};
use crate::VersionId;

/// Makes a scan of null versions give each name's other versions too.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct VersionScan {
    /// Of the name that the range starts with, only the versions with ids that follow this one.
    pub after: Option<VersionId>,
    /// Whether to leave out what lies beneath a name's current version.
    pub only_current: bool,
}

/// What such a scan has left out after a key. It goes by name, and within a name it takes the null
/// version first, and then the others from the newest down.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Skip {
    /// The older versions of its name.
    Versions,
    /// The later names with its common prefix.
    Names,
    /// Everything, as the page is full.
    Rest,
    /// In a scan of objects, that name and others which show none. Each has only a tombstone or, in a scan of
    /// current versions, a marker on top that is from before the floor. This comes first among a page's skips.
    Hidden,
}

/// The answer about a name's [top](crate::key::top).
#[derive(Debug, Serialize, Deserialize)]
pub struct Top {
    /// Which register that is on this disk.
    pub id: VersionId,
    answer: TopReply,
}

/// The replies that a read can have. A `Reply` in its place could be nested without end.
#[derive(Debug, Serialize, Deserialize)]
enum TopReply {
    Stat(Option<Stat>),
    Opened(Option<Stat>, Option<Contents>),
    Occupied(Stat, Duration),
}

impl Top {
    /// From the reply for the version with this `id`.
    pub fn new(id: VersionId, reply: Reply) -> Result<Self, Refusal> {
        let answer = match reply {
            Reply::Stat(stat) => TopReply::Stat(stat),
            Reply::Opened(stat, contents) => TopReply::Opened(stat, contents),
            Reply::Occupied(stat, wait) => TopReply::Occupied(stat, wait),
            _ => return Err(Refusal::Unreachable),
        };
        Ok(Self { id, answer })
    }

    /// What that version's register holds.
    pub fn stat(&self) -> Option<Stat> {
        match self.answer {
            TopReply::Stat(stat) | TopReply::Opened(stat, _) => stat,
            TopReply::Occupied(stat, _) => Some(stat),
        }
    }

    /// The start of the object, if it was opened.
    pub fn contents(&mut self) -> Option<&mut Contents> {
        let TopReply::Opened(_, contents) = &mut self.answer else { return None };
        contents.as_mut()
    }

    /// The reply that it was made from.
    pub fn into_reply(self) -> Reply {
        match self.answer {
            TopReply::Stat(stat) => Reply::Stat(stat),
            TopReply::Opened(stat, contents) => Reply::Opened(stat, contents),
            TopReply::Occupied(stat, wait) => Reply::Occupied(stat, wait),
        }
    }
}
