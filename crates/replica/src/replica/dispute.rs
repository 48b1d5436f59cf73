//! Marking a value as [disputed](Version::disputed).

use cairn_disk::Priority;
use cairn_store::{Header, Key, Span, Stat, Version};

use super::{Handler, Replica};
use crate::floors::dispute_notice;
use crate::message::{Refusal, Reply, Response};

impl Replica {
    /// The version under which this disk is to store a copy of a value.
    pub(super) async fn version_of_copy(
        &self,
        key: &Key,
        version: Version,
    ) -> Result<Version, Refusal> {
        Ok(self.reported(key, version, self.floors.judge(key, version).await?()))
    }

    /// Gives `judged`, and tells an operator which key to look at if that begins a dispute.
    pub fn reported(&self, key: &Key, offered: Version, judged: Version) -> Version {
        if judged != offered {
            tracing::warn!(path = "disputed", "{}", dispute_notice(&self.node.map(), key));
        }
        judged
    }
}

impl Handler<'_> {
    /// The new entry takes over the bytes of the old. Nothing happens if that has been replaced.
    pub async fn dispute(&self, key: Key, version: Version) -> Response {
        let store = &self.replica.store;
        let Some(Stat { object: Some(object), .. }) =
            self.stat(&key).await?.filter(|it| it.version == version)
        else {
            return Ok(Reply::Done);
        };
        let disputed = self.replica.reported(&key, version, version.disputed());
        let written = if object.damaged {
            self.replica.report_damage(key.clone());
            let (to, from) = ((key.clone(), disputed), (key.clone(), version));
            self.admit(&key, |_| store.link_as_it_is(to, from)).await?
        } else {
            let reader = store.open(key.clone()).await?.ok_or(Refusal::Missing)?;
            let span = Span { range: 0..0, metadata: true, priority: Priority::Background };
            let metadata = reader.read(span).await?.metadata.unwrap_or_default();
            let (attributes, parts) = (object.attributes, vec![(key.clone(), version)]);
            let header = Header { key: key.clone(), version: disputed, attributes, metadata };
            self.admit(&key, |_| store.link_when_full(header, parts)).await?
        };
        written.await?;
        self.replica.gate.before_ack(&key).await?;
        Ok(Reply::Done)
    }
}
