//! The commands that build a database under a generated name and then switch it to its final name.

use super::databases::{build_description, check_not_reserved};
use super::{ControlRequest, FrontWorker, Result, build_unexpected_reply_error, validate_name};
use crate::authorization::validate_database_name;
use crate::commands::arguments::Arguments;
use bson::raw::{RawDocumentBuf, cstr};
use hearthdb_protocol::catalog::{Command, Reply, Role, STAGING_LEASE, StagedName, StagingRequest, get_original_name};
use hearthdb_protocol::worker::Context;

pub fn stage_database(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_any_role(&[Role::Restore])?;
    let arguments = Arguments::from_command(&request.command.body, &["region", "defaultRegion", "schema", "replace"])?;
    let name = arguments.get_required("stageDatabase")?;
    validate_database_name(name)?;
    check_not_reserved(name)?;
    let get_name = |field, kind| arguments.get_optional(field)?.map(|name| validate_name(kind, name)).transpose();
    let command = Command::StageDatabase(Box::new(StagingRequest {
        name: name.into(),
        region: get_name("region", "region")?,
        default_region: get_name("defaultRegion", "region")?,
        schema: get_name("schema", "schema")?,
        should_replace: arguments.get_optional("replace")?.unwrap_or(false),
    }));
    let respond = request.respond;
    worker.submit_catalog_command(
        context,
        request.client,
        command,
        Box::new(move |worker, context, result| respond(worker, context, result.and_then(build_staging_reply))),
    );
    Ok(())
}

/// Runs `renewStagedDatabase`, `commitStagedDatabase` or `abortStagedDatabase`.
pub fn change_staged_database(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    request: ControlRequest<'_>,
) -> Result {
    request.require_any_role(&[Role::Restore])?;
    let name: &str = Arguments::from_command(&request.command.body, &[])?.get_required(request.command.name)?;
    validate_database_name(get_original_name(name))?;
    let staged_name = name.to_owned();
    let command = match request.command.name {
        "renewStagedDatabase" => Command::RenewStagedDatabase { staged_name },
        "commitStagedDatabase" => Command::CommitStagedDatabase { staged_name },
        _ => Command::AbortStagedDatabase { staged_name },
    };
    worker.run_catalog_command(context, request.client, command, request.respond);
    Ok(())
}

fn build_staging_reply(reply: Reply) -> Result<RawDocumentBuf> {
    let Reply::Database(description) = reply else { return Err(build_unexpected_reply_error()) };
    let staged_name = StagedName::parse(&description.name).ok_or_else(build_unexpected_reply_error)?;
    let omits_schema = description.route.schema.is_some();
    let mut fields = build_description(&description);
    fields.append(cstr!("stagedName"), description.name.as_str());
    fields.append(cstr!("stagedNameWithoutSchema"), StagedName { omits_schema, ..staged_name }.to_string());
    fields.append(cstr!("leaseSeconds"), STAGING_LEASE.as_secs() as i32);
    Ok(fields)
}
