//! The commands that create, move, describe and drop databases, and `applySchema`.

use super::bulk::{BulkItem, run_bulk_command};
use super::{ControlRequest, FrontWorker, Result, build_reply_fields, validate_name};
use crate::authorization::{CATALOG_READER_ROLES, is_reserved_database, require_role, validate_database_name};
use crate::commands::arguments::Arguments;
use bson::raw::{RawBsonRef, RawDocumentBuf, cstr};
use bson::rawdoc;
use bytes::Bytes;
use hearthdb_document::{CommandError, ErrorCode, StoredSchema};
use hearthdb_protocol::catalog::{
    Command, DatabaseDescription, Query, Reply, Role, STAGED_NAME_PREFIX, Schema, User, get_original_name,
};
use hearthdb_protocol::worker::Context;

const MAX_SCHEMA_BYTES: usize = 1 << 20;

pub fn create_databases(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    let arguments = Arguments::from_command(&request.command.body, &["region", "schema"])?;
    let region = validate_name("region", arguments.get_required("region")?)?;
    let schema = arguments.get_optional("schema")?.map(|name| validate_name("schema", name)).transpose()?;
    run_owner_command(worker, context, request, |name| Command::CreateDatabase {
        name,
        region: region.clone(),
        schema: schema.clone(),
    })
}

pub fn move_databases(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    let arguments = Arguments::from_command(&request.command.body, &["toRegion", "wait"])?;
    let region = validate_name("region", arguments.get_required("toRegion")?)?;
    let should_wait = arguments.get_optional("wait")?.unwrap_or(true);
    run_owner_command(worker, context, request, |name| Command::MoveDatabase {
        name,
        to_region: region.clone(),
        should_wait,
    })
}

pub fn cancel_move(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    Arguments::from_command(&request.command.body, &[])?;
    run_owner_command(worker, context, request, |name| Command::CancelMove { name })
}

pub fn drop_database(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    let value = Arguments::from_command(&request.command.body, &[])?.get_required("dropDatabase")?;
    require_owner(&request.user, request.command.database, request.command.name)?;
    if !matches!(
        value,
        RawBsonRef::Int32(1) | RawBsonRef::Int64(1) | RawBsonRef::Double(1.0) | RawBsonRef::Boolean(true)
    ) && value.as_str() != Some(request.command.database)
    {
        let message = format!(
            "the value of dropDatabase must be 1: the command drops the database to which it is sent, here '{}'",
            request.command.database
        );
        return Err(CommandError::new(ErrorCode::BadValue, message));
    }
    let ControlRequest { user, client, command, respond } = request;
    worker.run_catalog_command(
        context,
        client,
        Command::DropDatabase { name: command.database.into() },
        Box::new(move |worker, context, result| match result {
            Err(error) if error.code == ErrorCode::NamespaceNotFound && user.auto_create_region.is_some() => {
                respond(worker, context, Ok(rawdoc! {}));
            }
            result => respond(worker, context, result),
        }),
    );
    Ok(())
}

pub fn describe_database(worker: &mut FrontWorker, _: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    let command = request.command;
    let name = Arguments::from_command(&command.body, &[])?.get_required(command.name)?;
    if request.user.has_any_role(&CATALOG_READER_ROLES) {
        validate_database_name(get_original_name(name))?;
    } else {
        require_role(&request.user, Role::Read, name, command.name)?;
    }
    let (can_read, respond) = (request.user.get_role(name).is_some(), request.respond);
    let correlation_id = worker.directory.start_query(worker.now, Query::DescribeDatabase { name: name.into() });
    worker.continuations.await_directory_event(correlation_id, move |worker, context, mut result| {
        // What follows the version can quote a document.
        if let Ok(Reply::Database(description)) = &mut result
            && let Some(error) = description.status.as_mut().and_then(|status| status.schema_error.as_mut())
            && !can_read
        {
            error.truncate(error.find(':').unwrap_or(0));
        }
        match result {
            Ok(Reply::Database(description)) => {
                let fields = build_description(&description);
                super::archive::append_restore_times(worker, context, description, fields, true, respond);
            }
            result => respond(worker, context, result.and_then(build_reply_fields)),
        }
    });
    Ok(())
}

