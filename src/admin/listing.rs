//! Streams paginated listings to standard output, one tab-separated or JSON line per item.

use crate::input::{InvalidName, NameCheck};
use crate::output::{format_fields, format_json};
use crate::remote::{Connection, MAX_PAGE_SIZE, Remote, remove_null_fields};
use bson::{Document, doc};
use futures_util::{Stream, StreamExt, TryStreamExt};
use std::io::{self, BufWriter, Write};
use std::num::NonZeroU32;
use std::pin::pin;

pub struct Listing {
    command_name: &'static str,
    reply_field: &'static str,
    /// The first column is the name.
    pub columns: &'static [&'static str],
}

const DATABASES: Listing = Listing {
    command_name: "listDatabases",
    reply_field: "databases",
    columns: &["name", "region", "epoch", "schema"],
};
pub const MOVES: Listing = Listing {
    command_name: "listMoves",
    reply_field: "moves",
    columns: &["database", "fromRegion", "toRegion", "state", "reason"],
};
pub const SCHEMAS: Listing =
    Listing { command_name: "listSchemas", reply_field: "schemas", columns: &["name", "version", "collections"] };
pub const SCHEMA_FAILURES: Listing = Listing {
    command_name: "listSchemaFailures",
    reply_field: "failures",
    columns: &["database", "schema", "adoptedVersion", "failedVersion", "reason"],
};
pub const USERS: Listing =
    Listing { command_name: "usersInfo", reply_field: "users", columns: &["user", "roles", "autoCreateRegion"] };

#[derive(clap::Args)]
pub struct ListArgs {
    /// List only names that start with this text
    #[arg(long)]
    prefix: Option<String>,
    /// Start after this name, for example the last one of the previous page
    #[arg(long, value_name = "NAME")]
    after: Option<String>,
    /// Print at most this many items [default: all]
    #[arg(long)]
    limit: Option<NonZeroU32>,
    /// Print only the names, which is the format that --file reads
    #[arg(long)]
    name_only: bool,
    #[command(flatten)]
    check: NameCheck,
}

#[derive(clap::Args)]
pub struct ListDatabasesArgs {
    #[command(flatten)]
    list: ListArgs,
    /// List only the databases whose home is this region
    #[arg(long)]
    region: Option<String>,
}

pub async fn print_listing(remote: Remote<ListArgs>, listing: &Listing) -> anyhow::Result<()> {
    let print_all = async |connection: &Connection, args: ListArgs| {
        let items = connection.stream_items(listing.build_command(&args, args.limit)?, listing.reply_field);
        listing.print_items(items, &args, connection.prints_json).await
    };
    remote.run_with(print_all).await
}

pub async fn print_databases(connection: &Connection, args: ListDatabasesArgs) -> anyhow::Result<()> {
    // `limit` counts the names of all regions, so small pages would only add round trips.
    let command = DATABASES.build_command(&args.list, args.list.limit.filter(|_| args.region.is_none()))?;
    let items = connection.stream_databases(command, args.region.as_deref()).await?;
    DATABASES.print_items(items, &args.list, connection.prints_json).await
}

impl Listing {
    fn build_command(&self, args: &ListArgs, item_limit: Option<NonZeroU32>) -> Result<Document, InvalidName> {
        args.prefix.iter().try_for_each(|prefix| args.check.check_argument(prefix))?;
        let page_size = item_limit.map_or(MAX_PAGE_SIZE, |limit| limit.get().min(MAX_PAGE_SIZE));
        Ok(remove_null_fields(
            doc! {self.command_name: 1, "prefix": &args.prefix, "after": &args.after, "limit": page_size},
        ))
    }

    async fn print_items(
        &self,
        items: impl Stream<Item = anyhow::Result<Document>>,
        args: &ListArgs,
        prints_json: bool,
    ) -> anyhow::Result<()> {
        let columns = if args.name_only { &self.columns[..1] } else { self.columns };
        let mut items = pin!(items.take(args.limit.map_or(usize::MAX, |limit| limit.get() as usize)));
        let mut output = BufWriter::new(io::stdout());
        while let Some(item) = items.try_next().await? {
            let line = if prints_json {
                format_json(item.into_iter().filter(|(field, _)| columns.contains(&field.as_str())).collect())
            } else {
                format_fields(&item, columns).join("\t")
            };
            writeln!(output, "{line}")?;
        }
        Ok(output.flush()?)
    }
}
