//! The connection of an operator's command to a running cluster.

use crate::cluster::read_connection_string;
use crate::output::list_documents;
use bson::{Document, RawDocumentBuf, doc};
use futures_util::{Stream, TryStreamExt, stream};
use hearthdb_client::{Client, ConnectionString, Error, retry_request};
use hearthdb_document::ErrorCode;
use std::path::PathBuf;

pub const MAX_PAGE_SIZE: u32 = 20_000;

// The arguments of a command, followed by those that select the cluster and the output format.
#[derive(clap::Args)]
pub struct Remote<T: clap::Args> {
    #[command(flatten)]
    args: T,
    /// The connection string. Prefer the environment variable, because other users can read command lines
    #[arg(long, env = "HEARTHDB_URI", hide_env_values = true, required_unless_present = "dir")]
    uri: Option<String>,
    /// Connect as root to the local cluster in this directory, instead of to --uri
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Print JSON, one object per line
    #[arg(long)]
    json: bool,
}

impl<T: clap::Args> Remote<T> {
    pub async fn run_with(self, run: impl AsyncFnOnce(&Connection, T) -> anyhow::Result<()>) -> anyhow::Result<()> {
        let uri = self.dir.as_deref().map(read_connection_string).transpose()?.or(self.uri).unwrap_or_default();
        let options: ConnectionString = uri.parse()?;
        for name in &options.ignored_options {
            eprintln!(
                "warning: ignoring the connection string's option {name:?}, because it or its value is not supported"
            );
        }
        run(&Connection { client: Client::connect_with_options(options).await?, prints_json: self.json }, self.args)
            .await
    }
}

pub struct Connection {
    pub client: Client,
    pub prints_json: bool,
}

impl Connection {
    /// Returns the reply without the fields that every reply has.
    pub async fn run_command(&self, database: &str, command: &Document) -> hearthdb_client::Result<Document> {
        let mut session = self.client.start_session();
        let result = session.run_command(database, &RawDocumentBuf::try_from(command)?).await;
        session.release_connection();
        let mut reply = Document::try_from(result?)?;
        for field in ["ok", "$clusterTime", "operationTime"] {
            reply.remove(field);
        }
        Ok(reply)
    }

    pub async fn run_admin_command(&self, command: Document) -> hearthdb_client::Result<Document> {
        self.run_command("admin", &command).await
    }

    /// Runs an admin command that may take effect twice, and repeats it after an overload or a lost connection.
    pub async fn run_idempotent_command(&self, command: Document) -> hearthdb_client::Result<Document> {
        retry_request(is_retryable_error, async || self.run_command("admin", &command).await).await
    }

    /// Repeats the listing `command`, which must have a `limit`, page by page. Holds one page in memory.
    pub fn stream_items(&self, command: Document, field: &'static str) -> impl Stream<Item = anyhow::Result<Document>> {
        let pages = stream::try_unfold(Some(command), move |command| async move {
            let Some(mut command) = command else { return anyhow::Ok(None) };
            let mut reply = self.run_idempotent_command(command.clone()).await?;
            let items = std::mem::take(reply.get_array_mut(field)?).into_iter().map(move |item| match item {
                bson::Bson::Document(item) => Ok(item),
                item => Err(anyhow::anyhow!("an element of {field} is not a document: {item}")),
            });
            let next_command = reply.remove("next").map(|next| {
                command.insert("after", next);
                command
            });
            Ok(Some((stream::iter(items), next_command)))
        });
        pages.try_flatten()
    }

    /// Streams the items of the `listDatabases` command whose home is `region`, or all of them.
    pub async fn stream_databases(
        &self,
        mut command: Document,
        region: Option<&str>,
    ) -> anyhow::Result<impl Stream<Item = anyhow::Result<Document>>> {
        if let Some(region) = region {
            // A misspelled region must not look like an empty one.
            let names = self.list_region_names().await?;
            anyhow::ensure!(
                names.iter().any(|name| name == region),
                "there is no region {region:?}; the regions are {}",
                names.join(", ")
            );
            // The front then ignores an unknown home between two other regions.
            command.insert("filter", doc! {"region": region});
        }
        Ok(self.stream_items(command, "databases"))
    }

    /// Returns the names in the order of the regions' ids.
    pub async fn list_region_names(&self) -> anyhow::Result<Vec<String>> {
        let catalog = self.run_idempotent_command(doc! {"describeCatalog": 1}).await?;
        list_documents(&catalog, "regions").map(|region| Ok(region.get_str("name")?.to_owned())).collect()
    }

    pub async fn fetch_front_time(&self) -> anyhow::Result<bson::DateTime> {
        Ok(*self.run_idempotent_command(doc! {"hello": 1}).await?.get_datetime("localTime")?)
    }

    /// Returns the reply to `describeDatabase`.
    pub async fn find_database(&self, name: &str) -> hearthdb_client::Result<Option<Document>> {
        ignore_error(self.run_idempotent_command(doc! {"describeDatabase": name}).await, ErrorCode::NamespaceNotFound)
    }

    /// Returns the schema's item of `listSchemas`.
    pub async fn find_schema(&self, name: &str) -> anyhow::Result<Option<Document>> {
        let reply = self
            .run_idempotent_command(doc! {"listSchemas": 1, "prefix": name, "limit": 1, "showHistories": true})
            .await?;
        Ok(list_documents(&reply, "schemas").find(|schema| schema.get_str("name").ok() == Some(name)).cloned())
    }
}

pub fn has_error_code(error: &Error, codes: &[ErrorCode]) -> bool {
    codes.iter().any(|code| error.get_code() == Some(code.get_number()))
}

pub fn has_cause(error: &anyhow::Error, codes: &[ErrorCode]) -> bool {
    error.downcast_ref().is_some_and(|error| has_error_code(error, codes))
}

/// Returns whether an idempotent command may succeed soon, on this front or on another.
pub fn is_retryable_error(error: &Error) -> bool {
    error.is_overload()
        || matches!(error, Error::Network { .. })
        || has_error_code(error, &[ErrorCode::ShutdownInProgress])
}

/// Converts the server error `code` to `None`.
pub fn ignore_error<T>(result: hearthdb_client::Result<T>, code: ErrorCode) -> hearthdb_client::Result<Option<T>> {
    match result {
        Err(error) if has_error_code(&error, &[code]) => Ok(None),
        result => result.map(Some),
    }
}

/// Removes the fields that `doc!` made of `None`.
pub fn remove_null_fields(command: Document) -> Document {
    command.into_iter().filter(|(_, value)| value.as_null().is_none()).collect()
}
