//! Refusing a put before any of it is sent, if it needs a hard disk that is overloaded.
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
    /// Asks the members. A put of one window is spared that if this node has no hard disk, and its commits
    /// have lately been quick. Those alone say nothing, as a busy hard disk's log may be on flash.
    /// A small put asks only when to refuse the large ones has not been enough.
    pub async fn require_disk_time(&self, key: &Key, size_bytes: u64) -> Result<(), Error> {
        let node = &self.node;
        let asks = match size_bytes > node.config.window_bytes / LARGE_SHARE {
            true => {
                node.admission.commits.is_slow()
                    || size_bytes > node.config.window_bytes
                    || node.has_hard_disk()
            }
            false => node.commits_wait_for_flash(),
        };
        if asks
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
