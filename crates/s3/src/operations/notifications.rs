//! Reading and changing which of a bucket's writes are sent to whom, as events.

use std::collections::BTreeSet;

use cairn_map::WriteKind::{self, Completion, Delete, Marker, Put};
use cairn_map::{FeedRule, FeedRules, Level, Setting};
use s3s::dto::*;
use s3s::{S3Request, S3Response, S3Result, s3_error};
use serde::{Deserialize, Serialize};

use super::{Answer, Operations, permit};
use crate::error::OrS3Error;

/// What a target's name follows in its ARN. Terraform and `mc` check that it is of this form.
pub const TARGET_ARN: &str = "arn:aws:sqs:::";
const MAX_RULES: usize = 100;
const MAX_ID_BYTES: usize = 255;

const SERVED: [(&str, &[WriteKind]); 6] = [
    ("s3:ObjectCreated:*", &[Put, Completion]),
    ("s3:ObjectCreated:Put", &[Put]),
    ("s3:ObjectCreated:CompleteMultipartUpload", &[Completion]),
    ("s3:ObjectRemoved:*", &[Delete, Marker]),
    ("s3:ObjectRemoved:Delete", &[Delete]),
    ("s3:ObjectRemoved:DeleteMarkerCreated", &[Marker]),
];

/// An index cannot tell these from the events that they are sent as.
const SENT_AS: [(&str, &str); 5] = [
    ("s3:ObjectCreated:Copy", "s3:ObjectCreated:Put"),
    ("s3:ObjectCreated:Post", "s3:ObjectCreated:Put"),
    ("s3:LifecycleExpiration:*", "s3:ObjectRemoved:*"),
    ("s3:LifecycleExpiration:Delete", "s3:ObjectRemoved:Delete"),
    ("s3:LifecycleExpiration:DeleteMarkerCreated", "s3:ObjectRemoved:DeleteMarkerCreated"),
];

/// A rule's [details](FeedRule::details). Tools that compare rules expect to get their own words back.
#[derive(Serialize, Deserialize)]
pub enum Wording {
    First { events: Vec<String>, filters: Vec<(String, String)> },
}

impl Operations {
    pub(super) async fn get_bucket_notification_configuration(
        &self,
        request: S3Request<GetBucketNotificationConfigurationInput>,
    ) -> Answer<GetBucketNotificationConfigurationOutput> {
        let rules = self.settings(permit(&request.extensions)).await?.events;
        let queue_configurations = Some(rules.0.iter().map(show).collect::<S3Result<_>>()?);
        let output = Default::default();
        Ok(S3Response::new(GetBucketNotificationConfigurationOutput {
            queue_configurations,
            ..output
        }))
    }

    pub(super) async fn put_bucket_notification_configuration(
        &self,
        request: S3Request<PutBucketNotificationConfigurationInput>,
    ) -> Answer<PutBucketNotificationConfigurationOutput> {
        let rules = parse_all(request.input.notification_configuration)?;
        let map = self.coordinator.current_map().await.or_s3_error()?;
        if map.active_level() < Level::FOURTH && rules.is_empty() {
            return Ok(S3Response::new(Default::default()));
        }
        map.require_level(Level::FOURTH).map_err(|why| s3_error!(NotImplemented, "{why}"))?;
        if !rules.iter().all(|rule| map.targets().any(|it| it == rule.target)) {
            return Err(unknown_target());
        } else if self
            .second_sites
            .iter()
            .any(|all| rules.iter().any(|it| all.includes(&it.target)))
        {
            return Err(s3_error!(
                InvalidArgument,
                "that target is a second site, and takes no events"
            ));
        }
        self.configure(permit(&request.extensions), Setting::Events(FeedRules(rules.into()))).await
    }
}

fn unknown_target() -> s3s::S3Error {
    s3_error!(
        InvalidArgument,
        "the ARN names no target; an operator's `cairn admin add-target` gives one"
    )
}

