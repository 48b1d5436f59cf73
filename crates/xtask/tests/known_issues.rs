//! The known issues, the tests that are expected to fail, and the journal of bugs agree.
#![cfg(test)]

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use cairn_xtask::repository;

const PREFIX: &str = "known_issue_";

#[test]
fn the_known_issues_name_exactly_the_tests_that_are_expected_to_fail() {
    let mut tests = BTreeSet::new();
    for file in files(&repository().join("crates"), "rs") {
        let code = fs::read_to_string(&file).unwrap();
        for (at, _) in code.match_indices(&format!("fn {PREFIX}")) {
            let name = words(&code[at..]).nth(1).unwrap();
            let attributes = code[..at].rsplit("\n\n").next().unwrap();
            let is_marked =
                attributes.contains("#[should_panic(") && attributes.contains("expected");
            assert!(is_marked, "{name} must say what it is expected to fail with");
            tests.insert(name.to_owned());
        }
    }
    let page = fs::read_to_string(repository().join("docs/known-issues.md")).unwrap();
    let named = words(&page).filter(|word| word.starts_with(PREFIX)).map(String::from);
    let named = BTreeSet::from_iter(named);
    let gone = Vec::from_iter(named.difference(&tests));
    let unlisted = Vec::from_iter(tests.difference(&named));
    assert!(gone.is_empty() && unlisted.is_empty(), "gone: {gone:#?}\nunlisted: {unlisted:#?}");
}

#[test]
fn every_bug_in_the_journal_is_in_its_index() {
    let folder = repository().join("journal/bugs");
    let index = fs::read_to_string(folder.join("README.md")).unwrap();
    for file in files(&folder, "md") {
        let name = file.file_name().unwrap().to_str().unwrap();
        assert!(name == "README.md" || index.contains(&format!("]({name})")), "it lacks {name}");
    }
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty())
}

fn files(folder: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let expand = |path: PathBuf| match path.is_dir() {
        true => files(&path, extension),
        false => Vec::from_iter(path.extension().is_some_and(|it| it == extension).then_some(path)),
    };
    paths.flat_map(expand).collect()
}
