//! Parses an `aggregate` command that opens a change stream.

use hearthdb_base::{CommitTime, DatabaseId};
use hearthdb_document::{Document, Result, Value};

use super::feed::{FeedPartition, is_feed};
use super::token::{Phase, ResumeToken, get_token_digits, hash_database_name};
use crate::commands::parse_collection_name;
use crate::cursor::DEFAULT_FIRST_BATCH_SIZE;
use crate::query::Query;

const SPLIT_STAGE: &str = "$changeStreamSplitLargeEvent";

/// The value of `fullDocument` or `fullDocumentBeforeChange`.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum ImageMode {
    #[default]
    Off,
    UpdateLookup,
    WhenAvailable,
    Required,
}

#[derive(Clone, Copy, Default)]
pub(super) enum StreamStart<'a> {
    #[default]
    Now,
    Time(CommitTime),
    Token(ResumeToken),
    /// `startAfter` names the `invalidate` of an earlier database of this name.
    Creation {
        predecessor: DatabaseId,
    },
    /// The digits of a token of the region feed, which only fronts decode.
    FeedToken(&'a [u8]),
}

#[derive(Default)]
pub(super) struct StreamOptions<'a> {
    /// `None` for a stream on the whole database.
    pub collection_name: Option<&'a str>,
    /// Has the collation and the variables. It names no collection, whose collation a stream does not inherit.
    pub query: Query<'a>,
    /// The stages between `$changeStream` and `$changeStreamSplitLargeEvent`.
    pub stages: Vec<Value<'a>>,
    pub first_batch_size: usize,
    pub start: StreamStart<'a>,
    pub is_feed: bool,
    pub region_name: Option<&'a str>,
    pub partition: FeedPartition,
    pub full_document: ImageMode,
    pub previous_document: ImageMode,
    pub shows_expanded_events: bool,
    pub splits_large_events: bool,
}

pub(super) fn get_stage_name(stage: Value<'_>) -> &[u8] {
    stage.as_document().map_or(&[], Document::get_first_name)
}

/// Returns whether `command`, an `aggregate`, opens a change stream.
pub fn is_change_stream(command: &[u8]) -> bool {
    let stages = Document::new(command).get("pipeline").as_array().unwrap_or_default();
    stages.iter_values().next().is_some_and(|stage| get_stage_name(stage) == b"$changeStream")
}

/// The database whose history a token continues.
#[derive(Default)]
pub struct ResumedDatabase {
    pub database: Option<DatabaseId>,
    /// Set instead if the stream continues in the next database of the name, after the drop of this one.
    pub predecessor: Option<DatabaseId>,
}

/// Also checks the options of the change stream.
pub fn find_resumed_database(command: &[u8], database_name: &str) -> Result<ResumedDatabase> {
    Ok(match StreamOptions::parse(Document::new(command), database_name)?.start {
        StreamStart::Token(token) => ResumedDatabase { database: Some(token.get_database()), predecessor: None },
        StreamStart::Creation { predecessor } => ResumedDatabase { database: None, predecessor: Some(predecessor) },
        _ => ResumedDatabase::default(),
    })
}

fn parse_image_mode(name: &str, value: Value<'_>) -> Result<ImageMode> {
    Ok(match (name, value.require_str(name)?) {
        ("fullDocument", "default") | ("fullDocumentBeforeChange", "off") => ImageMode::Off,
        ("fullDocument", "updateLookup") => ImageMode::UpdateLookup,
        (_, "whenAvailable") => ImageMode::WhenAvailable,
        (_, "required") => ImageMode::Required,
        _ => fail!(BadValue, "{value} is not a valid value of '$changeStream.{name}'"),
    })
}

