//! S3's replication configuration, as the feed's rules. It is served whole or refused.

use cairn_map::WriteKind::{Amendment, Completion, Delete, Marker, Put};
use cairn_map::{Bucket, FeedRule, FeedRules};
use s3s::dto::*;
use s3s::{S3Error, S3Result, s3_error};
use serde::{Deserialize, Serialize};

/// What a second site's name follows in its ARN. Tools check that a destination is of this form.
pub const SITE_ARN: &str = "arn:aws:s3:::";
const MAX_RULES: usize = 100;
const MAX_TEXT_BYTES: usize = 255;

/// A rule's [details](FeedRule::details). Tools that compare rules expect to get their own words back.
#[derive(Serialize, Deserialize)]
enum Wording {
    First {
        /// It means nothing here.
        role: String,
        priority: Option<i32>,
        prefix: PrefixIs,
        sends_markers: Option<bool>,
        names_existing_objects: bool,
        names_storage_class: bool,
    },
}

#[derive(Serialize, Deserialize)]
enum PrefixIs {
    InTheRule,
    InTheFilter,
    InAnAnd,
    LeftOut,
}

pub fn is_enabled(rule: &FeedRule) -> bool {
    !rule.kinds.is_empty()
}

pub fn skips_markers(rule: &FeedRule) -> bool {
    !rule.kinds.contains(&Marker)
}

/// The enabled ones that are about `name`. No two have the same target.
pub fn covering<'a>(bucket: &'a Bucket, name: &'a str) -> impl Iterator<Item = &'a FeedRule> {
    bucket.settings.replication.0.iter().filter(|it| is_enabled(it) && it.covers(name.as_bytes()))
}

/// Those of the enabled ones, each once.
pub fn targets(rules: &FeedRules) -> impl Iterator<Item = &str> {
    let enabled = rules.0.iter().filter(|it| is_enabled(it));
    std::collections::BTreeSet::from_iter(enabled.map(|it| it.target.as_str())).into_iter()
}

pub fn unknown_destination() -> S3Error {
    s3_error!(
        InvalidArgument,
        "the destination is no target that takes this bucket; name the ARN that an operator's \
         `cairn admin add-target NAME --s3 URL --bucket BUCKET` gives"
    )
}

pub fn parse(
    ReplicationConfiguration { role, rules }: ReplicationConfiguration,
) -> S3Result<FeedRules> {
    if !(1..=MAX_RULES).contains(&rules.len()) {
        return Err(s3_error!(InvalidArgument, "give 1 to {MAX_RULES} rules"));
    }
    let rules = rules.into_iter().zip(1..).map(|(rule, number)| parse_one(&role, rule, number));
    let rules = rules.collect::<S3Result<Vec<_>>>()?;
    for (at, rule) in rules.iter().enumerate() {
        let overlaps = |it: &FeedRule| {
            (it.target == rule.target && is_enabled(it) && is_enabled(rule))
                && (it.prefix.starts_with(&rule.prefix) || rule.prefix.starts_with(&it.prefix))
        };
        if rules[..at].iter().any(|it| it.id == rule.id) {
            return Err(s3_error!(InvalidArgument, "give each rule an ID of its own"));
        } else if rules[..at].iter().any(overlaps) {
            return Err(unbuilt("a choice between overlapping rules for one destination"));
        }
    }
    Ok(FeedRules(rules.into()))
}

fn unbuilt(what: &str) -> S3Error {
    s3_error!(NotImplemented, "{what} is not implemented; nothing was done")
}

fn is_on(status: &str) -> S3Result<bool> {
    match status {
        "Enabled" | "Disabled" => Ok(status == "Enabled"),
        _ => Err(s3_error!(MalformedXML, "a Status is Enabled or Disabled")),
    }
}

