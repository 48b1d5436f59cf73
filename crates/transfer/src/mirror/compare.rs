//! Telling how one key at a second site differs from the first site's, through S3 alone.

use hyper::Method;

use super::plan::{Found, Wanted, idle_markers, plan};
use super::{PROBE_KEY, origin_of, rank_in};
use crate::copy::Transfer;
use crate::error::{Error, Result};
use crate::headers::NULL;
use crate::listing::Listed;
use crate::report::Outcome;

impl Transfer {
    /// Gives the id of each version of either site, and how it fares. Both listings are oldest first.
    pub async fn compare_sites(
        &self,
        key: &str,
        [originals, copies]: [&[Listed]; 2],
        skips_markers: bool,
    ) -> Result<Vec<(String, Outcome)>> {
        // A probe that was cut short leaves markers, which hide nothing.
        let skips_markers = skips_markers || (key == PROBE_KEY && originals.is_empty());
        let counts = |it: &&Listed| !(it.is_marker && skips_markers);
        let [originals, copies] =
            [originals, copies].map(|it| Vec::from_iter(it.iter().filter(counts)));
        // S3 does not show where a null version stands, but its copy does.
        let (mut found, mut null_rank) = (Vec::new(), String::new());
        for &copy in &copies {
            let origin = origin_of(&self.destination, key, copy).await?;
            let is_its_original = |it: &&Listed| it.id == NULL && it.etag == copy.etag;
            found.push(match origin {
                _ if copy.is_marker => Found::Marker,
                None => Found::Foreign,
                Some(origin) => {
                    if origin.starts_with(NULL) && originals.iter().any(is_its_original) {
                        rank_in(&origin).clone_into(&mut null_rank);
                    }
                    Found::Copy(rank_in(&origin).into())
                }
            });
        }
        let wanted = Vec::from_iter(originals.iter().map(|it| Wanted {
            rank: if it.id == NULL { &null_rank } else { &it.id },
            is_marker: it.is_marker,
        }));

        let mut outcomes = Vec::new();
        let mut readable = Vec::new();
        for (&original, wanted) in originals.iter().zip(wanted) {
            let mut description = None;
            if !original.is_marker {
                match self.open(Method::HEAD, key, original).await {
                    Err(Error::Unreadable) => {
                        outcomes.push((original.id.clone(), Outcome::Left));
                        continue;
                    }
                    opened => description = Some(opened?.description),
                }
            }
            readable.push((original, wanted, description));
        }
        let wanted = Vec::from_iter(readable.iter().map(|it| it.1));
        if plan(&wanted, &found).places.len() < wanted.len() {
            let mut idle = idle_markers(&wanted, &found).into_iter();
            let merged = readable.extract_if(.., |_| idle.next() == Some(true));
            outcomes.extend(merged.map(|it| (it.0.id.clone(), Outcome::Idle)));
        }
        let plan = plan(&Vec::from_iter(readable.iter().map(|it| it.1)), &found);
        let mut rest = Vec::from_iter(found.iter().map(Some));
        for (nth, (original, wanted, description)) in readable.into_iter().enumerate() {
            let copy = Found::Copy(wanted.rank.into());
            let place = plan.places.get(nth).copied();
            let any_place = place.or(found.iter().rposition(|it| *it == copy));
            any_place.inspect(|&at| rest[at] = None);
            let outcome = match (place, description) {
                (None, _) if any_place.is_some() => Outcome::Misplaced,
                (None, _) => Outcome::Missing,
                (Some(_), None) => Outcome::Equal,
                (Some(at), Some(mut description)) => {
                    let id = Some(copies[at].id.as_str());
                    let (copy, _) = self.describe(&self.destination, Method::HEAD, key, id).await?;
                    description.keep_date(&original.date)?;
                    if description.is_like(&copy) { Outcome::Equal } else { Outcome::Differs }
                }
            };
            outcomes.push((original.id.clone(), outcome));
        }
        for (at, found) in rest.into_iter().enumerate().filter_map(|(at, it)| Some((at, it?))) {
            let is_top = at + 1 == copies.len();
            let outcome = match found {
                Found::Foreign => Outcome::Foreign,
                Found::Marker if plan.surplus.contains(&at) => Outcome::Misplaced,
                Found::Copy(_) if is_top && plan.lacks_a_cover => Outcome::Misplaced,
                Found::Copy(_) if plan.surplus.contains(&at) => Outcome::Repeated,
                _ => Outcome::Outlived,
            };
            outcomes.push((format!("{} there", copies[at].id), outcome));
        }
        Ok(outcomes)
    }
}
