//! Makes one key of a versioned bucket what it was at some time.

use hyper::{HeaderMap, Method};

use crate::bucket::Request;
use crate::copy::{Transfer, Write};
use crate::description::Description;
use crate::error::{Error, Result};
use crate::listing::Listed;
use crate::report::Outcome;

impl Transfer {
    /// `history` is oldest first. Gives `None` if the key had no object then, and has none now.
    pub async fn restore(
        &self,
        key: &str,
        history: &[Listed],
        as_of_s: i64,
    ) -> Result<Option<Outcome>> {
        let since = history.iter().rposition(|it| it.modified_s <= as_of_s).map_or(0, |it| it + 1);
        let (older, newer) = history.split_at(since);
        let wanted = older.last().filter(|it| !it.is_marker);
        let outcome = match (wanted, newer.last()) {
            (None, None | Some(Listed { is_marker: true, .. })) => return Ok(None),
            (Some(_), None) => Ok(Outcome::Unchanged),
            (None, Some(top)) => self.cover(key, top).await,
            (Some(_), Some(_)) if newer.iter().all(|it| it.is_marker) => {
                self.undelete(key, newer).await
            }
            (Some(wanted), Some(top)) => self.copy_to_the_top(key, wanted, top).await,
        };
        match outcome {
            Err(error) if matches!(error.status(), Some(404 | 412)) && !error.is_fatal() => {
                Ok(Some(Outcome::Changed))
            }
            outcome => outcome.map(Some),
        }
    }

    /// This moves no bytes, and leaves on top whatever has been written since the listing.
    async fn undelete(&self, key: &str, markers: &[Listed]) -> Result<Outcome> {
        for marker in markers.iter().filter(|_| !self.options.dry_run) {
            let delete = Request::new(Method::DELETE, key).version(Some(&marker.id));
            self.destination.send(delete).await?;
        }
        Ok(Outcome::Undeleted)
    }

    async fn cover(&self, key: &str, top: &Listed) -> Result<Outcome> {
        if !self.options.delete {
            return Ok(Outcome::Extra);
        }
        if !self.options.dry_run {
            self.destination.send(Request::new(Method::DELETE, key).headers(above(top)?)).await?;
        }
        Ok(Outcome::Deleted)
    }

    async fn copy_to_the_top(&self, key: &str, wanted: &Listed, top: &Listed) -> Result<Outcome> {
        let mut original = self.open(Method::HEAD, key, wanted).await?;
        // The original stays locked, and its copy gets the bucket's default.
        original.description.lock = Default::default();
        let is_there = |current: Description| {
            current.digest() == original.description.digest()
                && current.tags == original.description.tags
        };
        // The copy of an earlier run may be on top, or one whose answer was lost.
        match self.describe(&self.destination, Method::HEAD, key, None).await {
            Ok((current, _)) => {
                if is_there(current) {
                    return Ok(Outcome::Unchanged);
                }
            }
            Err(error) if error.status() == Some(404) || matches!(error, Error::Unreadable) => {}
            Err(error) => return Err(error),
        }
        if !self.options.dry_run {
            self.copy(original, &Write { condition: above(top)?, row: None }).await?;
        }
        Ok(Outcome::Copied)
    }
}

/// Makes a write fail if the key has got other bytes since `top` was listed.
fn above(top: &Listed) -> Result<HeaderMap> {
    let (name, value) = if top.is_marker {
        (hyper::header::IF_NONE_MATCH, "*".into())
    } else {
        (hyper::header::IF_MATCH, format!("\"{}\"", top.etag))
    };
    let value = value.try_into().map_err(|_| Error::Object("its ETag cannot be sent".into()))?;
    Ok(HeaderMap::from_iter([(name, value)]))
}
