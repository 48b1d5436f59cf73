//! Searching a disk's index for disputed objects.

use std::time::{Duration, Instant};

use cairn_cluster::key::Parsed;
use cairn_store::{Error, Handle, Key};

const SCAN_ENTRIES: usize = 1024;
/// One call of a command settles all of a page.
const PAGE_KEYS: usize = 64;
const PAGE_TIME: Duration = Duration::from_secs(5);

/// The keys of the first few from `next` on, and where the search goes on.
pub async fn page(store: &Handle, mut next: Option<Key>) -> Result<(Vec<Key>, Option<Key>), Error> {
    let (began, mut found) = (Instant::now(), Vec::new());
    while let Some(start) = next.take_if(|_| began.elapsed() < PAGE_TIME) {
        let page = store.scan_readable(start, None, SCAN_ENTRIES).await?;
        for (key, stat) in page.entries {
            if found.len() == PAGE_KEYS {
                return Ok((found, Some(key)));
            } else if stat.object.is_some()
                && Parsed::of(&key).is_some_and(|it| it.is_disputed_object(stat.version))
            {
                found.push(key);
            }
        }
        next = page.next;
    }
    Ok((found, next))
}
