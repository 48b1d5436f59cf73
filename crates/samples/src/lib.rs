//! Sample bytes of messages and stored records, so that no format changes unnoticed.
//!
//! A test names a few types. A value is made up for every variant of every enum that they contain, and
//! its bytes are compared with a file in `recorded/`. After a change that is meant, rewrite the files:
//!
//! ```text
//! CAIRN_REWRITE_SAMPLES=1 cargo test --workspace --lib --test old_formats samples
//! ```
//!
//! `crates/samples/README.md` says which changes a release may make.

mod inventor;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Write;

use serde::{Deserialize, Serialize};

use self::inventor::{Inventor, short_name};

/// Samples by name, each with its bytes and what they stand for.
#[derive(Default)]
pub struct Samples {
    lines: BTreeMap<String, String>,
    /// The enums whose variants all have a sample.
    covered: BTreeSet<&'static str>,
}

impl Samples {
    /// Adds a `T`, and one for each variant of each enum in it that has no samples yet.
    pub fn of<T: Serialize + Deserialize<'static>>(mut self) -> Self {
        let root = short_name(std::any::type_name::<T>());
        let mut wanted = VecDeque::from([(root.clone(), Vec::new())]);
        while let Some((name, choices)) = wanted.pop_front() {
            let mut inventor = Inventor::new(choices);
            let value = T::deserialize(&mut inventor).unwrap_or_else(|it| panic!("{name}: {it}"));
            let bytes: &[u8] = postcard::to_stdvec(&value).expect("it is plain data").leak();
            let again = postcard::from_bytes::<T>(bytes).and_then(|it| postcard::to_stdvec(&it));
            assert_eq!(again.as_deref(), Ok(bytes), "{name} is not read as it was written");
            self.insert(name, bytes, &inventor.description);

            for (depth, &(of, variants)) in inventor.enums.iter().enumerate() {
                let is_new = self.covered.insert(of);
                for (index, variant) in variants.iter().enumerate().filter(|_| is_new) {
                    let choices = (0..depth).map(|at| inventor.choice(at)).chain([index]);
                    let name = format!("{root} with {}::{variant}", short_name(of));
                    wanted.push_back((name, choices.collect()));
                }
            }
        }
        self
    }

    /// Adds something that has an encoder of its own.
    pub fn with(mut self, name: &str, bytes: impl AsRef<[u8]>) -> Self {
        self.insert(name.into(), bytes.as_ref(), "");
        self
    }

    fn insert(&mut self, name: String, bytes: &[u8], description: &str) {
        let line = format!("{}\t{description}", hex::encode(bytes)).trim_end().to_owned();
        assert!(!self.lines.contains_key(&name), "two samples are called {name}");
        self.lines.insert(name, line);
    }

    /// Fails unless they are those in `recorded/<file>.tsv`.
    #[track_caller]
    pub fn check(self, file: &str) {
        let path = format!("{}/recorded/{file}.tsv", env!("CARGO_MANIFEST_DIR"));
        // Off by default, as it accepts any change. Set it after one that is meant. It gains no speed.
        // See `journal/feature-levels.md`.
        if std::env::var_os("CAIRN_REWRITE_SAMPLES").is_some() {
            std::fs::write(&path, self.text()).expect("the folder is in the repository");
        }
        let differences = self.differences(&std::fs::read_to_string(&path).unwrap_or_default());
        assert!(
            differences.is_empty(),
            "{path} differs:\n  {}\nIf crates/samples/README.md allows that, run\n  \
             CAIRN_REWRITE_SAMPLES=1 cargo test --workspace --lib --test old_formats samples",
            differences.join("\n  ")
        );
    }

    fn text(&self) -> String {
        self.lines.iter().fold(String::new(), |mut text, (name, line)| {
            writeln!(text, "{name}\t{line}").expect("a string takes any text");
            text
        })
    }

    fn differences(&self, recorded: &str) -> Vec<String> {
        let mut recorded: BTreeMap<_, _> =
            recorded.lines().filter_map(|line| line.split_once('\t')).collect();
        let mut differences = Vec::new();
        for (name, line) in &self.lines {
            let what = match recorded.remove(&**name) {
                Some(old) if old == line => continue,
                Some(old) if old.split('\t').next() == line.split('\t').next() => {
                    "has a field that was renamed, moved or given another type"
                }
                Some(_) => "has other bytes",
                None => "has no sample",
            };
            differences.push(format!("{name} {what}"));
        }
        differences.extend(recorded.keys().map(|name| format!("{name} is gone")));
        differences
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What the samples of `Message` show, if its inner enum has these variants.
    macro_rules! samples_with {
        ($($variants:tt)*) => {{
            #[derive(Serialize, Deserialize)]
            enum Inner { $($variants)* }
            #[derive(Serialize, Deserialize)]
            enum Message { Ping, Batch(Vec<Option<Inner>>) }
            Samples::default().of::<Message>()
        }};
    }

    #[test]
    fn a_new_variant_a_new_field_and_a_swap_are_each_noticed_however_deep() {
        let recorded = samples_with! { Stop, Go { from: u32, to: u32 } }.text();
        let differences = |samples: Samples| samples.differences(&recorded).join("; ");
        assert_eq!(differences(samples_with! { Stop, Go { from: u32, to: u32 } }), "");
        assert_eq!(
            differences(samples_with! { Stop, Go { from: u32, to: u32 }, Wait }),
            "Message with Inner::Wait has no sample"
        );
        assert_eq!(
            differences(samples_with! { Stop, Go { from: u32, to: u32, fast: bool } }),
            "Message with Inner::Go has other bytes"
        );
        assert!(differences(samples_with! { Stop, Go { to: u32, from: u32 } }).contains("moved"));
        assert!(differences(samples_with! { Go { from: u32, to: u32 }, Stop }).contains("other"));
        assert_eq!(differences(samples_with! { Stop }), "Message with Inner::Go is gone");
    }
}
