//! Parses the command of a region feed, and turns its stored events into the documents that a consumer receives.

use bytes::Bytes;
use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_document::{Document, OwnedValue, Result, Value, Writer};

use super::event::{EventFormatter, EventOrigin};
use super::options::{StreamOptions, StreamStart};
use super::pipeline::{EventPipeline, with_event_pipeline};
use super::rows::{Event, EventKind, decode_row};
use super::token::ResumeToken;
use crate::statement::Statement;
use crate::{Interrupt, KeyValueAccess, QueryCache, StatementContext};

const MAX_PARTITION_COUNT: i64 = 1024;

/// Selects databases by their names, so a move or a restore changes no database's partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedPartition {
    pub index: u32,
    pub count: u32,
}

impl Default for FeedPartition {
    fn default() -> Self {
        Self { index: 0, count: 1 }
    }
}

impl FeedPartition {
    pub(super) fn parse(value: Value<'_>) -> Result<Self> {
        let fields = value.require_document("$changeStream.partition")?;
        match (fields.get("index").to_exact_integer(), fields.get("count").to_exact_integer(), fields.iter().count()) {
            (Some(index @ 0..), Some(count @ ..=MAX_PARTITION_COUNT), 2) if index < count => {
                Ok(Self { index: index as u32, count: count as u32 })
            }
            _ => fail!(
                BadValue,
                "'$changeStream.partition' must be {{index, count}} with 0 <= index < count <= {MAX_PARTITION_COUNT}, \
                 but is {value}"
            ),
        }
    }

    /// The function is documented: the CRC-32C of the name, modulo the count.
    pub fn contains_database(self, database_name: &str) -> bool {
        self.count == 1 || crc32c::crc32c(database_name.as_bytes()) % self.count == self.index
    }
}

/// What a front needs to know about the command of a feed.
pub struct FeedOptions<'a> {
    /// `None` for all regions.
    pub region_name: Option<&'a str>,
    pub partition: FeedPartition,
    pub start_time: Option<CommitTime>,
    /// The `_data` of `resumeAfter` or `startAfter`.
    pub token: Option<&'a [u8]>,
    pub first_batch_size: usize,
}

/// Returns whether `command`, for which `is_change_stream` holds, opens a feed.
pub fn is_feed(command: &[u8]) -> bool {
    let first_stage = Document::new(command).get("pipeline").as_array().and_then(|stages| stages.iter_values().next());
    let fields = first_stage.and_then(|stage| stage.as_document()?.get("$changeStream").as_document());
    fields.is_some_and(|fields| fields.get("allChangesForCluster").is_truthy())
}

pub fn parse_feed_options<'a>(command: &'a [u8], database_name: &str) -> Result<FeedOptions<'a>> {
    let options = StreamOptions::parse(Document::new(command), database_name)?;
    Ok(FeedOptions {
        region_name: options.region_name,
        partition: options.partition,
        start_time: if let StreamStart::Time(time) = options.start { Some(time) } else { None },
        token: if let StreamStart::FeedToken(digits) = options.start { Some(digits) } else { None },
        first_batch_size: options.first_batch_size,
    })
}

/// The commit of some events of a feed.
#[derive(Clone, Copy)]
pub struct FeedOrigin<'a> {
    pub database: DatabaseId,
    pub database_name: &'a str,
    pub time: CommitTime,
    /// The session key and the `txnNumber` of a multi-statement transaction.
    pub transaction: Option<([u8; 16], u64)>,
}

/// An event that concerns a whole database. `epoch` is the one that the move starts.
#[derive(Clone, Copy)]
pub enum FeedNotice<'a> {
    MoveIn {
        epoch: u64,
        region_name: Option<&'a str>,
    },
    MoveOut {
        epoch: u64,
        region_name: Option<&'a str>,
    },
    DropDatabase,
    /// Stands for the events of one commit. No pipeline can remove it.
    HistoryLost,
}

/// Each method appends the documents of one event to `output`: none if the pipeline removes it, and several if it splits it.
pub struct FeedFormatter<'s, 'a> {
    pipeline: &'s EventPipeline<'s, 'a>,
    placeholder_token: OwnedValue,
}

