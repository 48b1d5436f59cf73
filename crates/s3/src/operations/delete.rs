//! Deletes, one at a time and in batches.

use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use cairn_cluster::{Address, Bypass, Condition, ObjectInfo, VersionId};
use futures::{StreamExt, stream};
use hyper::header::HeaderValue;
use hyper::{HeaderMap, StatusCode};
use s3s::S3ErrorCode::{ServiceUnavailable, SlowDown};
use s3s::dto::{DeleteObjectsInput, DeleteObjectsOutput, DeletedObject, Error, ObjectIdentifier};
use s3s::header::X_AMZ_DELETE_MARKER;
use s3s::{S3Error, S3Request, S3Response, S3Result, s3_error};

use super::conditions::ambiguous_date;
use super::direct::ObjectRequest;
use super::precondition::Precondition;
use super::versioning::{add_id, address};
use super::{Answer, Operations, permit};
use crate::error::OrS3Error;
use crate::guard::{BYPASS_GOVERNANCE, Permit};
use crate::object_lock::bypass_in;
use crate::text::encode_path;
use crate::visit::{Batch, Deletion};
use crate::xml_answer::echoed;

const MAX_KEYS_A_BATCH: usize = 1000;

/// Enough for a batch's deletes to share flushes, and too few to crowd other requests out.
const DELETES_IN_FLIGHT: usize = 128;
/// In a large cluster it takes so many for each node, or few of them would share a call.
const DELETES_PER_NODE: usize = 8;
/// How long a batch's names are checked before other requests get the thread. A costly policy takes
/// 0.3 ms for each.
const TIME_SLICE: Duration = Duration::from_millis(1);

/// The delete marker that a delete has added or removed, if any.
type Outcome = S3Result<Option<VersionId>>;

impl Operations {
    pub(super) async fn delete_object(&self, request: ObjectRequest<'_>) -> S3Result<HeaderMap> {
        let precondition = Precondition::in_headers(&request.parts.headers, request.permit)?;
        let (address, bypass) = (request.place()?.address, bypass_in(&request.parts.headers));
        let marker = self.delete(request.permit, address, &precondition, bypass).await?;
        let mut headers = HeaderMap::new();
        add_id(&mut headers, address.version_id.or(marker).map(|id| id.to_string()));
        if marker.is_some() {
            headers.insert(X_AMZ_DELETE_MARKER, HeaderValue::from_static("true"));
        }
        Ok(headers)
    }

    pub(super) async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Answer<DeleteObjectsOutput> {
        let batch = request.input.delete;
        if !(1..=MAX_KEYS_A_BATCH).contains(&batch.objects.len()) {
            return Err(s3_error!(MalformedXML, "a batch has 1 to {MAX_KEYS_A_BATCH} keys"));
        }
        let (permit, objects) = (permit(&request.extensions), &batch.objects);
        let bypass = bypass_in(&request.headers);
        let listed = &map_in_slices(objects, |object| allowed_delete(object, permit)).await;
        let deletes = stream::iter(in_turns(objects))
            .map(|places| self.delete_in_turn(permit, listed, places, bypass))
            .buffer_unordered(self.deletes_in_flight())
            .concat();
        let mut outcomes = self.coordinator.registers.node().in_batches(deletes).await;
        outcomes.sort_by_key(|(place, _)| *place);
        if let Some(Batch(told)) = request.extensions.get() {
            told.get_or_init(|| {
                outcomes.iter().zip(objects).map(|((_, it), object)| deletion(object, it)).collect()
            });
        }
        require_progress(&outcomes)?;
        let (mut deleted, mut errors) = (Vec::new(), Vec::new());
        for ((_, outcome), object) in outcomes.into_iter().zip(batch.objects) {
            let (key, version_id) = (echoed(object.key.clone()), object.version_id);
            match outcome {
                Ok(_) if batch.quiet == Some(true) => {}
                Ok(marker) => deleted.push(DeletedObject {
                    key,
                    version_id,
                    delete_marker: marker.map(|_| true),
                    delete_marker_version_id: marker.map(|id| id.to_string()),
                }),
                Err(error) => {
                    let code = Some(error.code().as_str().into());
                    let mut message = error.message().map(String::from);
                    if key.is_none() {
                        let encoded = encode_path(object.key.as_bytes());
                        *message.get_or_insert_default() +=
                            &format!(" (the key, as in a URL: {encoded})");
                    }
                    errors.push(Error { code, key, message, version_id });
                }
            }
        }
        let (deleted, errors) = (Some(deleted), Some(errors));
        Ok(S3Response::new(DeleteObjectsOutput { deleted, errors, ..Default::default() }))
    }

