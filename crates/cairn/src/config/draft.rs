//! Writing configuration files, as `dev` and `setup` do.

use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use toml::{Table, Value};
use toml_edit::{DocumentMut, Item};

use super::Config;

/// These are text even if they look like a number, as a cloud's zones do.
const NAMES: [&str; 2] = ["name", "zone"];

/// One setting, as given on the command line: `storage.cache_size=1GiB`.
#[derive(Debug, Clone)]
pub struct Setting {
    name: String,
    value: Value,
}

impl FromStr for Setting {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (name, value) = text.split_once('=').context("write it as NAME=VALUE")?;
        // Shells eat quotes, so whatever is not a TOML value is taken for a string.
        let name = name.trim();
        let fits = |it: &Value| it.is_str() || !NAMES.contains(&name);
        let value = value.parse().ok().filter(fits).unwrap_or_else(|| value.into());
        Ok(Self { name: name.into(), value })
    }
}

impl Setting {
    /// The same as `NAME=VALUE`.
    pub fn new(name: &str, value: impl Into<Value>) -> Self {
        Self { name: name.into(), value: value.into() }
    }

    /// With its table, as in `storage.cache_size`.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// With `node` in place of each `{name}` in its value.
    pub fn for_node(&self, node: &str) -> Self {
        fn own(value: &Value, node: &str) -> Value {
            match value {
                Value::String(text) => text.replace("{name}", node).into(),
                Value::Array(all) => Value::Array(all.iter().map(|it| own(it, node)).collect()),
                other => other.clone(),
            }
        }
        Self { name: self.name.clone(), value: own(&self.value, node) }
    }
}

/// What a node would make of `file` with `settings` changed, and its new text if any differs. Its
/// comments and its other settings stay.
pub fn revise(file: &Path, settings: &[Setting]) -> Result<(Option<String>, Config)> {
    let before = Config::load_alone(file)?;
    let text = std::fs::read_to_string(file)?;
    let mut document: DocumentMut = text.parse()?;
    for Setting { name, value } in settings {
        let mut item = document.as_item_mut();
        for key in name.split('.') {
            let table = item.or_insert(toml_edit::table()).as_table_like_mut();
            item = table
                .with_context(|| format!("`{name}` is no setting"))?
                .entry(key)
                .or_insert(Item::None);
        }
        let mut value: toml_edit::Value = value.to_string().parse()?;
        if let Some(old) = item.as_value() {
            *value.decor_mut() = old.decor().clone();
        }
        *item = value.into();
    }
    let revised = document.to_string();
    if revised.parse::<Table>()? == text.parse::<Table>()? {
        return Ok((None, before));
    }
    let after = Config::parse(&revised, file.parent().context("a file has a folder")?)?;
    let fixed = |it: &Config| (it.name.clone(), it.state_dir.clone(), it.registry.prefix.clone());
    ensure!(
        fixed(&after) == fixed(&before),
        "with another `name`, `state_dir` or `registry.prefix` the node would not find its data or \
         its cluster; edit the file if you mean it"
    );
    Ok((Some(revised), after))
}

/// A configuration file in the making.
#[derive(Clone, Default)]
pub struct Draft(Table);

impl Draft {
    pub(super) fn parse(text: &str) -> Result<Self> {
        text.parse().map(Self).map_err(|error| super::syntax_error(text, &error))
    }

    /// Its settings, with `overrides` on top.
    pub(super) fn with(mut self, overrides: &[Setting]) -> Table {
        for Setting { name, value } in overrides {
            self.set(name, value.clone());
        }
        self.0
    }

    /// Sets `name`, which may have a table's name and a dot before it.
    pub fn set(&mut self, name: &str, value: impl Into<Value>) {
        let (table, key) = match name.split_once('.') {
            None => (&mut self.0, name),
            Some((table, key)) => match self.0.entry(table).or_insert(Table::new().into()) {
                Value::Table(table) => (table, key),
                // Written with its dot, it is reported as unknown under the name it was given.
                _ => (&mut self.0, name),
            },
        };
        table.insert(key.into(), value.into());
    }

    /// Puts S3 on `port`, and the other two on the next ports.
    pub fn listen(&mut self, ip: IpAddr, port: u16) {
        for (service, port) in ["s3", "admin", "nodes"].into_iter().zip(port..) {
            self.set(&format!("listen.{service}"), SocketAddr::new(ip, port).to_string());
        }
    }

    /// Turns TLS on, with the files `NAME.pem` and `NAME.key`.
    pub fn secure(&mut self, name: &str, authority_file: &str) {
        self.set("tls.certificate_file", format!("{name}.pem"));
        self.set("tls.key_file", format!("{name}.key"));
        self.set("tls.authority_file", authority_file);
    }

    /// The file's text, with `overrides` on top; and what a node would make of it in `folder`.
    pub fn finish(self, overrides: &[Setting], folder: &Path) -> Result<(String, Config)> {
        let text = toml::to_string_pretty(&self.with(overrides))?;
        let config = Config::parse(&text, folder)?;
        Ok((text, config))
    }
}
