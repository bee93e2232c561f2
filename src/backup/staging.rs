//! A staged database: a copy that no application sees, until one catalog write gives it its name.
//!
//! The catalog deletes a copy whose lease is not renewed, so a killed restore needs no cleanup.

use crate::remote::{Connection, has_cause, has_error_code, is_retryable_error, remove_null_fields};
use bson::doc;
use hearthdb_client::{Error, retry_request};
use hearthdb_document::ErrorCode;
use std::time::Duration;

/// Five renewals in a row may fail before the lease expires.
const RENEWALS_PER_LEASE: u32 = 6;

pub struct StagingOptions<'a> {
    pub name: &'a str,
    /// Takes precedence over the current home of `name`, which takes precedence over `default_region`.
    pub region: Option<&'a str>,
    pub default_region: Option<&'a str>,
    pub schema: Option<&'a str>,
    pub should_replace: bool,
}

pub struct StagedDatabase<'a> {
    connection: &'a Connection,
    /// The first request under this name adopts the schema.
    pub name: String,
    /// Requests under this name never adopt it.
    pub name_without_schema: String,
    pub region: String,
    lease: Duration,
}

impl<'a> StagedDatabase<'a> {
    pub async fn create(connection: &'a Connection, options: &StagingOptions<'_>) -> anyhow::Result<Self> {
        let command = doc! {
            "stageDatabase": options.name,
            "region": options.region,
            "defaultRegion": options.default_region,
            "schema": options.schema,
            "replace": options.should_replace,
        };
        // After a lost reply, the first copy expires.
        let reply = match connection.run_idempotent_command(remove_null_fields(command)).await {
            Err(error) if has_error_code(&error, &[ErrorCode::NamespaceExists]) => {
                return Err(NameExistsError.into());
            }
            Err(error)
                if options.region.or(options.default_region).is_none()
                    && has_error_code(&error, &[ErrorCode::BadValue])
                    && error.to_string().contains("defaultRegion") =>
            {
                return Err(MissingRegionError.into());
            }
            result => result?,
        };
        Ok(Self {
            connection,
            name: reply.get_str("stagedName")?.to_owned(),
            name_without_schema: reply.get_str("stagedNameWithoutSchema")?.to_owned(),
            region: reply.get_str("region")?.to_owned(),
            lease: Duration::from_secs(reply.get_i32("leaseSeconds")?.try_into()?),
        })
    }

    /// Runs `fill`, and then switches the name to this copy. After any error the name has its previous database,
    /// unless the error says that the outcome is unknown.
    pub async fn fill_and_switch<T>(&self, fill: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
        let result = tokio::select! {
            result = async { let value = fill.await?; self.switch_name().await.map(|()| value) } => result,
            never = self.renew_lease() => match never {},
        };
        if result.is_err() {
            // This never affects a copy that has been switched. If it fails, the lease expires.
            let _ = self.connection.run_admin_command(doc! {"abortStagedDatabase": &self.name}).await;
        }
        match result {
            // The server's message names the copy, and suggests creating it.
            Err(error) if has_cause(&error, &[ErrorCode::NamespaceNotFound]) => {
                let lease_seconds = self.lease.as_secs();
                anyhow::bail!(
                    "its copy was aborted, or its lease was not renewed for {lease_seconds} s; repeat the restore"
                )
            }
            result => result,
        }
    }

    async fn renew_lease(&self) -> std::convert::Infallible {
        let interval = self.lease / RENEWALS_PER_LEASE;
        loop {
            tokio::time::sleep(interval).await;
            // If the lease has expired, the next write or the switch reports it.
            let renewal = self.connection.run_admin_command(doc! {"renewStagedDatabase": &self.name});
            let _ = tokio::time::timeout(interval, renewal).await;
        }
    }

    async fn switch_name(&self) -> anyhow::Result<()> {
        let mut is_outcome_unknown = false;
        let send_command = async || {
            let result = self.connection.run_admin_command(doc! {"commitStagedDatabase": &self.name}).await;
            // An overloaded front rejects the command without querying the catalog, so it resolves no earlier attempt.
            is_outcome_unknown = result.as_ref().is_err_and(|error| {
                has_unknown_outcome(error) || (is_outcome_unknown && !has_error_code(error, &FINAL_SWITCH_ERRORS))
            });
            result
        };
        // `ConflictingOperationInProgress` lasts until a move of the live database has finished.
        let is_retryable = |error: &Error| {
            is_retryable_error(error)
                || has_unknown_outcome(error)
                || has_error_code(error, &[ErrorCode::ConflictingOperationInProgress])
        };
        match retry_request(is_retryable, send_command).await {
            Err(error) if is_outcome_unknown => Err(anyhow::Error::new(error).context(
                "the outcome of the switch is unknown; the database is either unchanged or completely restored",
            )),
            result => Ok(result.map(drop)?),
        }
    }
}

/// The errors by which the catalog states that the copy has not been switched, and never will be.
const FINAL_SWITCH_ERRORS: [ErrorCode; 2] = [ErrorCode::NamespaceNotFound, ErrorCode::WriteConflict];

fn has_unknown_outcome(error: &Error) -> bool {
    let codes = [
        ErrorCode::HostUnreachable,
        ErrorCode::MaxTimeMSExpired,
        ErrorCode::ExceededTimeLimit,
        ErrorCode::ShutdownInProgress,
    ];
    matches!(error, Error::Network { .. }) || has_error_code(error, &codes)
}

#[derive(Debug, thiserror::Error)]
#[error("it already exists; --drop replaces it, and --as restores it under another name")]
pub struct NameExistsError;

#[derive(Debug, thiserror::Error)]
#[error("it does not exist, and no region was given")]
pub struct MissingRegionError;
