//! Creates and fills databases, and creates users.

use crate::arguments::{CommonArguments, CreateArguments, LoadArguments};
use crate::model::Shape;
use crate::model_table::{Dataset, ModelTable};
use crate::statements::{build_insert, check_write_count};
use crate::target::Target;
use crate::threads::{BulkReport, run_for_each, run_with_session};
use anyhow::{Context, Result, bail, ensure};
use bson::{RawArrayBuf, RawDocumentBuf, raw::cstr, rawdoc};
use hearthdb_client::{Error, Session, retry_request};
use rand::distr::{Alphanumeric, SampleString};

const INSERT_BATCH_SIZE: usize = 1000;
/// The load of a small database mostly waits for log syncs, so more of them are loaded at once.
const CONCURRENT_LOAD_KB: usize = 32_000;

pub fn build_indexes() -> [(&'static str, RawDocumentBuf); 2] {
    [
        ("checkins", rawdoc! {"key": {"habit_id": 1, "day": 1}, "name": "by_habit_day", "unique": true}),
        ("entries", rawdoc! {"key": {"created_at": -1}, "name": "by_time"}),
    ]
}

/// Does nothing on MongoDB, whose databases exist implicitly.
pub async fn create_empty_database(
    session: &mut Session,
    target: &Target,
    name: &str,
    schema: Option<&str>,
) -> Result<()> {
    if let Some(region) = &target.region {
        let mut command = rawdoc! {"createDatabase": name, "region": region.as_str()};
        if let Some(schema) = schema {
            command.append(cstr!("schema"), schema);
        }
        retry_request(Error::is_overload, async || session.run_command("admin", &command).await).await?;
    }
    Ok(())
}

/// Creates a database with the workload's indexes, which come from `schema` if it is given.
pub async fn create_database(session: &mut Session, target: &Target, name: &str, schema: Option<&str>) -> Result<()> {
    create_empty_database(session, target, name, schema).await?;
    if schema.is_none() {
        for (collection, index) in build_indexes() {
            let command = rawdoc! {"createIndexes": collection, "indexes": [index]};
            retry_request(Error::is_overload, async || session.run_command(name, &command).await).await?;
        }
    }
    Ok(())
}

async fn fill_database(session: &mut Session, dataset: &Dataset, index: usize) -> Result<()> {
    let name = dataset.get_database_name(index);
    for (collection, documents) in dataset.build_initial_model(index).build_collections() {
        let mut documents = documents.peekable();
        while documents.peek().is_some() {
            let batch = Vec::from_iter(documents.by_ref().take(INSERT_BATCH_SIZE));
            let document_count = batch.len() as i64;
            let command = build_insert(collection, batch);
            let reply =
                retry_request(Error::is_overload, async || session.run_retryable_write(&name, &command).await).await?;
            check_write_count(&name, &reply, document_count)?;
        }
    }
    Ok(())
}

/// Creates and fills the personal databases, and writes the model file.
pub fn load_databases(common: &CommonArguments, arguments: &LoadArguments) -> Result<BulkReport> {
    let target = Target::new(common)?;
    let dataset = Dataset {
        prefix: arguments.prefix.clone(),
        first_user_id: arguments.first_index.into(),
        database_count: arguments.databases,
        shape: Shape::from_size(arguments.database_kb),
    };
    let schema = arguments.schema.as_deref();
    if let Some(schema) = schema {
        ensure!(target.region.is_some(), "--schema requires --region or --dir");
        let [checkins, entries] = build_indexes().map(|(_, index)| rawdoc! {"indexes": [index]});
        let command = rawdoc! {"applySchema": schema, "collections": {"checkins": checkins, "entries": entries}};
        run_with_session(&target, async |session| Ok(session.run_command("admin", &command).await?))?;
    }
    let load_database = async |index, session: &mut Session| {
        let name = dataset.get_database_name(index);
        create_database(session, &target, &name, schema).await.with_context(|| format!("cannot create {name}"))?;
        let result = fill_database(session, &dataset, index).await;
        result.with_context(|| format!("cannot fill {name}, which must be empty (see --prefix and --first-index)"))
    };
    let default_connection_count = (CONCURRENT_LOAD_KB / arguments.database_kb as usize).clamp(48, 512);
    let connection_count = arguments.connections.unwrap_or(default_connection_count);
    let report = run_for_each(&target, "Databases loaded", arguments.databases, connection_count, load_database)?;
    ModelTable::new(dataset).write_file(&target.model_file)?;
    Ok(report)
}

pub fn generate_password() -> String {
    Alphanumeric.sample_string(&mut rand::rng(), 24)
}

fn build_user(name: String) -> RawDocumentBuf {
    let password = generate_password();
    rawdoc! {"user": name.as_str(), "pwd": password, "roles": [{"role": "readWrite", "db": name.as_str()}]}
}

/// Creates empty databases, then users, in batches. The model file is not involved.
pub fn create_names(common: &CommonArguments, arguments: &CreateArguments) -> Result<BulkReport> {
    let target = Target::new(common)?;
    let region = target.region.as_deref().context("`bench create` requires --region or --dir")?;
    let [database_count, user_count] = [arguments.databases, arguments.users].map(|count| count as usize);
    let list_names = |batch_index: usize, name_count: usize| {
        let indexes = (batch_index * arguments.batch_size..name_count).take(arguments.batch_size);
        indexes.map(|index| format!("{}{}", arguments.prefix, arguments.first_index as usize + index))
    };
    let database_batch_count = database_count.div_ceil(arguments.batch_size);
    let send_batch = async |batch_index: usize, session: &mut Session| {
        let command = match batch_index.checked_sub(database_batch_count) {
            None => {
                let names = RawArrayBuf::from_iter(list_names(batch_index, database_count));
                rawdoc! {"createDatabases": names, "region": region}
            }
            Some(batch_index) => {
                rawdoc! {"createUsers": RawArrayBuf::from_iter(list_names(batch_index, user_count).map(build_user))}
            }
        };
        let reply = retry_request(Error::is_overload, async || session.run_command("admin", &command).await).await?;
        match reply.get_array("errors")?.get_document(0) {
            Ok(error) => bail!("cannot create {}: {}", error.get_str("name")?, error.get_str("errmsg")?),
            Err(_is_empty) => Ok(()),
        }
    };
    let batch_count = database_batch_count + user_count.div_ceil(arguments.batch_size);
    let report = run_for_each(&target, "Batches created", batch_count, arguments.connections, send_batch)?;
    Ok(BulkReport { operation: "Databases and users created", count: database_count + user_count, ..report })
}
