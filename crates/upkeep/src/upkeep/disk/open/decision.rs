//! What follows from the facts about a disk of this cluster. Nothing here reads a map or makes a call.

use cairn_map::NodeId;

/// What the disk, its node and the map say.
#[derive(Debug, Clone, Copy)]
pub struct Facts {
    pub history: History,
    /// Whether an operator has asked for the drive to be formatted in this attempt.
    pub may_format: bool,
    /// The count in its [stamp](crate::recovery::Stamp), unless the index has lost that.
    pub stamp: Option<u64>,
    pub flush_count: u64,
    /// Whether its node has noted a higher one.
    pub has_lost_flushes: bool,
    pub entry: Entry,
}

/// How the disk's history of the map relates to the registry's.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum History {
    Admitted,
    Diverged,
    /// It has diverged, an operator has been told so, and the map does not count on it.
    GivenUp,
}

/// What the map says of the disk.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Entry {
    /// It is lost, or not in the map.
    Gone,
    OfAnotherNode(NodeId),
    /// It is this node's, and has reported this stamp. It may have stopped cleanly, at this flush count.
    Own {
        stamp: u64,
        stopped: Option<u64>,
    },
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Decision {
    Open,
    /// It lacks writes that it had flushed. It opens once the map says so, and then catches up.
    OpenAsOld,
    /// It is recorded as lost, and hands over its keys.
    Retire,
    /// It hands over its keys, and waits to be put back into that node.
    Return(NodeId),
    /// It neither serves nor hands over.
    LeaveAlone,
    /// It is formatted without handing over.
    Replace,
}

pub(super) fn decide(facts: &Facts) -> Decision {
    match (facts.history, facts.stamp, facts.entry) {
        (History::GivenUp, ..) if facts.may_format => Decision::Replace,
        (History::GivenUp | History::Diverged, ..) => Decision::LeaveAlone,
        (History::Admitted, None, _) | (History::Admitted, _, Entry::Gone) => Decision::Retire,
        (History::Admitted, _, Entry::OfAnotherNode(node)) => Decision::Return(node),
        (History::Admitted, Some(found), Entry::Own { stamp, stopped }) => {
            match facts.has_lost_flushes || stopped > Some(facts.flush_count) || found < stamp {
                true => Decision::OpenAsOld,
                false => Decision::Open,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Decision::{LeaveAlone, Open, OpenAsOld, Replace, Retire, Return};
    use super::Entry::{Gone, OfAnotherNode, Own};
    use super::History::{Admitted, Diverged, GivenUp};
    use super::*;

    const SOUND: Facts = Facts {
        history: Admitted,
        may_format: false,
        stamp: Some(5),
        flush_count: 70,
        has_lost_flushes: false,
        entry: Own { stamp: 5, stopped: Some(70) },
    };

    #[test]
    fn each_kind_of_disk_gets_its_decision() {
        let (crashed, other) = (Own { stamp: 5, stopped: None }, NodeId(2));
        // With and without an operator's request to format it.
        let table = [
            (SOUND, Open, Open),
            (Facts { entry: crashed, flush_count: 1, ..SOUND }, Open, Open),
            // It opened, and crashed before the map heard of that.
            (Facts { stamp: Some(6), flush_count: 71, ..SOUND }, Open, Open),
            // Each sign of a roll-back is enough by itself.
            (Facts { stamp: Some(4), ..SOUND }, OpenAsOld, OpenAsOld),
            (Facts { flush_count: 69, ..SOUND }, OpenAsOld, OpenAsOld),
            (Facts { entry: crashed, has_lost_flushes: true, ..SOUND }, OpenAsOld, OpenAsOld),
            (Facts { stamp: None, ..SOUND }, Retire, Retire),
            (Facts { entry: Gone, ..SOUND }, Retire, Retire),
            (Facts { entry: OfAnotherNode(other), stamp: None, ..SOUND }, Retire, Retire),
            (Facts { entry: OfAnotherNode(other), ..SOUND }, Return(other), Return(other)),
            // To retire is to hand over, which would mix two histories.
            (Facts { history: Diverged, ..SOUND }, LeaveAlone, LeaveAlone),
            (Facts { history: Diverged, stamp: None, ..SOUND }, LeaveAlone, LeaveAlone),
            (Facts { history: Diverged, entry: Gone, ..SOUND }, LeaveAlone, LeaveAlone),
            (Facts { history: GivenUp, entry: Gone, ..SOUND }, Replace, LeaveAlone),
            (Facts { history: GivenUp, entry: Gone, stamp: None, ..SOUND }, Replace, LeaveAlone),
        ];
        for (facts, with, without) in table {
            assert_eq!(decide(&Facts { may_format: true, ..facts }), with, "{facts:?}");
            assert_eq!(decide(&facts), without, "{facts:?}");
        }
    }
}
