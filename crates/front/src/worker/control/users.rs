//! The commands that change users. A password never leaves the front: the catalog receives its SCRAM verifier.

use super::{ControlRequest, FrontWorker, Responder, Result, split_bulk_responder, validate_name};
use crate::arguments::{Arguments, FromField, build_unsupported_error};
use crate::authorization::{ADMIN_DATABASE, ROLES, get_role_name, validate_database_name};
use crate::scram::{MECHANISM, MIN_ITERATION_COUNT, derive_verifier};
use crate::worker::generate_random_bytes;
use bson::raw::{RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, cstr};
use bson::rawdoc;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{Command, Role, RoleGrant, ScramVerifier, User};
use hearthdb_protocol::worker::Context;

/// Every request scans its user's roles.
const MAX_ROLE_COUNT: usize = 1000;
const MAX_PASSWORD_BYTES: usize = 1024;
const SALT_BYTES: usize = 28;
const USER_FIELDS: [&str; 6] = ["user", "pwd", "roles", "autoCreateRegion", "mechanisms", "digestPassword"];

struct NewUser<'a> {
    name: &'a str,
    password: &'a str,
    roles: Vec<RoleGrant>,
    auto_create_region: Option<String>,
}

impl<'a> NewUser<'a> {
    fn parse(arguments: Arguments<'a>, name_field: &str) -> Result<Self> {
        check_password_options(arguments)?;
        let name = arguments.get_required(name_field)?;
        validate_name("user", name)?;
        Ok(Self {
            name,
            password: arguments.get_required("pwd")?,
            roles: parse_roles(arguments.get_required("roles")?)?,
            auto_create_region: parse_auto_create_region(arguments)?,
        })
    }

    fn submit_command(self, worker: &mut FrontWorker, context: &mut dyn Context, respond: Responder) {
        let (name, roles, auto_create_region) = (self.name.into(), self.roles, self.auto_create_region);
        let build_command = |verifier| Command::CreateUser { name, verifier, roles, auto_create_region };
        run_with_verifier(worker, context, self.password, respond, build_command);
    }
}

pub fn create_user(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_root()?;
    let arguments = Arguments::from_command(&request.command.body, &USER_FIELDS[1..])?;
    NewUser::parse(arguments, "createUser")?.submit_command(worker, context, request.respond);
    Ok(())
}

pub fn create_users(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_root()?;
    let documents: Vec<&RawDocument> =
        Arguments::from_command(&request.command.body, &[])?.get_required("createUsers")?;
    let parse_user =
        |document| NewUser::parse(Arguments::from_document("createUsers", document, &USER_FIELDS)?, "user");
    let users = documents.into_iter().map(parse_user).collect::<Result<Vec<_>>>()?;
    let names: Vec<_> = users.iter().map(|user| user.name).collect();
    for (user, respond) in users.into_iter().zip(split_bulk_responder(&names, request.respond)?) {
        user.submit_command(worker, context, respond);
    }
    Ok(())
}

pub fn update_user(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_root()?;
    let arguments = Arguments::from_command(&request.command.body, &USER_FIELDS[1..])?;
    check_password_options(arguments)?;
    let name = validate_name("user", arguments.get_required("updateUser")?)?;
    let roles = arguments.get_optional("roles")?.map(parse_roles).transpose()?;
    // `null` removes the setting.
    let has_region_field = matches!(arguments.0.get("autoCreateRegion"), Ok(Some(_)));
    let auto_create_region = has_region_field.then_some(parse_auto_create_region(arguments)?);
    let build_command = |verifier| Command::UpdateUser { name, verifier, roles, auto_create_region };
    match arguments.get_optional("pwd")? {
        Some(password) => {
            run_with_verifier(worker, context, password, request.respond, |verifier| build_command(Some(verifier)))
        }
        None => worker.run_catalog_command(build_command(None), request.respond),
    }
    Ok(())
}

