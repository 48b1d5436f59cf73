//! Encrypting a body on its way to the replicas.

use std::sync::Arc;

use bytes::Bytes;
use cairn_cipher::{Framing, Key, Sealer};
use cairn_cluster::{Error, Node, Put, Sender};
use cairn_map::{Bucket, BucketId, Settings};
use s3s::S3Result;

use super::{Envelope, Keys, Scope};

/// How one object or part is to be stored, which may be as it comes.
pub struct Sealing {
    secret: Option<Box<(Envelope, Key)>>,
    /// `None` for a part, which goes by its upload.
    decided_by: Option<Basis>,
}

/// The bucket whose settings have decided, and the depth of its keys at that time.
#[derive(Clone)]
struct Basis {
    node: Arc<Node>,
    bucket: BucketId,
    key_depth: u8,
}

impl Sealing {
    pub(super) fn of_new(
        node: &Arc<Node>,
        bucket: &Bucket,
        secret: Option<(Envelope, Key)>,
    ) -> Self {
        let basis =
            Basis { node: node.clone(), bucket: bucket.id, key_depth: bucket.settings.key_depth };
        Self { decided_by: Some(basis), ..Self::of_part(secret) }
    }

    pub(super) fn of_part(secret: Option<(Envelope, Key)>) -> Self {
        Self { secret: secret.map(Box::new), decided_by: None }
    }

    /// For the metadata.
    pub fn envelope(&self) -> Option<Envelope> {
        self.secret.as_ref().map(|it| it.0)
    }

    /// The ETag of content with this MD5. That would let anybody who lists check a guess at what only a
    /// customer's key should show.
    pub fn etag(&self, md5: [u8; 16]) -> [u8; 16] {
        self.secret.as_ref().filter(|it| it.0.is_customers()).map_or(md5, |it| it.1.digest(&md5))
    }

    /// For content in parts of these sizes, which may be one. `begin` is told how much will be stored.
    pub async fn writer<F: Future<Output = Result<Put, Error>>>(
        &self,
        sizes: &[u64],
        begin: impl FnOnce(u64) -> F,
    ) -> Result<Writer, Error> {
        let content_bytes: u64 = sizes.iter().sum();
        let Some((_, key)) = self.secret.as_deref() else {
            return Ok(Writer::verbatim(begin(content_bytes).await?));
        };
        let framing = Framing::new(sizes.into());
        let overhead_bytes = framing.overhead_bytes();
        let put = begin(content_bytes.checked_add(overhead_bytes).ok_or(Error::TooLarge)?)
            .await?
            .with_overhead(overhead_bytes);
        Ok(Writer { put, sealer: Some(Box::new(Sealer::new(key, framing))) })
    }

    /// Comes once the body is in. It fails if the key of the object's folder has been erased meanwhile.
    pub async fn confirm(&self, keys: &Keys) -> S3Result<()> {
        match self.envelope().map(|it| it.scope) {
            Some(Scope::Folder(id)) => Box::pin(keys.fetch_folder_key(id)).await.map(drop),
            _ => Ok(()),
        }
    }

    /// Has `commit` give up if its bucket turns out to want more of the object than this does.
    ///
    /// A change of those settings fences, so the node knows of it before it can write.
    pub async fn confine<T>(&self, commit: impl Future<Output = T>) -> T {
        let (basis, scope) = (self.decided_by.clone(), self.envelope().map(|it| it.scope));
        let is_wanted = move || {
            let Some(Basis { node, bucket, key_depth }) = &basis else { return true };
            let would_agree = |now: &Settings| match scope {
                None => now.encryption.is_empty(),
                Some(Scope::Cluster(_) | Scope::Folder(_)) => now.key_depth == *key_depth,
                Some(Scope::Customer) => true,
            };
            node.peek_map().bucket(*bucket).is_none_or(|it| would_agree(&it.settings))
        };
        Sender::only_while(is_wanted).scope(commit).await
    }
}

/// A put that takes content.
pub struct Writer {
    put: Put,
    sealer: Option<Box<Sealer>>,
}

impl Writer {
    /// One that changes no byte.
    pub(crate) fn verbatim(put: Put) -> Self {
        Self { put, sealer: None }
    }

    /// See [`Put::announce_copy`].
    pub async fn announce_copy(&mut self) -> Result<(), Error> {
        self.put.announce_copy().await
    }

    /// See [`Put::write`].
    pub async fn write(&mut self, content: Bytes) -> Result<(), Error> {
        let Some(sealer) = &mut self.sealer else { return self.put.write(content).await };
        // A client may take longer over a frame than a lease lasts, and any write renews that.
        let frames = sealer.push(&content).or(Err(Error::WrongLength))?;
        let pieces = if frames.is_empty() { vec![Bytes::new()] } else { frames };
        Box::pin(write_all(&mut self.put, pieces)).await
    }

    /// The put, with all of its body.
    pub async fn finish(mut self) -> Result<Put, Error> {
        if let Some(sealer) = self.sealer {
            Box::pin(write_all(&mut self.put, sealer.finish().or(Err(Error::WrongLength))?))
                .await?;
        }
        Ok(self.put)
    }
}

async fn write_all(put: &mut Put, pieces: Vec<Bytes>) -> Result<(), Error> {
    for piece in pieces {
        put.write(piece).await?;
    }
    Ok(())
}
