//! The commands that generate secrets and certificates.

use anyhow::ensure;
use hearthdb_runtime::secret::Secret;
use hearthdb_runtime::tls::{issue_certificate, parse_certificate_host};
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum CredentialsCommand {
    /// Write a random cluster secret or password to a new file with mode 0600
    GenerateSecret { file: PathBuf },
    /// Write NAME.crt and NAME.key, signed by the authority in --dir, which is created if it is missing.
    /// Repeating a NAME replaces its files
    GenerateCertificate {
        #[arg(value_parser = crate::config::parse_name)]
        name: String,
        /// The directory of ca.pem, ca-key.pem and the new files
        #[arg(long)]
        dir: PathBuf,
        /// The DNS names and IP addresses by which clients and other nodes reach the node
        #[arg(long, required = true, value_delimiter = ',', value_parser = parse_certificate_host)]
        hosts: Vec<String>,
    },
}

pub fn run_command(command: CredentialsCommand) -> anyhow::Result<()> {
    match command {
        CredentialsCommand::GenerateSecret { file } => {
            ensure!(!file.exists(), "{} already exists", file.display());
            Secret::load_or_create(&file)?;
        }
        CredentialsCommand::GenerateCertificate { name, dir, hosts } => {
            let is_renewal = dir.join(format!("{name}.crt")).exists();
            print!("[tls]\n{}", toml::to_string(&issue_certificate(&dir, &name, &hosts)?)?);
            if is_renewal {
                eprintln!("warning: replaced the existing {name}.crt and {name}.key in {}", dir.display());
            }
        }
    }
    Ok(())
}
