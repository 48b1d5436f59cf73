//! The policy that may narrow temporary credentials: the part of IAM's language that is about names.
//!
//! What is not understood is refused, as to pass over it could allow more than its writer meant.

use std::marker::PhantomData;

use s3s::{S3Error, S3ErrorCode, S3Result};
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::RawValue;
use wildmatch::WildMatch;

use super::usage::{Subject, Usage};

/// As in AWS. A token holds its policy, and must fit into a request's head.
const MAX_POLICY_BYTES: usize = 2048;
/// What follows a `*` may be compared at every place in a name, and a batch has 1,000 names.
const MAX_FLOATING_BYTES: usize = 256;
const ARN: &str = "arn:aws:s3:::";

/// It is within the limits, whether it comes from JSON or from a token.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "Vec<Statement>")]
pub struct Policy(Vec<Statement>);

/// Patterns have `*` and `?`.
#[derive(Serialize, Deserialize)]
struct Statement {
    effect: Effect,
    /// In lower case, without `s3:`.
    actions: Vec<String>,
    /// `BUCKET` or `BUCKET/NAME`.
    resources: Vec<String>,
    /// Each must hold of a listing's prefix.
    conditions: Vec<(Comparison, Vec<String>)>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Effect {
    Allow,
    Deny,
}

#[derive(Serialize, Deserialize)]
enum Comparison {
    StringEquals,
    StringLike,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "PascalCase")]
struct WrittenPolicy {
    #[serde(rename = "Version")]
    _version: Option<String>,
    #[serde(rename = "Id")]
    _id: Option<String>,
    statement: Box<RawValue>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "PascalCase")]
struct WrittenStatement {
    #[serde(rename = "Sid")]
    _sid: Option<String>,
    effect: Effect,
    action: List<String>,
    resource: List<String>,
    #[serde(default)]
    condition: InBraces<WrittenCondition>,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields, rename_all = "PascalCase")]
struct WrittenCondition {
    #[serde(deserialize_with = "not_null")]
    string_equals: Option<Compared>,
    #[serde(deserialize_with = "not_null")]
    string_like: Option<Compared>,
}

fn not_null<'de, D: Deserializer<'de>>(json: D) -> Result<Option<Compared>, D::Error> {
    InBraces::deserialize(json).map(|InBraces(compared)| Some(compared))
}

/// A struct that must be a JSON object. `serde` would also take a list for its fields, in order.
#[derive(Default)]
struct InBraces<T>(T);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for InBraces<T> {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        struct Fields<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for Fields<T> {
            type Value = T;

            fn expecting(&self, text: &mut std::fmt::Formatter) -> std::fmt::Result {
                text.write_str("an object, in braces")
            }

            fn visit_map<A: MapAccess<'de>>(self, fields: A) -> Result<T, A::Error> {
                T::deserialize(MapAccessDeserializer::new(fields))
            }
        }

        json.deserialize_map(Fields(PhantomData)).map(Self)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Compared {
    #[serde(rename = "s3:prefix")]
    prefix: List<String>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "write a string, or a list of them")]
enum List<T> {
    Many(Vec<T>),
    One(T),
}

impl<T> List<T> {
    fn into_vec(self) -> Vec<T> {
        match self {
            Self::Many(all) => all,
            Self::One(one) => vec![one],
        }
    }
}

impl TryFrom<Vec<Statement>> for Policy {
    type Error = S3Error;

    fn try_from(statements: Vec<Statement>) -> S3Result<Self> {
        check_length(statements.iter().map(Statement::least_json_bytes).sum())?;
        let floating =
            statements.iter().flat_map(Statement::names).filter_map(|it| it.split_once('*'));
        if floating.map(|(_, rest)| rest.len()).sum::<usize>() > MAX_FLOATING_BYTES {
            return Err(malformed(format!(
                "in all, {MAX_FLOATING_BYTES} bytes of its names may follow a *"
            )));
        }
        Ok(Self(statements))
    }
}

fn check_length(json_bytes: usize) -> S3Result<()> {
    match json_bytes {
        ..=MAX_POLICY_BYTES => Ok(()),
        _ => Err(malformed(format!("it may have {MAX_POLICY_BYTES} bytes at most"))),
    }
}

