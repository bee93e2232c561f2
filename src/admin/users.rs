//! The subcommands that create and change users. A password is never taken from the command line.

use super::{NameArg, run_and_print};
use crate::input::check_characters;
use crate::output::print_reply;
use crate::remote::{Connection, Remote, remove_null_fields};
use bson::{Document, doc};
use hearthdb_runtime::secret::Secret;
use icu_normalizer::ComposingNormalizerBorrowed;
use std::path::{Path, PathBuf};

const CLUSTER_ROLES: [&str; 4] = ["root", "clusterMonitor", "backup", "restore"];

#[derive(clap::Args)]
pub struct UserArgs {
    #[command(flatten)]
    name: NameArg,
    /// The file with the password, for example /dev/stdin. Without it, create-user generates one and prints it
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// All roles of the user: root, clusterMonitor, backup or restore, or read, readWrite, dbOwner or userAdmin with a
    /// database, for example readWrite@user_*
    #[arg(long, alias = "role", value_name = "ROLE@DATABASE", value_delimiter = ',', value_parser = parse_role)]
    roles: Option<Vec<Document>>,
    /// Create missing databases in this region on the user's first write. An empty value turns that off
    #[arg(long, value_name = "REGION")]
    auto_create_region: Option<String>,
}

#[derive(clap::Args)]
pub struct RoleArgs {
    #[command(flatten)]
    name: NameArg,
    /// The roles, as for create-user
    #[arg(long, alias = "role", required = true, value_name = "ROLE@DATABASE", value_delimiter = ',', value_parser = parse_role)]
    roles: Vec<Document>,
}

fn parse_role(text: &str) -> Result<Document, String> {
    // A database name may contain a semicolon, so the front would store such a list as one role.
    if text.contains(';') {
        return Err("separate roles with ',', not ';'; for a database name with ';', use a driver".to_owned());
    }
    let (role, database) = if CLUSTER_ROLES.contains(&text) {
        (text, "admin")
    } else {
        text.split_once('@').ok_or_else(|| format!("expected ROLE@DATABASE or one of {CLUSTER_ROLES:?}"))?
    };
    Ok(doc! {"role": role, "db": database})
}

fn check_roles(user: &NameArg, roles: &[Document]) -> anyhow::Result<()> {
    roles.iter().try_for_each(|role| Ok(user.check.check_argument(role.get_str("db")?)?))
}

fn read_password(path: &Path) -> anyhow::Result<Secret> {
    let password = Secret::load(path)?;
    // SASLprep normalizes a password, so every normalization form is accepted.
    check_characters(&ComposingNormalizerBorrowed::new_nfc().normalize(password.expose_text()))
        .map_err(|cause| anyhow::anyhow!("the password in {} {cause}", path.display()))?;
    Ok(password)
}

impl UserArgs {
    fn build_command(self, command_name: &str) -> anyhow::Result<Document> {
        let password = self.password_file.as_deref().map(read_password).transpose()?;
        let password = password.as_ref().map(Secret::expose_text);
        check_roles(&self.name, self.roles.as_deref().unwrap_or_default())?;
        let mut command =
            remove_null_fields(doc! {command_name: self.name.get_name()?, "pwd": password, "roles": self.roles});
        if let Some(region) = self.auto_create_region {
            command.insert("autoCreateRegion", Some(region).filter(|region| !region.is_empty()));
        }
        Ok(command)
    }
}

pub async fn create_user(connection: &Connection, mut args: UserArgs) -> anyhow::Result<()> {
    args.roles.get_or_insert_default();
    let mut command = args.build_command("createUser")?;
    if command.contains_key("pwd") {
        return run_and_print(connection, command).await;
    }
    let password = Secret::generate();
    command.insert("pwd", password.expose_text());
    connection.run_admin_command(command).await?;
    print_reply(doc! {"password": password.expose_text()}, connection.prints_json)
}

pub async fn update_user(connection: &Connection, args: UserArgs) -> anyhow::Result<()> {
    let command = args.build_command("updateUser")?;
    anyhow::ensure!(command.len() > 1, "update-user needs --password-file, --roles or --auto-create-region");
    run_and_print(connection, command).await
}

pub async fn change_roles(remote: Remote<RoleArgs>, command_name: &str) -> anyhow::Result<()> {
    let run_command = async |connection: &Connection, RoleArgs { name, roles }| {
        check_roles(&name, &roles)?;
        run_and_print(connection, doc! {command_name: name.get_name()?, "roles": roles}).await
    };
    remote.run_with(run_command).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reject_roles_separated_by_semicolons() {
        for text in ["read@user_a;readWrite@user_b", "read@user_a;backup", "backup;restore"] {
            assert!(parse_role(text).unwrap_err().contains("separate roles with ','"), "{text}");
        }
        assert_eq!(parse_role("read@ada@home"), Ok(doc! {"role": "read", "db": "ada@home"}));
    }
}
