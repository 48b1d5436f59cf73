//! Finding which register of a name stands highest on this disk.

use cairn_store::{Handle, Key, Sight, Stat};

use super::Handler;
use crate::entry::counts;
use crate::key;
use crate::message::{Op, Refusal, Reply, Response, Top};

const MOST_PAGE_ENTRIES: usize = 1024;

impl Handler<'_> {
    /// Serves a read of a name's [top](key::top) as one of the register that is there.
    pub(super) async fn serve_top(&self, top: &Key, op: &Op) -> Response {
        let (null, mut sight) = (key::null_of(top), self.prompt_sight());
        if matches!(op, Op::Attest { .. }) {
            self.attest(&null).await?;
            sight = Sight::Latest;
        }
        let (register, stat) = self.top(&null, sight).await?;
        let id = key::version_id(&register);
        let reply = match *op {
            Op::Open { range, opener, .. } => self.open(register, range, opener).await?,
            _ => Reply::Stat(stat),
        };
        // If it has vanished meanwhile, that does not show that the name has nothing.
        let top = Some(Top::new(id, reply)?).filter(|it| it.stat().is_some() || stat.is_none());
        top.map(|it| Reply::Top(Box::new(it))).ok_or(Refusal::Missing)
    }

    /// The highest version or marker of a name that has not been deleted.
    pub(super) async fn highest_live(&self, null: &Key) -> Result<Option<Stat>, Refusal> {
        let (mut rest, mut limit, mut newest) = (key::versions_of(null), 4, None);
        while newest.is_none() && !rest.is_empty() {
            let page = self.replica.store.scan(rest.start, Some(rest.end.clone()), limit).await?;
            newest = page.entries.into_iter().find(|(_, stat)| stat.object.is_some());
            rest.start = page.next.unwrap_or_else(|| rest.end.clone());
            limit = MOST_PAGE_ENTRIES.min(limit * 4);
        }
        let held = self.replica.store.stat_with(null.clone(), self.prompt_sight()).await?;
        let held = held.filter(|it| it.object.is_some()).map(|it| (null.clone(), it));
        let position = |(register, stat): &(Key, Stat)| key::position(register, stat);
        Ok(newest.into_iter().chain(held).max_by_key(position).map(|(_, stat)| stat))
    }

    /// The register and what it holds. If the name has nothing, that is its null version.
    pub async fn top(&self, null: &Key, sight: Sight) -> Result<(Key, Option<Stat>), Refusal> {
        let horizon = self.admit(null, |route| route.horizon).await?;
        let (mut rest, mut newest) = (key::versions_of(null), None);
        while newest.is_none() && !rest.is_empty() {
            let page = self.replica.store.first(rest.clone(), sight).await?;
            newest = page.entries.into_iter().find(|(_, stat)| counts(stat, horizon));
            rest.start = page.next.unwrap_or_else(|| rest.end.clone());
        }
        if let Some((register, _)) = &newest {
            self.replica.gate.before_ack(register).await?;
        }
        // Last, as it also checks that the epoch has lasted.
        let held = self.look_up(null, sight, Handle::stat_with, |stat| stat).await?;
        let newest = newest.map(|(register, stat)| (register, Some(stat)));
        let position =
            |(register, stat): &(Key, Option<Stat>)| stat.map(|it| key::position(register, &it));
        let null = (null.clone(), held);
        Ok(newest.filter(|it| position(it) > position(&null)).unwrap_or(null))
    }
}
