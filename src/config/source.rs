//! Merges the configuration file with overrides, and attributes each mistake to its origin and key.

use super::NodeConfig;
use crate::input::{check_characters, read_text_file};
use serde::Serialize;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use toml::{Table, Value};

/// A mistake in the value of one key. `ConfigSource::locate_error` adds where the key was set.
#[derive(Debug)]
pub struct KeyError {
    key: String,
    problem: String,
}

impl KeyError {
    pub fn new(key: &str, problem: impl Display) -> Self {
        Self { key: key.to_owned(), problem: format!("{problem:#}") }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{origin}: {problem}")]
pub struct ConfigError {
    origin: String,
    problem: String,
}

impl ConfigError {
    pub fn for_file(path: &Path, problem: impl Display) -> Self {
        Self { origin: format!("cannot read {}", path.display()), problem: format!("{problem:#}") }
    }
}

/// `KEY=VALUE`, where `KEY` may be dotted. A `VALUE` that is not valid TOML is a string.
#[derive(Clone, Debug)]
pub struct Override {
    key: String,
    value: Value,
}

impl Override {
    /// Returns `None` if `value` is `None`.
    pub fn new(key: &str, value: impl Serialize) -> Option<Self> {
        Some(Self { key: key.to_owned(), value: Value::try_from(value).ok()? })
    }

    fn insert_into(&self, mut table: &mut Table) -> Result<(), KeyError> {
        let mut key = self.key.as_str();
        while let Some((table_name, remainder)) = key.split_once('.') {
            let entry = table.entry(table_name).or_insert_with(|| Table::new().into());
            table =
                entry.as_table_mut().ok_or_else(|| KeyError::new(&self.key, format!("{table_name} is not a table")))?;
            key = remainder;
        }
        table.insert(key.to_owned(), self.value.clone());
        Ok(())
    }
}

impl FromStr for Override {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
        let value = value.trim();
        Ok(Self { key: key.trim().to_owned(), value: value.parse().unwrap_or_else(|_| value.into()) })
    }
}

pub struct ConfigSource {
    pub file: Option<PathBuf>,
    /// Later overrides take precedence.
    pub overrides: Vec<Override>,
}

impl ConfigSource {
    pub fn load_config(&self) -> Result<NodeConfig, ConfigError> {
        let config: NodeConfig = serde_path_to_error::deserialize(self.load_table()?)
            .map_err(|error| self.locate_error(KeyError::new(&error.path().to_string(), error.inner().message())))?;
        config.check_positive_values().map_err(|error| self.locate_error(error))?;
        Ok(config)
    }

    pub fn load_table(&self) -> Result<Table, ConfigError> {
        let mut table = self.file.as_deref().map(read_table).transpose()?.unwrap_or_default();
        for entry in &self.overrides {
            entry.insert_into(&mut table).map_err(|error| self.locate_error(error))?;
        }
        Ok(table)
    }

    pub fn locate_error(&self, KeyError { key, problem }: KeyError) -> ConfigError {
        let is_overridden =
            self.overrides.iter().any(|entry| is_within(&key, &entry.key) || is_within(&entry.key, &key));
        let file = self.file.as_ref().filter(|_| !is_overridden);
        let origin = file.map_or_else(|| "command line".to_owned(), |path| path.display().to_string());
        ConfigError { origin, problem: format!("key `{key}`: {problem}") }
    }
}

/// Returns whether the dotted `key` is `ancestor` or lies inside it.
fn is_within(key: &str, ancestor: &str) -> bool {
    key.strip_prefix(ancestor).is_some_and(|suffix| suffix.is_empty() || suffix.starts_with(['.', '[']))
}

fn read_table(path: &Path) -> Result<Table, ConfigError> {
    let build_error = |problem: String| ConfigError { origin: path.display().to_string(), problem };
    let text = read_text_file(path).map_err(|error| build_error(error.to_string()))?;
    let mut table = text.parse::<Table>().map_err(|error| build_error(error.to_string()))?;
    for (key, value) in &table {
        check_strings(key, value)
            .map_err(|KeyError { key, problem }| build_error(format!("key `{key}`: {problem}")))?;
    }
    resolve_paths(&mut table, path.parent().unwrap_or(path));
    Ok(table)
}

/// Rejects the names, addresses and paths within `value` that differ from how they look.
fn check_strings(key: &str, value: &Value) -> Result<(), KeyError> {
    let check_text = |text: &str| {
        let result =
            if text.trim() == text { check_characters(text) } else { Err("starts or ends with white space".into()) };
        result.map_err(|problem| KeyError::new(key, format!("{text:?} {problem}")))
    };
    match value {
        Value::String(text) => check_text(text),
        Value::Array(items) => {
            items.iter().enumerate().try_for_each(|(index, item)| check_strings(&format!("{key}[{index}]"), item))
        }
        Value::Table(table) => table.iter().try_for_each(|(name, item)| {
            check_text(name)?;
            check_strings(&format!("{key}.{name}"), item)
        }),
        _ => Ok(()),
    }
}

/// Interprets the relative paths in `table` against `directory`. The key of every path ends in `_file` or `_dir`.
fn resolve_paths(table: &mut Table, directory: &Path) {
    for (key, value) in table {
        match value {
            Value::Table(nested) => resolve_paths(nested, directory),
            Value::String(path) if key.ends_with("_file") || key.ends_with("_dir") => {
                *path = directory.join(&path).to_string_lossy().into_owned();
            }
            _ => {}
        }
    }
}
