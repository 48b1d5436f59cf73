//! Whatever the manual points at is there, and so is whatever points at the manual.
#![cfg(test)]

use std::fs;
use std::path::{Path, PathBuf};

use cairn_xtask::repository;
use pulldown_cmark::{Event, Options, Parser, Tag, TagEnd};
use regex::Regex;
use walkdir::WalkDir;

/// With the pages for maintainers, which lie beside the code.
const MANUAL: [&str; 7] =
    ["README.md", "ARCHITECTURE.md", "CHANGELOG.md", "docs", "crates", "audit", "tools"];

#[test]
fn every_link_in_the_manual_leads_to_a_file_and_a_heading() {
    let broken = broken_links(&pages(&MANUAL), |_| true);
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_link_from_the_journal_to_the_manual_leads_somewhere() {
    let is_to_manual = |link: &str| MANUAL.iter().any(|it| link.contains(&format!("../{it}/")));
    let broken = broken_links(&pages(&["journal"]), is_to_manual);
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_page_that_code_names_is_there() {
    let page = Regex::new(r"\b(docs|crates|audit)/[\w/-]+\.md(#[a-z0-9_-]+)?").unwrap();
    let mut broken = Vec::new();
    for file in files(&["crates", "audit", "deploy", "tools"]) {
        let text = String::from_utf8_lossy(&fs::read(&file).unwrap()).into_owned();
        let missing = page.find_iter(&text).filter(|it| !resolves(&repository(), it.as_str()));
        broken.extend(missing.map(|it| format!("{}: {}", file.display(), it.as_str())));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

#[test]
fn every_source_file_that_the_architecture_names_has_the_functions_named_with_it() {
    let text = fs::read_to_string(repository().join("ARCHITECTURE.md")).unwrap();
    let mention = Regex::new(r"`(\w+/src/[\w/.]+)`((?:[:,] `\w+`)*)").unwrap();
    let name = Regex::new(r"\w+").unwrap();
    assert!(mention.is_match(&text));
    let mut missing = Vec::new();
    for (_, [path, functions]) in mention.captures_iter(&text).map(|it| it.extract()) {
        let file = repository().join("crates").join(path);
        missing.extend((!file.exists()).then(|| path.to_owned()));
        let code = fs::read_to_string(file).unwrap_or_default();
        let names = name.find_iter(functions).map(|it| it.as_str());
        let absent = names.filter(|name| !code.contains(&format!("fn {name}")));
        missing.extend(absent.map(|name| format!("{path}: {name}")));
    }
    assert!(missing.is_empty(), "{missing:#?}");
}

#[test]
fn the_page_on_the_protocol_names_every_message_and_every_change_to_the_map() {
    let page = fs::read_to_string(repository().join("crates/cluster/README.md")).unwrap();
    let sources = files(&["crates/wire/src/message", "crates/map/src/change.rs"]);
    let code = String::from_iter(sources.map(|file| fs::read_to_string(file).unwrap()));
    let variant = Regex::new(r"(?m)^    ([A-Z]\w+)").unwrap();
    let mut missing = Vec::new();
    for name in ["Request", "Op", "Question", "Change"] {
        let (_, rest) = code.split_once(&format!(" enum {name} {{")).unwrap();
        let (body, _) = rest.split_once("\n}").unwrap();
        let names = variant.captures_iter(body).map(|it| it.extract::<1>().1[0]);
        missing.extend(names.filter(|name| !page.contains(&format!("`{name}`"))));
    }
    assert_eq!(missing, ["Replica", "Upkeep"], "only these two wrap others, and need no row");
}

#[test]
fn a_missing_file_or_heading_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let page = folder.path().join("a.md");
    let text =
        "# A disk's `life`\n[a](#a-disks-life) [b](a.md#b) [c](c.md) `[d](d.md)` ![e](e.png)";
    fs::write(&page, text).unwrap();
    let expected = ["a.md#b", "c.md", "e.png"].map(|link| format!("{}: {link}", page.display()));
    assert_eq!(broken_links(&[page], |_| true), expected);
}

fn broken_links(pages: &[PathBuf], is_checked: impl Fn(&str) -> bool) -> Vec<String> {
    let mut broken = Vec::new();
    for page in pages {
        for event in Parser::new_ext(&fs::read_to_string(page).unwrap(), Options::ENABLE_TABLES) {
            let Event::Start(Tag::Link { dest_url: link, .. } | Tag::Image { dest_url: link, .. }) =
                event
            else {
                continue;
            };
            let name = if link.starts_with('#') { page.file_name().unwrap() } else { "".as_ref() };
            let target = format!("{}{link}", name.display());
            let is_relative = !link.contains("://");
            if is_relative && is_checked(&link) && !resolves(page.parent().unwrap(), &target) {
                broken.push(format!("{}: {link}", page.display()));
            }
        }
    }
    broken
}

fn resolves(folder: &Path, link: &str) -> bool {
    match link.split_once('#') {
        None => folder.join(link).exists(),
        Some((file, anchor)) => fs::read_to_string(folder.join(file))
            .is_ok_and(|text| anchors(&text).iter().any(|it| it == anchor)),
    }
}

/// The anchors that GitHub gives to a page's headings.
fn anchors(text: &str) -> Vec<String> {
    let (mut anchors, mut heading) = (Vec::new(), String::new());
    for event in Parser::new(text) {
        match event {
            Event::Start(Tag::Heading { .. }) => heading.clear(),
            Event::Text(words) | Event::Code(words) => heading += &words.to_lowercase(),
            Event::End(TagEnd::Heading(_)) => {
                heading.retain(|it| it.is_alphanumeric() || " -_".contains(it));
                anchors.push(heading.replace(' ', "-"));
            }
            _ => {}
        }
    }
    anchors
}

fn pages(roots: &[&str]) -> Vec<PathBuf> {
    files(roots).filter(|file| file.extension().is_some_and(|it| it == "md")).collect()
}

fn files(roots: &[&str]) -> impl Iterator<Item = PathBuf> {
    let entries = roots.iter().flat_map(|root| WalkDir::new(repository().join(root)));
    entries.map(|entry| entry.unwrap().into_path()).filter(|path| path.is_file())
}