impl Policy {
    pub fn parse(json: &str) -> S3Result<Self> {
        check_length(json.len())?;
        // Not through `Value` or a map, which keep only the last of a field that is repeated.
        let InBraces::<WrittenPolicy>(written) = serde_json::from_str(json).map_err(malformed)?;
        let written = match written.statement.get() {
            many if many.starts_with('[') => serde_json::from_str(many),
            one => serde_json::from_str(one).map(|it| vec![it]),
        };
        let statements = written.map_err(malformed)?.into_iter().map(Statement::new);
        statements.collect::<S3Result<Vec<_>>>()?.try_into()
    }

    pub fn allows(&self, bucket: &str, usage: &Usage) -> bool {
        if usage.actions.is_empty() {
            return true;
        }
        let (resource, prefix) = match &usage.subject {
            Subject::Bucket => (bucket.to_owned(), None),
            Subject::Listing(prefix) => (bucket.to_owned(), Some(prefix.as_str())),
            Subject::Object(name) => (format!("{bucket}/{name}"), None),
        };
        let about_it = Vec::from_iter(self.0.iter().filter(|it| it.covers(&resource, prefix)));
        usage.actions.iter().map(|action| action.to_ascii_lowercase()).all(|action| {
            let has = |effect, action: &str| {
                about_it.iter().any(|it| it.effect == effect && is_like(&it.actions, action))
            };
            // Or `?versionId=null` would get round a `Deny` of GetObject.
            let plain =
                action.replace("objectversion", "object").replace("bucketversions", "bucket");
            has(Effect::Allow, &action) && !has(Effect::Deny, &action) && !has(Effect::Deny, &plain)
        })
    }
}

impl Statement {
    fn new(InBraces(written): InBraces<WrittenStatement>) -> S3Result<Self> {
        let without = |start: &str, text: String| match text.strip_prefix(start) {
            Some(rest) => Ok(rest.to_owned()),
            None if text == "*" => Ok(text),
            None => Err(malformed(format!("{text:?} must be * or begin with {start}"))),
        };
        let actions = written.action.into_vec().into_iter().map(|it| it.to_ascii_lowercase());
        let resources = written.resource.into_vec().into_iter();
        let WrittenCondition { string_equals, string_like } = written.condition.0;
        let conditions =
            [(Comparison::StringEquals, string_equals), (Comparison::StringLike, string_like)]
                .into_iter()
                .filter_map(|(how, with)| Some((how, with?.prefix.into_vec())));
        let statement = Self {
            effect: written.effect,
            actions: actions.map(|it| without("s3:", it)).collect::<S3Result<_>>()?,
            resources: resources.map(|it| without(ARN, it)).collect::<S3Result<_>>()?,
            conditions: conditions.collect(),
        };
        if statement.names().any(|it| it.contains("${")) {
            return Err(malformed("variables are not implemented; write their values"));
        }
        Ok(statement)
    }

    /// No JSON says it in less: each list has a name, and each string two quotation marks and a comma.
    fn least_json_bytes(&self) -> usize {
        let of_conditions = self.conditions.iter().map(|(_, prefixes)| prefixes);
        let lists = [&self.actions, &self.resources].into_iter().chain(of_conditions);
        let of_strings = |list: &[String]| list.iter().map(|it| it.len() + 3).sum::<usize>();
        lists.map(|list| r#""Action":"#.len() + of_strings(list)).sum()
    }

    /// Its resources and prefixes.
    fn names(&self) -> impl Iterator<Item = &String> {
        self.resources.iter().chain(self.conditions.iter().flat_map(|(_, prefixes)| prefixes))
    }

    fn covers(&self, resource: &str, prefix: Option<&str>) -> bool {
        let holds = |(comparison, values): &(Comparison, Vec<String>)| {
            prefix.is_some_and(|prefix| match comparison {
                Comparison::StringEquals => values.iter().any(|it| it == prefix),
                Comparison::StringLike => is_like(values, prefix),
            })
        };
        is_like(&self.resources, resource) && self.conditions.iter().all(holds)
    }
}

fn is_like(patterns: &[String], text: &str) -> bool {
    patterns.iter().any(|pattern| WildMatch::new(pattern).matches(text))
}

fn malformed(why: impl std::fmt::Display) -> S3Error {
    let code = S3ErrorCode::Custom("MalformedPolicyDocument".into());
    let mut error = S3Error::with_message(code, format!("the policy cannot be used: {why}"));
    error.set_status_code(hyper::StatusCode::BAD_REQUEST);
    error
}
