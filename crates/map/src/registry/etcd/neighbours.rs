//! Whether other programs use the same etcd. Compaction would take their history too.

use prost::Message;

use super::Etcd;
use super::layout::Layout;
use crate::registry::Error;

/// Who else uses an etcd. Other clusters of Cairn do not count, as they need no history.
#[derive(Debug, PartialEq, Eq)]
pub enum Neighbours {
    /// Nobody.
    None,
    /// Whoever wrote this key.
    Key(String),
    /// Access control keeps this client from knowing.
    Hidden,
}

/// Like [`Range`](super::messages::Range), for keys that need not be text.
#[derive(Clone, PartialEq, Message)]
struct FirstKey {
    #[prost(bytes = "vec", tag = "1")]
    from: Vec<u8>,
    /// A zero byte for no end.
    #[prost(bytes = "vec", tag = "2")]
    end: Vec<u8>,
    #[prost(int64, tag = "3")]
    limit: i64,
    #[prost(bool, tag = "8")]
    keys_only: bool,
}

#[derive(Clone, PartialEq, Message)]
struct Found {
    #[prost(message, repeated, tag = "2")]
    pairs: Vec<Pair>,
}

#[derive(Clone, PartialEq, Message)]
struct Pair {
    #[prost(bytes = "vec", tag = "1")]
    key: Vec<u8>,
}

impl Etcd {
    /// Takes a few reads for each cluster of Cairn that is there.
    pub async fn neighbours(&self) -> Result<Neighbours, Error> {
        let mut from = vec![0];
        loop {
            let first = FirstKey { from, end: vec![0], limit: 1, keys_only: true };
            let found = self.client.call_if_allowed("/etcdserverpb.KV/Range", first).await?;
            let Some(Found { pairs }) = found else { return Ok(Neighbours::Hidden) };
            let Some(Pair { key }) = pairs.first() else { return Ok(Neighbours::None) };
            let text = String::from_utf8_lossy(key);
            match self.end_of_cluster_with(&text).await? {
                Some(end) if end.as_bytes() > &key[..] => from = end.into(),
                _ => return Ok(Neighbours::Key(text.into())),
            }
        }
    }

    /// What sorts after all keys of the cluster that `key` belongs to, if it does to one.
    async fn end_of_cluster_with(&self, key: &str) -> Result<Option<String>, Error> {
        for (at, _) in key.match_indices('/') {
            let layout = Layout::new(&key[..at]);
            let (keys, is_own) = (layout.all(), layout.all() == self.layout.all());
            if key.starts_with(&keys.start)
                && (is_own || !self.client.scan(layout.bounds(), 0, 3).await?.is_empty())
            {
                return Ok(Some(keys.end));
            }
        }
        Ok(None)
    }
}