pub fn drop_user(worker: &mut FrontWorker, _: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_root()?;
    let name = validate_name("user", Arguments::from_command(&request.command.body, &[])?.get_required("dropUser")?)?;
    worker.run_catalog_command(Command::DropUser { name }, request.respond);
    Ok(())
}

pub fn build_role_array(user: &User) -> RawArrayBuf {
    user.roles
        .iter()
        .map(|grant| rawdoc! { "role": get_role_name(grant.role), "db": &*grant.database_pattern })
        .collect()
}

pub fn build_user_description(user: &User) -> RawDocumentBuf {
    let mut description = rawdoc! {
        "_id": format!("{ADMIN_DATABASE}.{}", user.name),
        "user": user.name.as_str(),
        "db": ADMIN_DATABASE,
        "roles": build_role_array(user),
        "mechanisms": [MECHANISM],
    };
    if let Some(region) = &user.auto_create_region {
        description.append(cstr!("autoCreateRegion"), region.as_str());
    }
    description
}

fn run_with_verifier(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    password: &str,
    respond: Responder,
    build_command: impl FnOnce(Box<ScramVerifier>) -> Command + 'static,
) {
    let (password, salt) = (password.to_owned(), generate_random_bytes::<SALT_BYTES>(context));
    let iteration_count = worker.shared.settings.options.scram_iteration_count.max(MIN_ITERATION_COUNT);
    let derive = move || derive_verifier(&password, &salt, iteration_count);
    worker.continuations.await_job(context, derive, |worker, context, result| match result {
        Ok(verifier) => worker.run_catalog_command(build_command(Box::new(verifier)), respond),
        Err(error) => respond(worker, context, Err(error)),
    });
}

fn check_password_options(arguments: Arguments<'_>) -> Result {
    if arguments.get_optional::<Vec<&str>>("mechanisms")?.is_some_and(|mechanisms| mechanisms != [MECHANISM]) {
        return Err(build_unsupported_error(&format!("mechanisms other than {MECHANISM}")));
    }
    if arguments.get_optional("digestPassword")? == Some(false) {
        return Err(build_unsupported_error("digestPassword: false"));
    }
    if arguments.get_optional::<&str>("pwd")?.is_some_and(|password| password.len() > MAX_PASSWORD_BYTES) {
        return Err(CommandError::new(ErrorCode::BadValue, format!("the password exceeds {MAX_PASSWORD_BYTES} bytes")));
    }
    Ok(())
}

fn parse_auto_create_region(arguments: Arguments<'_>) -> Result<Option<String>> {
    arguments.get_optional("autoCreateRegion")?.map(|name| validate_name("region", name)).transpose()
}

fn parse_roles(values: Vec<RawBsonRef<'_>>) -> Result<Vec<RoleGrant>> {
    if values.len() > MAX_ROLE_COUNT {
        let message = format!("a user may have {MAX_ROLE_COUNT} roles, received {}", values.len());
        return Err(CommandError::new(ErrorCode::BadValue, message));
    }
    values.into_iter().map(parse_role).collect()
}

fn parse_role(value: RawBsonRef<'_>) -> Result<RoleGrant> {
    let (role_name, pattern) = match value {
        RawBsonRef::String(role_name) => (role_name, ADMIN_DATABASE),
        _ => {
            let arguments =
                Arguments::from_document("roles", FromField::from_field("roles[]", value)?, &["role", "db"])?;
            (arguments.get_required("role")?, arguments.get_required("db")?)
        }
    };
    let role = ROLES.into_iter().find(|&role| get_role_name(role) == role_name);
    let Some(role) = role.filter(|&role| role != Role::Root || pattern == ADMIN_DATABASE) else {
        let message =
            format!("unknown role {role_name:.100}@{pattern:.100}: use read, readWrite, dbOwner, or root on admin");
        return Err(CommandError::new(ErrorCode::RoleNotFound, message));
    };
    if pattern != "*" {
        validate_database_name(pattern.strip_suffix('*').unwrap_or(pattern))?;
    }
    Ok(RoleGrant { role, database_pattern: pattern.into() })
}
