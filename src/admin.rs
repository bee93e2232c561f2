//! The subcommands that send control commands to a front. See `docs/reference/cli.md`.

mod archive;
mod bulk;
mod databases;
mod listing;
mod operations;
mod regions;
mod status;
mod stop_check;
mod upgrade;
mod users;

pub use regions::build_add_region_command;

use crate::input::NameArg;
use crate::output::print_reply;
use crate::remote::{Connection, Remote};
use bson::{Document, doc};
use listing::{ListArgs, print_listing};

#[derive(clap::Subcommand)]
pub enum AdminCommand {
    /// Show the catalog, regions, stores and moves, and why anything waits
    #[command(aliases = ["describe-cluster", "describeCluster", "describe-catalog", "describeCatalog", "describeArchives"])]
    Status(Remote<status::StatusArgs>),
    /// Exit with code 1 if stopping a store or catalog node would leave a shard without a quorum
    CheckStop(Remote<NameArg>),
    /// Create databases in a region
    #[command(alias = "createDatabase")]
    CreateDatabase(Remote<databases::CreateArgs>),
    /// Show the region, epoch, state and schema of a database
    #[command(alias = "describeDatabase")]
    DescribeDatabase(Remote<NameArg>),
    /// List databases in name order: name, region, epoch and schema
    #[command(alias = "listDatabases")]
    ListDatabases(Remote<listing::ListDatabasesArgs>),
    /// Move databases to another region while they serve
    #[command(alias = "moveDatabase")]
    MoveDatabase(Remote<databases::MoveArgs>),
    /// List queued and running moves: database, source, target, state and what it waits for
    #[command(alias = "listMoves")]
    ListMoves(Remote<ListArgs>),
    /// Cancel the queued and undecided moves of a database
    #[command(alias = "cancelMove")]
    CancelMove(Remote<NameArg>),
    /// Delete a database and all of its data
    #[command(alias = "dropDatabase")]
    DropDatabase(Remote<NameArg>),
    /// Restore a database from the continuous backup, as it was at a given time
    #[command(alias = "restoreDatabase")]
    RestoreDatabase(Remote<archive::RestoreDatabaseArgs>),
    /// Restore a dropped database from the continuous backup, as it was at the drop
    #[command(alias = "undropDatabase")]
    UndropDatabase(Remote<NameArg>),
    /// Drop a database, and destroy the keys of its continuous backup
    #[command(alias = "eraseDatabase")]
    EraseDatabase(Remote<NameArg>),
    /// Create or change a schema, and thereby every database that names it
    #[command(alias = "applySchema")]
    ApplySchema(Remote<databases::SchemaArgs>),
    /// List schemas: name, version and definition
    #[command(alias = "listSchemas")]
    ListSchemas(Remote<ListArgs>),
    /// List the databases that cannot adopt their schema: database, schema, adopted version, failed version and reason
    #[command(alias = "listSchemaFailures")]
    ListSchemaFailures(Remote<ListArgs>),
    /// Create a user
    #[command(alias = "createUser")]
    CreateUser(Remote<users::UserArgs>),
    /// Change the password, roles or automatic region of a user
    #[command(alias = "updateUser")]
    UpdateUser(Remote<users::UserArgs>),
    /// Add roles to a user
    #[command(alias = "grantRolesToUser")]
    GrantRoles(Remote<users::RoleArgs>),
    /// Remove roles from a user, which revokes its open connections
    #[command(alias = "revokeRolesFromUser")]
    RevokeRoles(Remote<users::RoleArgs>),
    /// Delete a user and revoke its open connections
    #[command(alias = "dropUser")]
    DropUser(Remote<NameArg>),
    /// List users: name, roles and automatic region
    #[command(alias = "usersInfo")]
    ListUsers(Remote<ListArgs>),
    /// Show the stores and all shards of a region
    #[command(alias = "describeRegion")]
    DescribeRegion(Remote<NameArg>),
    /// Bootstrap and register a region that has been appended to the configuration file, and whose stores run
    #[command(alias = "addRegion")]
    AddRegion(Remote<regions::AddArgs>),
    /// Take a draining, empty region and its catalog nodes out of the cluster, for good
    #[command(alias = "removeRegion")]
    RemoveRegion(Remote<NameArg>),
    /// Add a catalog node, or replace one by another in any region
    #[command(alias = "addCatalogNode")]
    AddCatalogNode(Remote<regions::CatalogNodeArgs>),
    /// Change the replica count, the minimum shard count or the continuous backup of a region, or drain it
    #[command(alias = "configureRegion")]
    ConfigureRegion(Remote<regions::ConfigureArgs>),
    /// Move all replicas off a store, so that it can be switched off
    #[command(alias = "decommissionStore")]
    DecommissionStore(Remote<regions::DecommissionArgs>),
    /// Follow and finalize a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Show the databases of a region with the most transaction conflicts
    #[command(alias = "listContendedDatabases")]
    ListContendedDatabases(Remote<regions::ContentionArgs>),
    /// Show the databases of a region that use the most CPU, memory or disk
    #[command(alias = "listTopDatabases")]
    ListTopDatabases(Remote<operations::TopArgs>),
    /// Show the operations that are running in a region, oldest first
    #[command(alias = "currentOp")]
    ListOperations(Remote<operations::ListArgs>),
    /// Interrupt a running operation, and abort its transaction
    #[command(alias = "killOp")]
    KillOperation(Remote<operations::KillArgs>),
}