fn parse_token_start(name: &str, value: Value<'_>, database_name: &str) -> Result<StreamStart<'static>> {
    let token = ResumeToken::decode_token(value, name)?;
    if token.name_hash != hash_database_name(database_name) {
        fail!(
            ChangeStreamFatalError,
            "the resume token in '{name}' belongs to another database than {database_name:?}"
        );
    }
    Ok(match token.phase {
        Phase::CollectionInvalidated | Phase::DatabaseInvalidated if name == "resumeAfter" => {
            fail!(InvalidResumeToken, "'resumeAfter' cannot name an invalidate event; use 'startAfter'")
        }
        Phase::DatabaseInvalidated => StreamStart::Creation { predecessor: token.get_database() },
        _ => StreamStart::Token(token),
    })
}

impl<'a> StreamOptions<'a> {
    pub fn parse(command: Document<'a>, database_name: &str) -> Result<Self> {
        let mut options = Self {
            first_batch_size: DEFAULT_FIRST_BATCH_SIZE,
            is_feed: is_feed(command.as_bytes()),
            ..Self::default()
        };
        if command.get("aggregate").to_exact_integer() != Some(1) {
            options.collection_name = Some(parse_collection_name(command)?);
        }
        if options.is_feed && (database_name != "admin" || options.collection_name.is_some()) {
            fail!(InvalidOptions, "'allChangesForCluster' needs the database 'admin' and {{aggregate: 1}}");
        }
        for (name, value) in command.iter_named().skip(1).filter(|(_, value)| !value.is_nullish()) {
            match name {
                "pipeline" => options.parse_stages(value.require_array(name)?, database_name)?,
                "cursor" => {
                    let size = value.require_document(name)?.get("batchSize");
                    options.first_batch_size =
                        if size.is_nullish() { DEFAULT_FIRST_BATCH_SIZE } else { size.require_count("batchSize")? };
                }
                "collation" => options.query.collation = value.require_document(name)?,
                "let" => options.query.variables = value.require_document(name)?,
                "allowDiskUse" | "bypassDocumentValidation" => _ = value.require_flag(name)?,
                _ => fail!(40415, "field '{name}' of 'aggregate' is unknown, or not supported with $changeStream"),
            }
        }
        Ok(options)
    }

    fn parse_stages(&mut self, stages: Document<'a>, database_name: &str) -> Result<()> {
        let mut stages = stages.iter_values();
        let first_stage = stages.next().unwrap_or_default().require_document("pipeline")?;
        let Some((_, fields)) = first_stage.get_only_field() else {
            fail!(40323, "a pipeline stage must have exactly one field, but is {first_stage:?}");
        };
        let Value::Document(fields) = fields else { fail!(6188500, "$changeStream needs an object, but got {fields}") };
        self.parse_stream_fields(fields, database_name)?;
        for stage in stages {
            match get_stage_name(stage) {
                _ if self.splits_large_events => fail!(7182802, "{SPLIT_STAGE} must be the last stage of the pipeline"),
                b"$changeStream" => fail!(40602, "$changeStream is only valid as the first stage of a pipeline"),
                name if name == SPLIT_STAGE.as_bytes() => {
                    if stage.as_document().and_then(Document::get_only_field)
                        != Some((SPLIT_STAGE, Document::EMPTY.into()))
                    {
                        fail!(7182800, "{SPLIT_STAGE} takes an empty object, but the stage is {stage}");
                    }
                    self.splits_large_events = true;
                }
                _ => self.stages.push(stage),
            }
        }
        Ok(())
    }

    fn parse_stream_fields(&mut self, fields: Document<'a>, database_name: &str) -> Result<()> {
        for (name, value) in fields.iter_named().filter(|(_, value)| !value.is_nullish()) {
            match (name, self.start) {
                ("fullDocument", _) => self.full_document = parse_image_mode(name, value)?,
                ("fullDocumentBeforeChange", _) => self.previous_document = parse_image_mode(name, value)?,
                ("showExpandedEvents", _) => self.shows_expanded_events = value.require_flag(name)?,
                ("allChangesForCluster", _) => _ = value.require_flag(name)?,
                ("region", _) if self.is_feed => self.region_name = Some(value.require_str(name)?),
                ("partition", _) if self.is_feed => self.partition = FeedPartition::parse(value)?,
                ("region" | "partition", _) => fail!(InvalidOptions, "'{name}' needs 'allChangesForCluster: true'"),
                ("resumeAfter" | "startAfter", StreamStart::Now) if self.is_feed => {
                    self.start = StreamStart::FeedToken(get_token_digits(value, name)?)
                }
                ("resumeAfter" | "startAfter", StreamStart::Now) => {
                    self.start = parse_token_start(name, value, database_name)?
                }
                ("startAtOperationTime", StreamStart::Now) => match value {
                    Value::Timestamp(time) if CommitTime(time).is_inexact() => fail!(
                        ChangeStreamHistoryLost,
                        "'{name}' is {value}, which is not the time of a commit or a read, so the change stream could skip \
                         events; it is from the retry of a commit or from an object mapper's transaction; use a resume token"
                    ),
                    // 0 would be the position of `StreamStart::Creation`.
                    Value::Timestamp(time) => self.start = StreamStart::Time(CommitTime(time.max(1))),
                    _ => fail!(TypeMismatch, "'{name}' must be a timestamp, but is {value}"),
                },
                ("resumeAfter" | "startAfter" | "startAtOperationTime", _) => {
                    let code = if fields.get("startAtOperationTime").is_nullish() { 50865 } else { 40674 };
                    fail!((code), "only one of 'resumeAfter', 'startAfter' and 'startAtOperationTime' may be given")
                }
                _ => fail!(40415, "field '$changeStream.{name}' is unknown or not supported"),
            }
        }
        Ok(())
    }

    /// Rejects the stages that keep state, or that can turn one event into several.
    pub fn check_stage_names(&self) -> Result<()> {
        self.stages.iter().try_for_each(|stage| match get_stage_name(*stage) {
            b"$match" | b"$project" | b"$addFields" | b"$set" | b"$unset" | b"$replaceRoot" | b"$replaceWith"
            | b"$redact" => Ok(()),
            name => fail!(
                IllegalOperation,
                "{} is not permitted in a $changeStream pipeline",
                hearthdb_document::to_text(name)
            ),
        })
    }
}
