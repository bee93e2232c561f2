//! Database names, and the roles that commands need on them.

use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{Role, STAGED_NAME_PREFIX, User, get_original_name};

pub const ADMIN_DATABASE: &str = "admin";
const MAX_DATABASE_NAME_BYTES: usize = 63;
pub const ROLES: [Role; 8] = [
    Role::Read,
    Role::ReadWrite,
    Role::DbOwner,
    Role::UserAdmin,
    Role::ClusterMonitor,
    Role::Backup,
    Role::Restore,
    Role::Root,
];
/// The roles that see the names, homes and schemas of all databases.
pub const CATALOG_READER_ROLES: [Role; 3] = [Role::ClusterMonitor, Role::Backup, Role::Restore];

pub fn get_role_name(role: Role) -> &'static str {
    match role {
        Role::Read => "read",
        Role::ReadWrite => "readWrite",
        Role::DbOwner => "dbOwner",
        Role::UserAdmin => "userAdmin",
        Role::ClusterMonitor => "clusterMonitor",
        Role::Backup => "backup",
        Role::Restore => "restore",
        Role::Root => "root",
    }
}

/// Tools read MongoDB's system databases, so these always exist, and are empty.
pub fn is_reserved_database(name: &str) -> bool {
    matches!(name, ADMIN_DATABASE | "config" | "local")
}

pub fn validate_database_name(name: &str) -> Result<(), CommandError> {
    let is_forbidden =
        |byte: u8| byte.is_ascii_control() || matches!(byte, b'/' | b'\\' | b'.' | b' ' | b'"' | b'$' | b'*');
    if (1..=MAX_DATABASE_NAME_BYTES).contains(&name.len()) && !name.bytes().any(is_forbidden) {
        return Ok(());
    }
    let message = format!(
        "invalid database name '{name:.100}': expected 1 to {MAX_DATABASE_NAME_BYTES} bytes without spaces, control \
         characters or any of /\\.\"$*"
    );
    Err(CommandError::new(ErrorCode::InvalidNamespace, message))
}

/// `role` is one from `Read` to `Root`. The error does not depend on whether the database exists.
pub fn require_role(user: &User, role: Role, database_name: &str, command_name: &str) -> Result<(), CommandError> {
    debug_assert!(role >= Role::Read, "{role:?} is not a role on data");
    validate_database_name(database_name).or_else(|_| validate_database_name(get_original_name(database_name)))?;
    if command_name.starts_with("restore")
        && command_name != "restoreDatabase"
        && !database_name.starts_with(STAGED_NAME_PREFIX)
    {
        let message = format!("{command_name} may only be run against a staged database, not {database_name}");
        return Err(CommandError::new(ErrorCode::Unauthorized, message));
    }
    if user.get_role(database_name) >= Some(role) {
        return Ok(());
    }
    let message = format!(
        "not authorized on {database_name} to execute command {command_name}: user '{}' lacks the role {}",
        user.name,
        get_role_name(role)
    );
    Err(CommandError::new(ErrorCode::Unauthorized, message))
}

/// Requires `root` or one of `roles`.
pub fn require_any_role(user: &User, roles: &[Role], command_name: &str) -> Result<(), CommandError> {
    if user.has_any_role(roles) {
        return Ok(());
    }
    let role_names: Vec<_> = roles.iter().chain(&[Role::Root]).map(|role| get_role_name(*role)).collect();
    let message = format!(
        "not authorized on {ADMIN_DATABASE} to execute command {command_name}: user '{}' lacks the role {}",
        user.name,
        role_names.join(" or ")
    );
    Err(CommandError::new(ErrorCode::Unauthorized, message))
}

/// Requires the right to see the state of nodes and the operations of all users.
pub fn require_monitor(user: &User, command_name: &str) -> Result<(), CommandError> {
    require_any_role(user, &[Role::ClusterMonitor], command_name)
}

pub fn require_admin_database(database_name: &str, command_name: &str) -> Result<(), CommandError> {
    if database_name == ADMIN_DATABASE {
        return Ok(());
    }
    Err(CommandError::new(
        ErrorCode::Unauthorized,
        format!("{command_name} may only be run against the admin database."),
    ))
}
