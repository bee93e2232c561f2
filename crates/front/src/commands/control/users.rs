//! The commands that change users. A password never leaves the front: the catalog receives its SCRAM verifier.

use super::bulk::{BulkItem, run_bulk_command};
use super::{ClientRequest, ControlRequest, FrontWorker, Responder, Result, validate_name};
use crate::authorization::{ADMIN_DATABASE, ROLES, get_role_name, validate_database_name};
use crate::commands::arguments::{Arguments, FromField, build_unsupported_error};
use crate::connection::scram::{MECHANISM, MIN_ITERATION_COUNT, derive_verifier};
use crate::fair_pool::Account;
use crate::worker::generate_random_bytes;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bson::raw::{RawArrayBuf, RawBsonRef, RawDocument, RawDocumentBuf, cstr};
use bson::rawdoc;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{Command, EntryKey, MAX_ROLE_COUNT, Role, RoleGrant, ScramVerifier, User, UserChange};
use hearthdb_protocol::worker::Context;
use std::ops::RangeInclusive;

const MAX_PASSWORD_BYTES: usize = 1024;
const SALT_BYTES: usize = 28;
const IMPORTED_SALT_BYTES: RangeInclusive<usize> = 8..=256;
const USER_FIELDS: [&str; 7] =
    ["user", "pwd", "credentials", "roles", "autoCreateRegion", "mechanisms", "digestPassword"];

enum Secret {
    Password(String),
    /// As `usersInfo` exports it.
    Verifier(Box<ScramVerifier>),
}

impl Secret {
    fn parse(arguments: Arguments<'_>) -> Result<Option<Self>> {
        check_password_options(arguments)?;
        match (arguments.get_optional::<&str>("pwd")?, arguments.get_optional("credentials")?) {
            (Some(_), Some(_)) => Err(CommandError::new(ErrorCode::BadValue, "give only one of pwd and credentials")),
            (Some(password), None) => Ok(Some(Self::Password(String::from(password)))),
            (None, credentials) => Ok(credentials.map(parse_credentials).transpose()?.map(Self::Verifier)),
        }
    }

    /// Runs the command that `build_command` makes from the verifier, which a job derives from a password.
    fn run_command(
        self,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        client: ClientRequest,
        respond: Responder,
        build_command: impl FnOnce(Box<ScramVerifier>) -> Command + 'static,
    ) {
        let password = match self {
            Self::Verifier(verifier) => {
                return worker.run_catalog_command(context, client, build_command(verifier), respond);
            }
            Self::Password(password) => password,
        };
        let salt = generate_random_bytes::<SALT_BYTES>(context);
        let iteration_count = worker.shared.settings.options.scram_iteration_count.max(MIN_ITERATION_COUNT);
        let derive = move || derive_verifier(&password, &salt, iteration_count);
        worker.await_request_job(context, client, derive, move |worker, context, result| match result {
            Ok(verifier) => worker.run_catalog_command(context, client, build_command(Box::new(verifier)), respond),
            Err(error) => respond(worker, context, Err(error)),
        });
    }
}

struct NewUser {
    name: String,
    secret: Secret,
    roles: Vec<RoleGrant>,
    auto_create_region: Option<String>,
}

impl NewUser {
    fn parse(arguments: Arguments<'_>, name_field: &str) -> Result<Self> {
        Ok(Self {
            name: validate_name("user", arguments.get_required(name_field)?)?,
            secret: Secret::parse(arguments)?.map_or_else(
                || arguments.get_required("pwd").map(|password: &str| Secret::Password(password.into())),
                Ok,
            )?,
            roles: parse_roles(arguments.get_required("roles")?)?,
            auto_create_region: parse_auto_create_region(arguments)?,
        })
    }