/// Calls `read` with the formatter for `command`. `access` must be an empty keyspace.
pub fn format_feed<T>(
    access: &mut dyn KeyValueAccess,
    context: &StatementContext<'_>,
    command: &[u8],
    read: impl FnOnce(&FeedFormatter<'_, '_>) -> Result<T>,
) -> Result<Result<T>, Interrupt> {
    Statement::run(access, &QueryCache::default(), context, |statement| {
        let options = &StreamOptions::parse(Document::new(command), "admin")?;
        with_event_pipeline(statement, options, |pipeline| {
            let placeholder_token = build_document! { "_data" => "" };
            read(&FeedFormatter { pipeline, placeholder_token })
        })
    })
}

impl FeedFormatter<'_, '_> {
    pub fn get_partition(&self) -> FeedPartition {
        self.pipeline.options.partition
    }

    /// `encoded` is an argument of `KeyValueAccess::append_feed_event`.
    pub fn format_change(&self, origin: FeedOrigin<'_>, encoded: &[u8], output: &mut Vec<Bytes>) -> Result<()> {
        let event = decode_row::<Event<'_>>(encoded)?;
        if !event.is_visible(self.pipeline.options) {
            return Ok(());
        }
        self.run_pipeline(origin, &event, self.build_event(origin, &event)?, output)
    }

    pub fn format_notice(&self, origin: FeedOrigin<'_>, notice: FeedNotice<'_>, output: &mut Vec<Bytes>) -> Result<()> {
        let kind = match notice {
            FeedNotice::MoveIn { .. } => EventKind::MoveIn,
            FeedNotice::MoveOut { .. } => EventKind::MoveOut,
            FeedNotice::DropDatabase => EventKind::DropDatabase,
            FeedNotice::HistoryLost => EventKind::HistoryLost,
        };
        let event = Event::new(kind, "");
        let mut writer = self.build_event(FeedOrigin { transaction: None, ..origin }, &event)?;
        if let FeedNotice::MoveIn { epoch, region_name } | FeedNotice::MoveOut { epoch, region_name } = notice {
            let field_name = if kind == EventKind::MoveIn { "fromRegion" } else { "toRegion" };
            writer.append(field_name, region_name.map_or(Value::Missing, Value::from));
            writer.append("epoch", epoch as i64);
        }
        if kind == EventKind::HistoryLost {
            output.push(writer.into_bytes().into());
            return Ok(());
        }
        self.run_pipeline(origin, &event, writer, output)
    }

    fn build_event(&self, origin: FeedOrigin<'_>, event: &Event<'_>) -> Result<Writer> {
        let FeedOrigin { database, database_name, time, transaction } = origin;
        let EventPipeline { statement, options, .. } = *self.pipeline;
        let formatter = EventFormatter { statement, options, database_name, skips_lookup: false };
        let mut writer = formatter.format_event(event, EventOrigin { time, transaction }, &self.placeholder_token)?;
        writer.append("incarnation", database.0 as i64);
        Ok(writer)
    }

    /// An event that does not fit in a reply becomes `historyLost`, so that no database stops the feed of the others.
    fn run_pipeline(
        &self,
        origin: FeedOrigin<'_>,
        event: &Event<'_>,
        document: Writer,
        output: &mut Vec<Bytes>,
    ) -> Result<()> {
        let (pipeline, document) = (self.pipeline, document.into_bytes().into());
        let Some(result) = pipeline.filter_event(event, document, &self.placeholder_token)? else { return Ok(()) };
        let fragments = match pipeline.should_split(&result) {
            true => pipeline.split_event(&result, Default::default())?,
            false => vec![(ResumeToken::default(), result)],
        };
        if fragments.iter().any(|(_, fragment)| pipeline.check_event_size(fragment.len()).is_err()) {
            return self.format_notice(origin, FeedNotice::HistoryLost, output);
        }
        output.extend(fragments.into_iter().map(|(_, fragment)| fragment));
        Ok(())
    }
}
