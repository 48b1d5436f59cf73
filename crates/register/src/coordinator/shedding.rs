//! Refusing a large put before any of it is sent, if it needs a hard disk that is overloaded.
//!
//! A member cannot refuse the put itself. The others would take it, and that one would fall behind.

use cairn_store::Key;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::message::{Op, Refusal};
use crate::policy::Cost;
use crate::policy::tuning::LARGE_SHARE;
use crate::route::{MAX_SEATS, Route, Seat};
use crate::{Error, Registers};

impl Registers {
    /// Asks the members, unless this node has only flash, and its commits have lately been too quick for
    /// a busy hard disk. With the log on flash they are quick however busy the platters are.
    pub async fn require_disk_time(&self, key: &Key, size_bytes: u64) -> Result<(), Error> {
        let node = &self.node;
        if size_bytes > node.config.window_bytes / LARGE_SHARE
            && (node.admission.commits.is_slow() || (!node.has_only_flash() && cairn_disk::knob!("ask", 1) > 0))
            && let Ok(route) = node.route(key)
            && Box::pin(self.needs_overloaded_disk(&route)).await
        {
            return Err(node.refuse());
        }
        Ok(())
    }

    /// Whether a member refuses, and those that agree are no quorum. One slow disk refuses nobody.
    async fn needs_overloaded_disk(&self, route: &Route) -> bool {
        let node = &self.node;
        let may_answer =
            |&seat: &Seat| !node.health.breaker(route.disks[seat].disk, Cost::Memory).is_tripped();
        let ask = async |seat| (seat, node.ask(route, seat, Op::MayPut).await);
        let mut answers = FuturesUnordered::from_iter(route.seats().filter(may_answer).map(ask));
        let (mut agrees, mut is_refused, limit) =
            ([false; MAX_SEATS], false, node.config.behind_after);
        while let Some(Some((seat, answer))) = node.env.runtime.within(limit, answers.next()).await
        {
            agrees[seat] = answer.is_ok();
            is_refused |= matches!(answer, Err(Refusal::Overloaded));
            if route.is_write_quorum(|seat| agrees[seat]) {
                return false;
            }
        }
        is_refused
    }
}