    fn submit_command(
        self,
        worker: &mut FrontWorker,
        context: &mut dyn Context,
        creator: &User,
        client: ClientRequest,
        respond: Responder,
    ) {
        let Self { secret, roles, auto_create_region, .. } = self;
        let (actor, name) = (creator.to_actor(), self.name);
        secret.run_command(worker, context, client, respond, |verifier| Command::ChangeUser {
            actor,
            name,
            change: UserChange::Create { verifier, roles, auto_create_region },
        });
    }
}

pub fn create_user(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_any_role(&[Role::UserAdmin, Role::Restore])?;
    let arguments = Arguments::from_command(&request.command.body, &USER_FIELDS[1..])?;
    let user = NewUser::parse(arguments, "createUser")?;
    user.submit_command(worker, context, &request.user, request.client, request.respond);
    Ok(())
}

pub fn create_users(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_any_role(&[Role::UserAdmin, Role::Restore])?;
    let documents: Vec<&RawDocument> =
        Arguments::from_command(&request.command.body, &[])?.get_required("createUsers")?;
    let parse_user =
        |document| NewUser::parse(Arguments::from_document("createUsers", document, &USER_FIELDS)?, "user");
    let users = documents.into_iter().map(parse_user).collect::<Result<Vec<_>>>()?;
    let build_item = |user: NewUser| {
        let (name, creator, client) = (user.name.clone(), request.user.clone(), request.client);
        BulkItem::new(&name, Some(EntryKey::User(name.clone())), move |worker, context, respond| {
            user.submit_command(worker, context, &creator, client, respond);
        })
    };
    run_bulk_command(worker, context, request.client, users.into_iter().map(build_item).collect(), request.respond)
}

/// Returns `respond` with a charge and the permit for one change by `sender`, which last beyond a timeout of `client`.
fn reserve_user_change(
    worker: &mut FrontWorker,
    sender: &User,
    client: &ClientRequest,
    respond: Responder,
) -> Result<Responder> {
    let pool = &worker.shared.user_changes;
    let charge = pool.try_reserve(worker.now, Account::User(sender.id), 1).ok_or_else(|| {
        let message = format!(
            "the command was not executed: user '{}' has reached its share of the {} changes of users that may be in \
             progress on a front",
            sender.name,
            pool.get_limit()
        );
        CommandError::new(ErrorCode::IngressRequestRateLimitExceeded, message)
    })?;
    let permit = worker.take_permit(client);
    Ok(Box::new(move |worker, context, result| {
        drop((charge, permit));
        respond(worker, context, result);
    }))
}

pub fn update_user(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_any_role(&[Role::UserAdmin])?;
    let arguments = Arguments::from_command(&request.command.body, &USER_FIELDS[1..])?;
    let (actor, name) = (request.user.to_actor(), validate_name("user", arguments.get_required("updateUser")?)?);
    let roles = arguments.get_optional("roles")?.map(parse_roles).transpose()?;
    // `null` removes the setting.
    let has_region_field = matches!(arguments.0.get("autoCreateRegion"), Ok(Some(_)));
    let auto_create_region = has_region_field.then_some(parse_auto_create_region(arguments)?);
    let build_command = |verifier| Command::ChangeUser {
        actor,
        name,
        change: UserChange::Update { verifier, roles, auto_create_region },
    };
    let (client, secret) = (request.client, Secret::parse(arguments)?);
    let respond = reserve_user_change(worker, &request.user, &request.client, request.respond)?;
    match secret {
        Some(secret) => secret.run_command(worker, context, client, respond, |verifier| build_command(Some(verifier))),
        None => worker.run_catalog_command(context, client, build_command(None), respond),
    }
    Ok(())
}

