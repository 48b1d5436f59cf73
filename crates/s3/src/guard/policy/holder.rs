//! What the policy of each kind of holder may say.

use std::sync::LazyLock;

use wildmatch::WildMatch;

use super::{Effect, Statement};
use crate::guard::usage::{ABOUT_THE_POLICY, all_actions};

/// All that a bucket's policy can allow to everybody.
const PUBLIC_ACTIONS: [&str; 3] = ["GetObject", "ListBucket", "GetBucketLocation"];

/// Each action as IAM writes it and in lower case, and whether it is about an object.
static ACTIONS: LazyLock<Vec<(&str, String, bool)>> = LazyLock::new(|| {
    all_actions()
        .into_iter()
        .map(|(name, on_object)| (name, name.to_ascii_lowercase(), on_object))
        .collect()
});

/// Whose a policy is.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Holder {
    /// It narrows what the key of some temporary credentials may do.
    Session,
    /// It adds to the key's rights, and takes from them.
    Key,
    /// It lets everybody read, and forbids things to everybody.
    Bucket,
}

impl Holder {
    /// As in AWS. A token holds its policy, and must fit into a request's head.
    pub(super) fn check_length(self, json_bytes: usize) -> Result<(), String> {
        let most_bytes = if self == Self::Session { 2048 } else { 20 << 10 };
        (json_bytes <= most_bytes)
            .then_some(())
            .ok_or_else(|| format!("it may have {most_bytes} bytes at most"))
    }

    pub(super) fn check(self, statements: &[Statement]) -> Result<(), String> {
        // What follows a `*` may be compared at every place in a name, and a batch has 1,000 names.
        let most_bytes = if self == Self::Session { 256 } else { 1024 };
        let floating =
            statements.iter().flat_map(Statement::names).filter_map(|it| it.split_once('*'));
        if floating.map(|(_, rest)| rest.len()).sum::<usize>() > most_bytes {
            return Err(format!("in all, {most_bytes} bytes of its names may follow a *"));
        }
        match self {
            Self::Session
                if statements.iter().flat_map(|it| &it.conditions).all(|it| it.fits_a_token()) =>
            {
                self.check_length(statements.iter().map(least_json_bytes).sum())
            }
            Self::Session => {
                Err("its conditions can only be StringEquals and StringLike on s3:prefix".into())
            }
            _ if statements.is_empty() => Err("it has no statement".into()),
            _ => statements.iter().try_for_each(|it| self.check_lasting(it)),
        }
    }

    /// Refuses a statement that would do less than it seems to, as a misspelled `Deny` does.
    fn check_lasting(self, statement: &Statement) -> Result<(), String> {
        let Statement { effect, actions, resources, conditions } = statement;
        if conditions.iter().any(|it| it.values.is_empty()) {
            return Err("a condition has no value".into());
        } else if *effect == Effect::Allow && conditions.iter().any(|it| it.may_be_put_off()) {
            return Err("only a Deny can have a condition on encryption or retention".into());
        }
        let may_be_an_object = resources.iter().any(|it| it.contains(['/', '*']));
        let may_be_a_bucket = resources.iter().any(|it| !it.contains('/'));
        let mut applies = false;
        for pattern in actions {
            let matcher = WildMatch::new(pattern);
            let named = Vec::from_iter(ACTIONS.iter().filter(|it| matcher.matches(&it.1)));
            let are_all_in = |list: &[&str]| named.iter().all(|it| list.contains(&it.0));
            let on_its_resources =
                || named.iter().filter(|it| if it.2 { may_be_an_object } else { may_be_a_bucket });
            let is_tested = |action| conditions.iter().all(|it| it.bears_on(action));
            let flaw = match (self, effect) {
                _ if named.is_empty() => "is no action that Cairn has",
                (Self::Bucket, Effect::Allow) if !are_all_in(&PUBLIC_ACTIONS) => {
                    "cannot be allowed to everybody; GetObject, ListBucket and GetBucketLocation can"
                }
                (Self::Bucket, Effect::Deny) if are_all_in(&ABOUT_THE_POLICY) => {
                    "cannot be denied, as an owner can always change the policy"
                }
                (Self::Key, Effect::Allow) if are_all_in(&["CreateBucket"]) => {
                    "is allowed only by `cairn admin may-create-buckets`"
                }
                (_, Effect::Deny) if on_its_resources().next().is_none() => {
                    "applies to none of its resources; objects are BUCKET/*, and the bucket is BUCKET"
                }
                (_, Effect::Deny) if !on_its_resources().any(|it| is_tested(it.0)) => {
                    "has nothing that its condition could test; give it a statement of its own"
                }
                _ => "",
            };
            if !flaw.is_empty() {
                return Err(format!("{:?} {flaw}", format!("s3:{pattern}")));
            }
            applies |= on_its_resources().next().is_some();
        }
        applies.then_some(()).ok_or_else(|| {
            "a statement's actions apply to none of its resources; objects are BUCKET/*, and the bucket is BUCKET".into()
        })
    }
}

/// No JSON says it in less: each list has a name, and each string two quotation marks and a comma.
fn least_json_bytes(statement: &Statement) -> usize {
    let of_conditions = statement.conditions.iter().map(|it| &it.values);
    let lists = [&statement.actions, &statement.resources].into_iter().chain(of_conditions);
    let of_strings = |list: &[String]| list.iter().map(|it| it.len() + 3).sum::<usize>();
    lists.map(|list| r#""Action":"#.len() + of_strings(list)).sum()
}