pub async fn run_command(command: AdminCommand) -> anyhow::Result<()> {
    match command {
        AdminCommand::Status(remote) => remote.run_with(status::print_cluster_status).await,
        AdminCommand::CheckStop(remote) => remote.run_with(stop_check::check_stop).await,
        AdminCommand::CreateDatabase(remote) => remote.run_with(databases::create_databases).await,
        AdminCommand::DescribeDatabase(remote) => run_name_command(remote, "describeDatabase").await,
        AdminCommand::ListDatabases(remote) => remote.run_with(listing::print_databases).await,
        AdminCommand::MoveDatabase(remote) => remote.run_with(databases::move_databases).await,
        AdminCommand::ListMoves(remote) => print_listing(remote, &listing::MOVES).await,
        AdminCommand::CancelMove(remote) => run_name_command(remote, "cancelMove").await,
        AdminCommand::DropDatabase(remote) => remote.run_with(databases::drop_database).await,
        AdminCommand::RestoreDatabase(remote) => remote.run_with(archive::restore_database).await,
        AdminCommand::UndropDatabase(remote) => run_name_command(remote, "undropDatabase").await,
        AdminCommand::EraseDatabase(remote) => remote.run_with(databases::erase_database).await,
        AdminCommand::ApplySchema(remote) => remote.run_with(databases::apply_schema).await,
        AdminCommand::ListSchemas(remote) => print_listing(remote, &listing::SCHEMAS).await,
        AdminCommand::ListSchemaFailures(remote) => print_listing(remote, &listing::SCHEMA_FAILURES).await,
        AdminCommand::CreateUser(remote) => remote.run_with(users::create_user).await,
        AdminCommand::UpdateUser(remote) => remote.run_with(users::update_user).await,
        AdminCommand::GrantRoles(remote) => users::change_roles(remote, "grantRolesToUser").await,
        AdminCommand::RevokeRoles(remote) => users::change_roles(remote, "revokeRolesFromUser").await,
        AdminCommand::DropUser(remote) => run_name_command(remote, "dropUser").await,
        AdminCommand::ListUsers(remote) => print_listing(remote, &listing::USERS).await,
        AdminCommand::DescribeRegion(remote) => remote.run_with(status::print_region_status).await,
        AdminCommand::AddRegion(remote) => remote.run_with(regions::add_region).await,
        AdminCommand::RemoveRegion(remote) => run_name_command(remote, "removeRegion").await,
        AdminCommand::AddCatalogNode(remote) => remote.run_with(regions::add_catalog_node).await,
        AdminCommand::ConfigureRegion(remote) => remote.run_with(regions::configure_region).await,
        AdminCommand::DecommissionStore(remote) => remote.run_with(regions::decommission_store).await,
        AdminCommand::Upgrade(command) => upgrade::run_command(command).await,
        AdminCommand::ListContendedDatabases(remote) => remote.run_with(regions::print_contention).await,
        AdminCommand::ListTopDatabases(remote) => remote.run_with(operations::print_top_databases).await,
        AdminCommand::ListOperations(remote) => remote.run_with(operations::print_operations).await,
        AdminCommand::KillOperation(remote) => remote.run_with(operations::kill_operation).await,
    }
}

/// Runs a command whose only argument is a name.
async fn run_name_command(remote: Remote<NameArg>, command_name: &str) -> anyhow::Result<()> {
    remote
        .run_with(async |connection, args| run_and_print(connection, doc! {command_name: args.get_name()?}).await)
        .await
}

async fn run_and_print(connection: &Connection, command: Document) -> anyhow::Result<()> {
    print_reply(connection.run_admin_command(command).await?, connection.prints_json)
}