fn parse_one(role: &str, rule: ReplicationRule, number: usize) -> S3Result<FeedRule> {
    let (prefix, prefix_is) = prefix_of(rule.prefix, rule.filter)?;
    // The same configuration must give the same rules.
    let id = rule.id.filter(|it| !it.is_empty()).unwrap_or_else(|| format!("rule-{number}"));
    if id.len().max(role.len()) > MAX_TEXT_BYTES || prefix.len() > cairn_cluster::MAX_KEY_BYTES {
        let limits = format!("an ID and a Role have {MAX_TEXT_BYTES} bytes at most");
        return Err(s3_error!(InvalidArgument, "{limits}, and a Prefix is no longer than a key"));
    }
    let Destination { bucket, storage_class, .. } = rule.destination.clone();
    let plain = Destination { bucket, storage_class, ..Default::default() };
    let existing =
        rule.existing_object_replication.map(|it| is_on(it.status.as_str())).transpose()?;
    let criteria = rule.source_selection_criteria.unwrap_or_default();
    if plain != rule.destination
        || plain.storage_class.as_ref().is_some_and(|it| it.as_str() != "STANDARD")
    {
        return Err(unbuilt("a Destination with more than a Bucket"));
    } else if existing == Some(false) {
        return Err(unbuilt("leaving existing objects out"));
    } else if criteria != Default::default() {
        return Err(unbuilt("SourceSelectionCriteria"));
    }
    let status =
        |it: DeleteMarkerReplication| is_on(it.status.as_ref().map_or("", |it| it.as_str()));
    let sends_markers = rule.delete_marker_replication.map(status).transpose()?;
    let mut kinds = Vec::new();
    if is_on(rule.status.as_str())? {
        kinds.extend([Put, Completion, Amendment]);
        kinds.extend([Marker, Delete].into_iter().filter(|_| sends_markers != Some(false)));
    }
    let wording = Wording::First {
        role: role.into(),
        priority: rule.priority,
        prefix: prefix_is,
        sends_markers,
        names_existing_objects: existing.is_some(),
        names_storage_class: plain.storage_class.is_some(),
    };
    Ok(FeedRule {
        id,
        target: plain.bucket.strip_prefix(SITE_ARN).ok_or_else(unknown_destination)?.into(),
        prefix,
        suffix: String::new(),
        kinds: kinds.into_iter().collect(),
        details: postcard::to_stdvec(&wording).expect("it is plain data").into(),
    })
}

fn prefix_of(
    prefix: Option<String>,
    filter: Option<ReplicationRuleFilter>,
) -> S3Result<(String, PrefixIs)> {
    let has_tags = |it: &ReplicationRuleAndOperator| it.tags.iter().any(|it| !it.is_empty());
    if filter.as_ref().is_some_and(|it| it.tag.is_some() || it.and.iter().any(has_tags)) {
        return Err(unbuilt("a filter by tags"));
    }
    match (prefix, filter.map(|it| (it.prefix, it.and))) {
        (Some(prefix), None) => Ok((prefix, PrefixIs::InTheRule)),
        (None, Some((Some(prefix), None))) => Ok((prefix, PrefixIs::InTheFilter)),
        (None, Some((None, Some(and)))) => Ok((and.prefix.unwrap_or_default(), PrefixIs::InAnAnd)),
        (None, None | Some((None, None))) => Ok((String::new(), PrefixIs::LeftOut)),
        _ => Err(s3_error!(MalformedXML, "give a rule's Prefix only once")),
    }
}

pub fn show(rules: &FeedRules) -> S3Result<ReplicationConfiguration> {
    let mut all = ReplicationConfiguration::default();
    let status = |is_on| String::from(if is_on { "Enabled" } else { "Disabled" });
    for rule in &*rules.0 {
        let Wording::First {
            role,
            priority,
            prefix: prefix_is,
            sends_markers,
            names_existing_objects,
            names_storage_class,
        } = postcard::from_bytes(&rule.details)
            .map_err(|_| s3_error!(InternalError, "it is of a newer format; upgrade this node"))?;
        let (prefix, filter) = (Some(rule.prefix.clone()), ReplicationRuleFilter::default());
        let (prefix, filter) = match prefix_is {
            PrefixIs::InTheRule => (prefix, None),
            PrefixIs::InTheFilter => (None, Some(ReplicationRuleFilter { prefix, ..filter })),
            PrefixIs::InAnAnd => {
                let and = Some(ReplicationRuleAndOperator { prefix, tags: None });
                (None, Some(ReplicationRuleFilter { and, ..filter }))
            }
            PrefixIs::LeftOut => (None, Some(filter)),
        };
        all.role = role;
        all.rules.push(ReplicationRule {
            delete_marker_replication: sends_markers
                .map(|it| DeleteMarkerReplication { status: Some(status(it).into()) }),
            destination: Destination {
                bucket: [SITE_ARN, &rule.target].concat(),
                storage_class: names_storage_class.then(|| StorageClass::from_static("STANDARD")),
                ..Default::default()
            },
            existing_object_replication: names_existing_objects
                .then(|| ExistingObjectReplication { status: status(true).into() }),
            filter,
            id: Some(rule.id.clone()),
            prefix,
            priority,
            source_selection_criteria: None,
            status: status(is_enabled(rule)).into(),
        });
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    #[test]
    fn samples_of_a_rules_wording_have_their_recorded_bytes() {
        cairn_samples::Samples::default().of::<super::Wording>().check("replication");
    }
}