/// Serves `grantRolesToUser` and `revokeRolesFromUser`.
pub fn change_roles(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_any_role(&[Role::UserAdmin])?;
    let (arguments, command_name) = (Arguments::from_command(&request.command.body, &["roles"])?, request.command.name);
    let name = validate_name("user", arguments.get_required(command_name)?)?;
    let roles = parse_roles(arguments.get_required("roles")?)?;
    if roles.is_empty() {
        return Err(CommandError::new(ErrorCode::BadValue, format!("{command_name} needs at least one role")));
    }
    let change = if command_name == "grantRolesToUser" { UserChange::GrantRoles } else { UserChange::RevokeRoles };
    let command = Command::ChangeUser { actor: request.user.to_actor(), name, change: change(roles) };
    let respond = reserve_user_change(worker, &request.user, &request.client, request.respond)?;
    worker.run_catalog_command(context, request.client, command, respond);
    Ok(())
}

pub fn drop_user(worker: &mut FrontWorker, context: &mut dyn Context, request: ControlRequest<'_>) -> Result {
    request.require_any_role(&[Role::UserAdmin])?;
    let name = validate_name("user", Arguments::from_command(&request.command.body, &[])?.get_required("dropUser")?)?;
    let command = Command::ChangeUser { actor: request.user.to_actor(), name, change: UserChange::Drop };
    let respond = reserve_user_change(worker, &request.user, &request.client, request.respond)?;
    worker.run_catalog_command(context, request.client, command, respond);
    Ok(())
}

pub fn build_role_array(user: &User) -> RawArrayBuf {
    user.roles
        .iter()
        .map(|grant| rawdoc! { "role": get_role_name(grant.role), "db": &*grant.database_pattern })
        .collect()
}

pub fn build_user_description(user: &User, shows_credentials: bool) -> RawDocumentBuf {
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
    if shows_credentials {
        let ScramVerifier { salt, iteration_count, stored_key, server_key } = &user.verifier;
        let verifier = rawdoc! {
            "iterationCount": i64::from(*iteration_count),
            "salt": BASE64.encode(salt),
            "storedKey": BASE64.encode(stored_key),
            "serverKey": BASE64.encode(server_key),
        };
        description.append(cstr!("credentials"), rawdoc! { "SCRAM-SHA-256": verifier });
    }
    description
}

fn parse_credentials(credentials: &RawDocument) -> Result<Box<ScramVerifier>> {
    let document = Arguments::from_document("credentials", credentials, &[MECHANISM])?.get_required(MECHANISM)?;
    let fields = Arguments::from_document(MECHANISM, document, &["iterationCount", "salt", "storedKey", "serverKey"])?;
    let decode_field = |name: &str, lengths: RangeInclusive<usize>| {
        let bytes = BASE64.decode(fields.get_required::<&str>(name)?).ok();
        bytes.filter(|bytes| lengths.contains(&bytes.len())).ok_or_else(|| {
            let message = format!("the field '{name}' of credentials must be base64 of {lengths:?} bytes");
            CommandError::new(ErrorCode::BadValue, message)
        })
    };
    let decode_key = |name| decode_field(name, 32..=32).map(|key| key.try_into().expect("the key has 32 bytes"));
    let iteration_count = fields.get_required("iterationCount")?;
    if iteration_count < MIN_ITERATION_COUNT {
        let message = format!("iterationCount is {iteration_count}, and must be at least {MIN_ITERATION_COUNT}");
        return Err(CommandError::new(ErrorCode::BadValue, message));
    }
    Ok(Box::new(ScramVerifier {
        salt: decode_field("salt", IMPORTED_SALT_BYTES)?,
        iteration_count,
        stored_key: decode_key("storedKey")?,
        server_key: decode_key("serverKey")?,
    }))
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
    let Some(role) = role.filter(|&role| !role.is_cluster_wide() || pattern == ADMIN_DATABASE) else {
        let message = format!(
            "unknown role {role_name:.100}@{pattern:.100}: use read, readWrite, dbOwner or userAdmin, or on admin \
             clusterMonitor, backup, restore or root"
        );
        return Err(CommandError::new(ErrorCode::RoleNotFound, message));
    };
    if pattern != "*" {
        validate_database_name(pattern.strip_suffix('*').unwrap_or(pattern))?;
    }
    Ok(RoleGrant { role, database_pattern: pattern.into() })
}