pub fn apply_schema(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_any_role(&[Role::Restore])?;
    let arguments = Arguments::from_command(&request.command.body, &["collections", "expectedVersion", "isRestored"])?;
    let expected_version = arguments.get_optional::<u32>("expectedVersion")?.map(u64::from);
    // A restore creates missing schemas. A change to an existing one would reach databases that it does not restore.
    if expected_version != Some(0) {
        request.require_root()?;
    }
    let name = validate_name("schema", arguments.get_required("applySchema")?)?;
    let collections = arguments.get_required::<&bson::RawDocument>("collections")?.as_bytes().to_vec();
    if collections.len() > MAX_SCHEMA_BYTES {
        let message = format!("the schema has {} bytes, and the limit is {MAX_SCHEMA_BYTES}", collections.len());
        return Err(CommandError::new(ErrorCode::BSONObjectTooLarge, message));
    }
    let (client, respond) = (request.client, request.respond);
    // A backup may hold a definition that an earlier release accepted under other rules.
    let is_restored = arguments.get_optional::<bool>("isRestored")? == Some(true) && expected_version == Some(0);
    let validate_schema =
        if is_restored { hearthdb_query::validate_restored_schema } else { hearthdb_query::validate_schema };
    // Validation compiles regular expressions.
    let validate = move || Ok((validate_schema(&collections), Bytes::from(collections)));
    worker.await_request_job(context, client, validate, move |worker, context, output| {
        let (result, collections) = match output {
            Ok(output) => output,
            Err(error) => return respond(worker, context, Err(error)),
        };
        let command = Command::ApplySchema { name: name.clone(), collections: collections.clone(), expected_version };
        let Err(error) = result else { return worker.run_catalog_command(context, client, command, respond) };
        if !matches!(error.code, ErrorCode::IndexOptionsConflict | ErrorCode::IndexKeySpecsConflict) {
            return respond(worker, context, Err(error));
        }
        // Releases up to 0.4.0 accepted equivalent indexes, and a deployment may repeat such a definition.
        let correlation_id = worker.directory.resolve_schema(&name);
        worker.continuations.await_directory_event::<Option<Schema>>(correlation_id, move |worker, context, result| {
            match result {
                Ok(Some(schema)) if StoredSchema::decode_bytes(&schema.collections).collections == collections => {
                    worker.run_catalog_command(context, client, command, respond)
                }
                _ => respond(worker, context, Err(error)),
            }
        });
    });
    Ok(())
}

pub fn build_description(description: &DatabaseDescription) -> RawDocumentBuf {
    let route = &description.route;
    let mut reply = rawdoc! {
        "region": description.region.as_str(),
        "epoch": route.home.epoch as i64,
        "state": if description.moving_to.is_some() { "moving" } else { "active" },
        "incarnation": route.database.0 as i64,
        "shard": route.home.shard.to_string(),
    };
    reply.append(cstr!("schema"), route.schema.as_deref().map_or(RawBsonRef::Null, RawBsonRef::String));
    if let Some(region) = &description.moving_to {
        reply.append(cstr!("toRegion"), region.as_str());
    }
    if let Some(status) = &description.status {
        reply.append(cstr!("schemaVersion"), status.schema_version as i64);
        if let Some(error) = &status.schema_error {
            reply.append(cstr!("schemaError"), error.as_str());
        }
    }
    reply
}

/// Runs a command for the named database, or in its bulk form for each of the named databases.
fn run_owner_command(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    request: ControlRequest<'_>,
    build_command: impl Fn(String) -> Command,
) -> Result {
    let (arguments, command_name) = (Arguments(&request.command.body), request.command.name);
    let (user, client) = (&request.user, request.client);
    let parse_name = |name: &str| require_owner(user, name, command_name).map(|()| build_command(name.into()));
    if !command_name.ends_with("Databases") {
        let command = parse_name(arguments.get_required(command_name)?)?;
        worker.run_catalog_command(context, client, command, request.respond);
        return Ok(());
    }
    let build_item = |name| match parse_name(name) {
        Ok(command) => BulkItem::new(name, command.get_ordered_name(), move |worker, context, respond| {
            worker.run_catalog_command(context, client, command, respond);
        }),
        Err(error) => BulkItem::new(name, None, |worker, context, respond| respond(worker, context, Err(error))),
    };
    let items = arguments.get_required::<Vec<&str>>(command_name)?.into_iter().map(build_item).collect();
    run_bulk_command(worker, context, client, items, request.respond)
}

pub fn require_owner(user: &User, database_name: &str, command_name: &str) -> Result {
    require_role(user, Role::DbOwner, database_name, command_name)?;
    check_not_reserved(database_name)
}

pub fn check_not_reserved(database_name: &str) -> Result {
    if is_reserved_database(database_name) || database_name.starts_with(STAGED_NAME_PREFIX) {
        return Err(CommandError::new(
            ErrorCode::InvalidNamespace,
            format!("the database '{database_name}' is reserved"),
        ));
    }
    Ok(())
}