fn parse_all(all: NotificationConfiguration) -> S3Result<Vec<FeedRule>> {
    let queues = all.queue_configurations.clone().unwrap_or_default();
    if (NotificationConfiguration { queue_configurations: None, ..all }) != Default::default() {
        return Err(s3_error!(
            NotImplemented,
            "topics, functions and EventBridge are not implemented; name a target in a QueueConfiguration"
        ));
    } else if queues.len() > MAX_RULES {
        return Err(s3_error!(InvalidArgument, "a bucket has at most {MAX_RULES} configurations"));
    }
    let rules = queues.into_iter().map(parse).collect::<S3Result<Vec<_>>>()?;
    match BTreeSet::from_iter(rules.iter().map(|it| &it.id)).len() == rules.len() {
        true => Ok(rules),
        false => Err(s3_error!(InvalidArgument, "give each configuration an Id of its own")),
    }
}

fn parse(
    QueueConfiguration { events, filter, id, queue_arn }: QueueConfiguration,
) -> S3Result<FeedRule> {
    let id = id
        .filter(|it| !it.is_empty())
        .unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
    if id.len() > MAX_ID_BYTES {
        return Err(s3_error!(InvalidArgument, "an Id has at most {MAX_ID_BYTES} bytes"));
    }
    let (mut prefix, mut suffix, mut filters) = (None, None, Vec::new());
    for FilterRule { name, value } in filter.and_then(|it| it.key?.filter_rules).unwrap_or_default()
    {
        let name = name.map(|it| it.as_str().to_owned()).unwrap_or_default();
        let slot = match &*name.to_ascii_lowercase() {
            "prefix" if prefix.is_none() => &mut prefix,
            "suffix" if suffix.is_none() => &mut suffix,
            _ => {
                return Err(s3_error!(
                    InvalidArgument,
                    "a filter has one prefix and one suffix at most"
                ));
            }
        };
        let value = value.filter(|it| it.len() <= cairn_cluster::MAX_KEY_BYTES);
        let value = value.ok_or_else(|| {
            s3_error!(InvalidArgument, "a FilterRule needs a Value no longer than a key")
        })?;
        filters.push((name, slot.insert(value).clone()));
    }
    let mut seen = BTreeSet::new();
    let events =
        Vec::from_iter(events.into_iter().map(String::from).filter(|it| seen.insert(it.clone())));
    Ok(FeedRule {
        id,
        target: queue_arn.strip_prefix(TARGET_ARN).ok_or_else(unknown_target)?.into(),
        prefix: prefix.unwrap_or_default(),
        suffix: suffix.unwrap_or_default(),
        kinds: kinds_of(&events)?,
        details: postcard::to_stdvec(&Wording::First { events, filters })
            .expect("it is plain data")
            .into(),
    })
}

fn kinds_of(events: &[String]) -> S3Result<BTreeSet<WriteKind>> {
    let served = |event: &str| SERVED.iter().find(|it| it.0 == event).map(|it| it.1);
    let kinds = BTreeSet::from_iter(events.iter().filter_map(|it| served(it)).flatten().copied());
    for event in events.iter().filter(|it| served(it).is_none()) {
        let Some((event, sent_as)) = SENT_AS.iter().find(|it| it.0 == event) else {
            let names = SERVED.map(|it| it.0).join(", ");
            return Err(s3_error!(NotImplemented, "only these events are implemented: {names}"));
        };
        if !served(sent_as).into_iter().flatten().all(|it| kinds.contains(it)) {
            return Err(s3_error!(NotImplemented, "{event} is sent as {sent_as}; name that too"));
        }
    }
    Ok(kinds)
}

fn show(rule: &FeedRule) -> S3Result<QueueConfiguration> {
    let Wording::First { events, filters } = postcard::from_bytes(&rule.details)
        .map_err(|_| s3_error!(InternalError, "it is of a newer format; upgrade this node"))?;
    let filter =
        |(name, value): (String, _)| FilterRule { name: Some(name.into()), value: Some(value) };
    let filter_rules = (!filters.is_empty()).then(|| filters.into_iter().map(filter).collect());
    let key = filter_rules.map(|it| S3KeyFilter { filter_rules: Some(it) });
    Ok(QueueConfiguration {
        events: events.into_iter().map(Event::from).collect(),
        filter: key.map(|it| NotificationConfigurationFilter { key: Some(it) }),
        id: Some(rule.id.clone()),
        queue_arn: [TARGET_ARN, &rule.target].concat(),
    })
}
