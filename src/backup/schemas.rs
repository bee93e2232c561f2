//! Reads the schemas for a backup, during which `applySchema` may change them, and finds their newest versions in a file.

use super::SchemaDefinition;
use super::archive::{ArchiveReader, ArchiveWriter, EntryKind, EntryWriter};
use crate::remote::{Connection, MAX_PAGE_SIZE};
use anyhow::Context;
use bson::doc;
use futures_util::TryStreamExt;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::pin::pin;
use std::rc::Rc;
use std::time::Instant;
use tokio::sync::Mutex;

#[derive(Default)]
struct SchemaState {
    first_version: Option<i64>,
    /// With the time at which its read started.
    latest: Option<(Instant, SchemaDefinition)>,
}

pub struct SchemaReader<'a> {
    connection: &'a Connection,
    states: RefCell<BTreeMap<String, Rc<Mutex<SchemaState>>>>,
}

fn append_schema(archive: &mut ArchiveWriter, definition: &SchemaDefinition) -> anyhow::Result<()> {
    let mut entry = EntryWriter::new(EntryKind::Schema, &definition.name);
    entry.write_record(&bson::serialize_to_raw_document_buf(definition)?)?;
    archive.append_entry(entry)?;
    Ok(())
}

impl<'a> SchemaReader<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self { connection, states: RefCell::default() }
    }

    /// Returns the number of schemas.
    pub async fn dump_all_schemas(&self, archive: &mut ArchiveWriter) -> anyhow::Result<i64> {
        let command = doc! {"listSchemas": 1, "limit": MAX_PAGE_SIZE};
        let (mut schemas, mut schema_count) = (pin!(self.connection.stream_items(command, "schemas")), 0);
        while let Some(schema) = schemas.try_next().await? {
            let definition = SchemaDefinition::from_listing(&schema)?;
            append_schema(archive, &definition)?;
            let state = SchemaState { first_version: definition.version, latest: None };
            self.states.borrow_mut().insert(definition.name, Rc::new(Mutex::new(state)));
            schema_count += 1;
        }
        Ok(schema_count)
    }

    /// Returns a version that was the current one during this call. Concurrent calls share one read.
    pub async fn read_current_schema(&self, name: &str) -> anyhow::Result<SchemaDefinition> {
        let call_time = Instant::now();
        let state = self.states.borrow_mut().entry(name.to_owned()).or_default().clone();
        let mut state = state.lock().await;
        if let Some((_, definition)) = state.latest.as_ref().filter(|(start_time, _)| *start_time > call_time) {
            return Ok(definition.clone());
        }
        let start_time = Instant::now();
        let schema = self.connection.find_schema(name).await?.with_context(|| format!("no schema {name:?}"))?;
        let definition = SchemaDefinition::from_listing(&schema)?;
        state.first_version = state.first_version.or(definition.version);
        state.latest = Some((start_time, definition.clone()));
        Ok(definition)
    }

    pub async fn dump_changed_schemas(&self, archive: &mut ArchiveWriter) -> anyhow::Result<()> {
        for state in self.states.take().into_values() {
            let state = state.lock().await;
            if let Some((_, latest)) = state.latest.as_ref().filter(|(_, latest)| latest.version != state.first_version)
            {
                append_schema(archive, latest)?;
            }
        }
        Ok(())
    }
}

/// Returns the last intact entry of each schema, by name. It reads every entry's header, so it uses another thread.
pub async fn read_newest_schemas(path: PathBuf) -> anyhow::Result<BTreeMap<String, SchemaDefinition>> {
    let read_schemas = move || {
        let entries = ArchiveReader::open(&path)?.entries.flatten();
        let entries = entries.filter(|entry| entry.label.kind == EntryKind::Schema);
        let definitions = entries.filter_map(|entry| entry.open_reader().ok()?.read_value::<SchemaDefinition>().ok());
        Ok(definitions.map(|definition| (definition.name.clone(), definition)).collect())
    };
    tokio::task::spawn_blocking(read_schemas).await?
}
