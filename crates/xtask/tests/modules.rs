//! No two top-level modules of a crate import each other, so each can be read without the other.
#![cfg(test)]

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

#[test]
fn no_two_top_level_modules_import_each_other() {
    for folder in children(&Path::new(env!("CARGO_MANIFEST_DIR")).join("..")) {
        let (name, pairs) = (stem(&folder), mutual_imports(&folder.join("src")));
        assert!(pairs.is_empty(), "these modules of {name} import each other: {pairs:?}");
    }
}

#[test]
fn every_name_in_a_group_of_imports_is_found() {
    let code = "use crate::{a::{B, C}, D,\n e};\nfn f() -> crate::g::H { other_crate::i() }";
    assert_eq!(names_after("crate::", code), ["a", "D", "e", "g"]);
}

fn mutual_imports(src: &Path) -> Vec<(String, String)> {
    // A name that the crate's root exports counts as an import of the module that defines it.
    let root = code_of(&src.join("lib.rs")) + &code_of(&src.join("main.rs"));
    let mut homes = BTreeMap::new();
    for path in root.split(';').filter_map(|statement| Some(statement.split_once("use ")?.1)) {
        let mut path = words(path).filter(|word| !["crate", "self"].contains(word));
        let Some(module) = path.next() else { continue };
        let all = path.clone().next().is_none().then(|| code_of(&src.join(format!("{module}.rs"))));
        let names = path.map(String::from).chain(all.iter().flat_map(|code| public_names(code)));
        homes.extend(names.map(|name| (name, module.to_string())));
    }

    let mut imports = BTreeSet::new();
    for module in children(src) {
        for file in files_without_tests(&module) {
            let levels = file.strip_prefix(src).unwrap().components().count();
            let to_root = "super::".repeat(levels - usize::from(file.ends_with("mod.rs")));
            let code = code_of(&file);
            for name in [names_after("crate::", &code), names_after(&to_root, &code)].concat() {
                imports.insert((stem(&module), homes.get(name).map_or(name, |it| it).to_string()));
            }
        }
    }
    let is_mutual = |(a, b): &&(String, String)| a < b && imports.contains(&(b.clone(), a.clone()));
    imports.iter().filter(is_mutual).cloned().collect()
}

/// The first name of each path that starts with `prefix`.
fn names_after<'a>(prefix: &str, code: &'a str) -> Vec<&'a str> {
    let mut names = Vec::new();
    for (at, _) in code.match_indices(prefix).filter(|(at, _)| !code[..*at].ends_with(is_in_word)) {
        let (rest, mut depth) = (&code[at + prefix.len()..], 0);
        for (at, next) in rest.char_indices() {
            depth += i32::from(next == '{') - i32::from(next == '}');
            if at == 0 || (depth == 1 && next == ',' && !rest[at + 1..].trim().starts_with('}')) {
                names.extend(words(&rest[at..]).next());
            }
            if depth == 0 {
                break;
            }
        }
    }
    names
}

fn public_names(code: &str) -> impl Iterator<Item = String> {
    let items = code.lines().filter_map(|line| line.strip_prefix("pub "));
    items.filter_map(|item| words(item).nth(1).map(String::from))
}

fn words(code: &str) -> impl Iterator<Item = &str> + Clone {
    code.split(|it| !is_in_word(it)).filter(|word| !word.is_empty())
}

fn is_in_word(character: char) -> bool {
    character.is_alphanumeric() || character == '_'
}

/// A file without its comments and the tests at its end. One that is missing is empty.
fn code_of(file: &Path) -> String {
    let text = fs::read_to_string(file).unwrap_or_default();
    let lines = text.lines().take_while(|line| !line.ends_with("mod tests {"));
    lines.filter(|line| !line.trim_start().starts_with("//")).collect::<Vec<_>>().join("\n")
}

fn files_without_tests(path: &Path) -> Vec<PathBuf> {
    if stem(path) == "tests" {
        Vec::new()
    } else if path.is_dir() {
        children(path).flat_map(|child| files_without_tests(&child)).collect()
    } else {
        path.extension().filter(|it| *it == "rs").map(|_| path.into()).into_iter().collect()
    }
}

fn children(folder: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path())
}

fn stem(path: &Path) -> String {
    path.file_stem().unwrap().to_string_lossy().into()
}
