//! A policy's JSON.

use std::collections::BTreeSet;
use std::marker::PhantomData;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::{Condition, Effect, Holder, Statement};

pub const ARN: &str = "arn:aws:s3:::";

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
    #[serde(default, deserialize_with = "not_null")]
    principal: Option<Principal>,
    action: List<String>,
    resource: List<String>,
    #[serde(default, deserialize_with = "not_null")]
    condition: Option<Fields<Fields<List<Scalar>>>>,
}

impl WrittenStatement {
    /// Catalogs such as Lakekeeper add that to a session's policy. Here it allows nothing.
    fn only_allows_kms(&self) -> bool {
        let actions = match &self.action {
            List::Many(all) => all.as_slice(),
            List::One(one) => std::slice::from_ref(one),
        };
        self.effect == Effect::Allow
            && !actions.is_empty()
            && actions.iter().all(|it| it.starts_with("kms:"))
    }
}

fn not_null<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    json: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(json).map(Some)
}

#[derive(Deserialize)]
#[serde(untagged, expecting = r#"the Principal must be "*""#)]
enum Principal {
    Bare(String),
    ByKind(Fields<List<String>>),
}

impl Principal {
    fn names_everybody(self) -> bool {
        match self {
            Self::Bare(name) => name == "*",
            Self::ByKind(Fields(kinds)) => {
                !kinds.is_empty()
                    && kinds
                        .into_iter()
                        .all(|(kind, names)| kind == "AWS" && names.into_vec() == ["*"])
            }
        }
    }
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Scalar {
    Text(String),
    Flag(bool),
    Number(f64),
}

impl Scalar {
    fn into_text(self) -> String {
        match self {
            Self::Text(text) => text,
            Self::Flag(flag) => flag.to_string(),
            Self::Number(number) => number.to_string(),
        }
    }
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

/// An object with any names, of which none is repeated. A map would keep only the last.
struct Fields<T>(Vec<(String, T)>);

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Fields<T> {
    fn deserialize<D: Deserializer<'de>>(json: D) -> Result<Self, D::Error> {
        struct Each<T>(PhantomData<T>);

        impl<'de, T: Deserialize<'de>> Visitor<'de> for Each<T> {
            type Value = Vec<(String, T)>;

            fn expecting(&self, text: &mut std::fmt::Formatter) -> std::fmt::Result {
                text.write_str("an object, in braces")
            }

            fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self::Value, A::Error> {
                let (mut all, mut names) = (Vec::new(), BTreeSet::new());
                while let Some((name, value)) = fields.next_entry::<String, T>()? {
                    if !names.insert(name.to_ascii_lowercase()) {
                        return Err(A::Error::custom(format!("{name:?} is repeated")));
                    }
                    all.push((name, value));
                }
                Ok(all)
            }
        }

        json.deserialize_map(Each(PhantomData)).map(Self)
    }
}

/// A struct that must be a JSON object. `serde` would also take a list for its fields, in order.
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

/// What `json` says, if that is well formed for `holder`.
pub fn statements(json: &str, holder: Holder) -> Result<Vec<Statement>, String> {
    // Not through `Value`, which keeps only the last of a field that is repeated.
    let InBraces::<WrittenPolicy>(written) =
        serde_json::from_str(json).map_err(|it| it.to_string())?;
    let written: Result<Vec<InBraces<WrittenStatement>>, _> = match written.statement.get() {
        many if many.starts_with('[') => serde_json::from_str(many),
        one => serde_json::from_str(one).map(|it| vec![it]),
    };
    written
        .map_err(|it| it.to_string())?
        .into_iter()
        .filter(|InBraces(it)| !(holder == Holder::Session && it.only_allows_kms()))
        .map(|InBraces(it)| statement(it, holder))
        .collect()
}

fn statement(written: WrittenStatement, holder: Holder) -> Result<Statement, String> {
    match (holder, written.principal.map(Principal::names_everybody)) {
        (Holder::Bucket, Some(true)) | (Holder::Key | Holder::Session, None) => {}
        (Holder::Bucket, _) => {
            return Err(
                r#"the Principal must be "*"; give one key a policy with `cairn admin set-policy`"#
                    .into(),
            );
        }
        _ => return Err("only a bucket's policy has a Principal".into()),
    }
    let without = |start: &str, text: String| match text.strip_prefix(start) {
        Some(rest) => Ok(rest.to_owned()),
        None if text == "*" => Ok(text),
        None => Err(format!("{text:?} must be * or begin with {start}")),
    };
    let mut conditions = Vec::new();
    for (operator, Fields(keys)) in written.condition.into_iter().flat_map(|it| it.0) {
        if keys.is_empty() {
            return Err(format!("{operator:?} compares nothing"));
        }
        for (key, values) in keys {
            let values = values.into_vec().into_iter().map(|it| unescape(&it.into_text()));
            let values = values.collect::<Result<_, _>>()?;
            conditions.push(Condition::new(&operator, &key, values)?);
        }
    }
    let actions = written.action.into_vec().into_iter().map(|it| it.to_ascii_lowercase());
    let resources = written.resource.into_vec().into_iter();
    Ok(Statement {
        effect: written.effect,
        actions: actions.map(|it| without("s3:", it)).collect::<Result<_, _>>()?,
        resources: resources.map(|it| without(ARN, unescape(&it)?)).collect::<Result<_, _>>()?,
        conditions,
    })
}

/// IAM writes a dollar sign as `${$}`.
fn unescape(name: &str) -> Result<String, String> {
    if name.split("${$}").any(|it| it.contains("${")) {
        return Err("of variables, only ${$} is implemented; write their values".into());
    }
    Ok(name.replace("${$}", "$"))
}