    pub(super) fn deletes_in_flight(&self) -> usize {
        let nodes = self.coordinator.registers.node().peek_map().node_count();
        (nodes * DELETES_PER_NODE).clamp(DELETES_IN_FLIGHT, MAX_KEYS_A_BATCH)
    }

    /// Deletes those of `listed` that are at these places, all of one key.
    async fn delete_in_turn(
        &self,
        permit: &Permit,
        listed: &[S3Result<(Address<'_>, Precondition)>],
        places: Vec<usize>,
        bypass: Bypass,
    ) -> Vec<(usize, Outcome)> {
        let (mut outcomes, mut allowed) = (Vec::new(), Vec::new());
        for place in places {
            match &listed[place] {
                Ok(entry) => allowed.push((place, entry)),
                Err(error) => outcomes.push((place, Err(repeated(error)))),
            }
        }
        let (places, entries): (Vec<_>, Vec<_>) = allowed.into_iter().unzip();
        let mut done = Vec::new();
        while done.len() < entries.len() {
            done.extend(self.delete_first(permit, &entries[done.len()..], bypass).await);
            // Each of the rest would wait as long, to fail in the same way.
            if let Some(Err(error)) = done.last()
                && is_outage(error)
            {
                let obstacle = repeated(error);
                done.resize_with(entries.len(), || Err(repeated(&obstacle)));
            }
        }
        outcomes.extend(places.into_iter().zip(done));
        outcomes
    }

    /// Deletes the first of `entries`, which are all of one key, and as many of the next as can go with it.
    async fn delete_first(
        &self,
        permit: &Permit,
        entries: &[&(Address<'_>, Precondition)],
        asked: Bypass,
    ) -> Vec<Outcome> {
        let (coordinator, bucket, (first, precondition)) =
            (&self.coordinator, permit.bucket(), entries[0]);
        let plain_id = |(address, precondition): &&(Address, Precondition)| {
            address.version_id.filter(|_| precondition.condition().is_none())
        };
        let ids = Vec::from_iter(entries.iter().map_while(plain_id));
        let mut ids = coordinator.sharing_a_claim(bucket, first.name, &ids);
        let bypass = self.allowed_bypass(permit, *first, asked);
        let is_alike = |&id: &VersionId| {
            let address = Address { version_id: Some(id), ..*first };
            permit.check_deletion(coordinator, address).is_ok()
                && permit.owns(coordinator, address, "DeleteObject")
                && self.allowed_bypass(permit, address, asked) == bypass
        };
        ids = &ids[..map_in_slices(ids, is_alike).await.into_iter().take_while(|&it| it).count()];
        if ids.len() < 2 {
            return vec![self.delete(permit, *first, precondition, asked).await];
        }
        let delete = Box::pin(coordinator.delete_first_versions(bypass, bucket, first.name, ids));
        let deleted = delete.await.into_iter();
        deleted.map(|it| Ok(it.or_s3_error()?.and_then(|it| it.marker))).collect()
    }

    /// As much of what was `asked` as the sender may pass at `address`.
    fn allowed_bypass(&self, permit: &Permit, address: Address<'_>, asked: Bypass) -> Bypass {
        let may = |action| permit.owns(&self.coordinator, address, action);
        Bypass {
            governance: asked.governance && may(BYPASS_GOVERNANCE),
            legal_hold: asked.legal_hold && may("PutObjectLegalHold"),
        }
    }

    /// `bypass` matters only to a delete by id, and passes only what the sender may.
    async fn delete(
        &self,
        permit: &Permit,
        asked: Address<'_>,
        precondition: &Precondition,
        bypass: Bypass,
    ) -> Outcome {
        permit.check_deletion(&self.coordinator, asked)?;
        let (bucket, address) =
            (permit.bucket(), self.address_to_change(permit, asked, "DeleteObject").await?);
        let Address { name, version_id } = address;
        let bypass = self.allowed_bypass(permit, address, bypass);
        let sender = self.spare_history(permit, name).await?;
        let is_ambiguous = &AtomicBool::new(false);
        let condition = precondition.condition().map(|holds| {
            move |object: Option<&ObjectInfo>| {
                // A version with an id never returns, so a delete of one that is gone is a repeat.
                let is_repeat = object.is_none() && matches!(version_id, Some(VersionId::Own(_)));
                let is_met = is_repeat || holds(object);
                let has_twin = object.is_some_and(|it| precondition.is_ambiguous(it));
                is_ambiguous.store(is_met && has_twin, Relaxed);
                is_met && !has_twin
            }
        });
        let coordinator = &self.coordinator;
        let delete = async {
            match (version_id, condition.as_ref().map(|it| it as &Condition<'_>)) {
                (None, None) => coordinator.delete(bucket, name).await.map(Some),
                (None, Some(it)) => {
                    Box::pin(coordinator.registers.delete_if(bucket, name, it)).await.map(Some)
                }
                (Some(id), it) => {
                    Box::pin(coordinator.delete_version_past(bypass, bucket, name, id, it)).await
                }
            }
        };
        match sender.scope(self.while_the_same(bucket, asked, address, pin!(delete))).await {
            Err(_) if is_ambiguous.load(Relaxed) => Err(ambiguous_date()),
            deleted => Ok(deleted.or_s3_error()?.and_then(|it| it.marker)),
        }
    }
}

fn deletion(object: &ObjectIdentifier, outcome: &Outcome) -> Deletion {
    let failure = |error: &S3Error| {
        let status = error.status_code().unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        (status, error.code().as_str().into())
    };
    let outcome = outcome.as_ref().map(|marker| marker.map(|id| id.to_string())).map_err(failure);
    Deletion { object: object.key.clone(), version_id: object.version_id.clone(), outcome }
}

/// What one entry of a batch asks, if the policy of its sender allows that.
fn allowed_delete<'a>(
    object: &'a ObjectIdentifier,
    permit: &Permit,
) -> S3Result<(Address<'a>, Precondition)> {
    let address = address(&object.key, object.version_id.as_deref())?;
    permit.require_on(Some(address), "DeleteObject")?;
    Ok((address, Precondition::of_listed(object, permit)?))
}

/// The places of `objects`, in groups that may be deleted side by side. The versions of one key would
/// only wait for each other. The oldest goes first, so that no get has to pass those that are gone.
fn in_turns(objects: &[ObjectIdentifier]) -> Vec<Vec<usize>> {
    let id = |place: usize| objects[place].version_id.as_deref().map(str::parse::<VersionId>);
    let mut places = Vec::from_iter(0..objects.len());
    places.sort_by_cached_key(|&place| (&objects[place].key, id(place).map(Result::ok)));
    let take_turns = |&a: &usize, &b: &usize| {
        objects[a].key == objects[b].key && objects[a].version_id.is_some()
    };
    places.chunk_by(take_turns).map(Vec::from).collect()
}

/// Fails a batch of which every entry met an outage. Some clients look only at the status, and none
/// sends a batch again after a 200.
///
/// `SlowDown` promises that nothing was done, so the batch gets it only if every entry did.
fn require_progress(outcomes: &[(usize, Outcome)]) -> S3Result<()> {
    let outages = outcomes.iter().map(|(_, it)| it.as_ref().err().filter(|it| is_outage(it)));
    let outages = outages.collect::<Option<Vec<_>>>().unwrap_or_default();
    let worst = outages.into_iter().min_by_key(|it| *it.code() == SlowDown);
    worst.map_or(Ok(()), |it| Err(repeated(it)))
}

fn is_outage(error: &S3Error) -> bool {
    matches!(error.code(), ServiceUnavailable | SlowDown)
}

fn repeated(error: &S3Error) -> S3Error {
    S3Error::with_message(error.code().clone(), error.message().unwrap_or_default().to_owned())
}

/// Lets other tasks run after each [`TIME_SLICE`].
async fn map_in_slices<'a, T, U>(items: &'a [T], work: impl Fn(&'a T) -> U) -> Vec<U> {
    let (mut results, mut began) = (Vec::new(), Instant::now());
    for item in items {
        if began.elapsed() >= TIME_SLICE {
            tokio::task::yield_now().await;
            began = Instant::now();
        }
        results.push(work(item));
    }
    results
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_is_said_to_be_shed_only_if_every_entry_was() {
        for (entries, expected) in [
            ([Some(SlowDown), Some(ServiceUnavailable)], Some(ServiceUnavailable)),
            ([Some(ServiceUnavailable), Some(SlowDown)], Some(ServiceUnavailable)),
            ([Some(SlowDown), Some(SlowDown)], Some(SlowDown)),
            ([Some(SlowDown), None], None),
        ] {
            let outcomes = entries.map(|it| (0, it.map_or(Ok(None), |it| Err(S3Error::new(it)))));
            assert_eq!(require_progress(&outcomes).err().map(|it| it.code().clone()), expected);
        }
    }

    #[tokio::test]
    async fn other_tasks_run_between_slow_checks_of_a_batch() {
        let other = tokio::spawn(async {});
        let slow_check = |(): &()| {
            let began = Instant::now();
            while began.elapsed() < TIME_SLICE {}
            other.is_finished()
        };
        assert_eq!(map_in_slices(&[(); 2], slow_check).await, [false, true]);
    }
}
