//! `find`, `aggregate` and `getMore`.

use std::cell::Cell;

use bytes::Bytes;
use hearthdb_document::{
    Document, DocumentSink, OwnedValue, Pipeline, PipelineStream, Projection, Result, Scope, Selection, Value, Writer,
    detach_document,
};

use super::{check_option_names, find_output_stage, get_command_name, get_option, iter_options, statistics};
use crate::cursor::{Batch, DEFAULT_FIRST_BATCH_SIZE};
use crate::planner::Hint;
use crate::query::{Query, Source};
use crate::scan::Scan;
use crate::statement::Statement;
use crate::view::resolve_view;
use crate::{Cursor, StatementOutput};

/// A search by distance first plans this many matches, which fill a default batch.
const FIRST_NEAR_COUNT: usize = 128;

pub(super) struct ReadRequest<'a> {
    pub query: Query<'a>,
    projection: Document<'a>,
    /// `None` for `find`.
    pub stages: Option<Document<'a>>,
    /// The last of `stages` is `$out` or `$merge`.
    has_output_stage: bool,
    batch_size: usize,
    is_single_batch: bool,
}

pub(super) fn open_cursor(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    let request = ReadRequest::parse(command)?;
    let mut batch = Batch::new(statement, "firstBatch", request.batch_size);
    batch.is_final = request.is_single_batch;
    let scan = request.fill_batch(statement, None, &mut batch)?;
    Ok(batch.finish(request.query.collection_name, command, scan))
}

pub(crate) fn get_more(statement: &Statement<'_>, cursor: &Cursor, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &["collection", "batchSize"])?;
    let collection_name = command.get("collection").require_str("collection")?;
    if collection_name != cursor.get_collection_name() {
        fail!(
            Unauthorized,
            "getMore names collection {collection_name:?}, but the cursor belongs to {:?}",
            cursor.get_collection_name()
        );
    }
    let batch_size = match command.get("batchSize").replace_missing(0.into()).require_count("batchSize")? {
        0 => usize::MAX,
        batch_size => batch_size,
    };
    cursor.read_batch(statement, batch_size, |command, mut scan, batch| {
        scan.is_resumed = true;
        ReadRequest::parse(command)?.fill_batch(statement, Some(Box::new(scan)), batch)
    })
}

/// Parses `cursor: {batchSize}`.
fn parse_cursor_options(options: Document<'_>, default_batch_size: usize) -> Result<usize> {
    options.iter_named().try_fold(default_batch_size, |batch_size, (name, value)| match name {
        "batchSize" if value == Value::Null => Ok(batch_size),
        "batchSize" => value.require_count(name),
        _ => fail!(40415, "field 'cursor.{name}' is unknown"),
    })
}

/// Builds the reply of a command that lists definitions.
pub(super) fn open_list_cursor(
    statement: &Statement<'_>,
    command: Document<'_>,
    collection_name: &str,
    results: impl IntoIterator<Item = OwnedValue>,
) -> Result<StatementOutput> {
    let options = get_option(command, "cursor").replace_missing(Document::EMPTY.into());
    let batch_size = parse_cursor_options(options.require_document("cursor")?, usize::MAX)?;
    let mut batch = Batch::new(statement, "firstBatch", batch_size);
    for result in results {
        batch.push(result.as_document(), Bytes::copy_from_slice)?;
    }
    Ok(batch.finish(collection_name, command, None))
}

impl<'a> ReadRequest<'a> {
    #[inline]
    pub fn parse(command: Document<'a>) -> Result<Self> {
        let mut request = Self {
            query: Query::from_command(command)?,
            projection: Document::EMPTY,
            stages: None,
            has_output_stage: false,
            batch_size: DEFAULT_FIRST_BATCH_SIZE,
            is_single_batch: false,
        };
        if get_command_name(command) == b"find" {
            request.parse_find_options(command)
        } else {
            request.parse_aggregate_options(command)
        }?;
        Ok(request)
    }

    #[inline]
    fn parse_find_options(&mut self, command: Document<'a>) -> Result<()> {
        for (name, value) in iter_options(command) {
            match name {
                b"filter" => self.query.filter = value.require_document(name)?,
                b"sort" => self.query.sort = value.require_document(name)?,
                b"projection" => self.projection = value.require_document(name)?,
                b"skip" => self.query.skip = value.require_count(name)?,
                b"limit" => self.query.limit = value.require_count(name)?,
                b"batchSize" => self.batch_size = value.require_count(name)?,
                b"singleBatch" => self.is_single_batch = value.require_flag(name)?,
                // These only grant permissions.
                b"allowDiskUse" | b"allowPartialResults" => _ = value.require_flag(name)?,
                b"tailable" | b"awaitData" | b"noCursorTimeout" | b"returnKey" | b"showRecordId" | b"oplogReplay"
                    if !value.is_truthy() => {}
                _ => self.query.set_common_option(command, name, value)?,
            }
        }
        Ok(())
    }

    fn parse_aggregate_options(&mut self, command: Document<'a>) -> Result<()> {
        self.stages = Some(command.get("pipeline").require_array("pipeline")?);
        self.has_output_stage = find_output_stage(command).is_some();
        for (name, value) in iter_options(command) {
            match name {
                b"cursor" => self.batch_size = parse_cursor_options(value.require_document(name)?, self.batch_size)?,
                b"pipeline" => {}
                b"explain" | b"allowDiskUse" | b"bypassDocumentValidation" => _ = value.require_flag(name)?,
                _ => self.query.set_common_option(command, name, value)?,
            }
        }
        Ok(())
    }

    /// Adds results to `batch`, starting at `scan` if there is one. Returns the scan that yields the remaining ones.
    #[inline]
    fn fill_batch(
        &self,
        statement: &Statement<'_>,
        scan: Option<Box<Scan>>,
        batch: &mut Batch<'_, '_>,
    ) -> Result<Option<Box<Scan>>> {
        self.query.with_source(statement, |source| {
            // Outside a transaction, all batches read one snapshot.
            let max_near_count = if statement.context.in_transaction { usize::MAX } else { FIRST_NEAR_COUNT };
            let source = &Source { max_near_count, ..*source };
            match (self.stages, source.find_view()) {
                (None, None) => self.run_find(source, scan, batch),
                _ => self.run_aggregate(source, scan, batch),
            }
        })
    }

    /// Calls `function` with the pipeline of an `aggregate` or of a `find` on a view, and the collection that it reads.
    pub fn with_pipeline<T>(
        &self,
        source: &Source<'_, '_>,
        function: impl FnOnce(Pipeline<'_>, &Source<'_, '_>) -> Result<T>,
    ) -> Result<T> {
        let (metadata, stages) = (source.statement.get_metadata(), self.stages.unwrap_or_default());
        let stages = stages.iter_values().take(stages.iter_elements().count() - usize::from(self.has_output_stage));
        let scope = &source.scope;
        let Some(view) = source.find_view() else {
            return function(Pipeline::parse(stages, scope)?, source);
        };
        source.check_view_collation()?;
        let (name, view_stages) = resolve_view(&metadata, view)?;
        let mut pipeline = Pipeline::parse(view_stages.chain(stages), scope)?;
        if self.stages.is_none() {
            pipeline.append_selection(&self.query.parse_selection(scope)?, scope)?;
            Projection::parse_find(self.projection, scope)?
                .into_iter()
                .for_each(|projection| pipeline.append_projection(projection));
        }
        function(pipeline, &source.with_collection(metadata.find_collection(name)))
    }

    #[inline]
    pub fn parse_find(&self, scope: &Scope<'_>) -> Result<(Selection<'a>, Option<Projection<'a>>)> {
        let mut selection = self.query.parse_selection(scope)?;
        let projection = Projection::parse_find(self.projection, scope)?;
        if let Some(projection) = &projection {
            selection.required_fields = projection.derive_required_fields(scope)?;
        }
        Ok((selection, projection))
    }

    fn run_find(
        &self,
        source: &Source<'_, '_>,
        scan: Option<Box<Scan>>,
        batch: &mut Batch<'_, '_>,
    ) -> Result<Option<Box<Scan>>> {
        let (selection, projection) = self.parse_find(&source.scope)?;
        let mut projector = projection.as_ref().map(|projection| (projection, Writer::with_capacity(512)));
        let mut scan = source.resume_scan(scan, &selection)?;
        let is_resumable = scan.is_resumable();
        if !batch.is_full() {
            scan.run_for_projection(
                source,
                &selection,
                projection.as_ref(),
                batch.get_remaining_count(),
                &mut |document| {
                    let accepts_more = match &mut projector {
                        None => batch.push(Document::new(&document), |_| detach_document(document.clone()))?,
                        Some((projection, writer)) => {
                            let project = |writer: &mut _| {
                                projection.write_fields(
                                    writer,
                                    Document::new(&document),
                                    &selection.filter,
                                    &source.scope,
                                )
                            };
                            batch.push(writer.rebuild_document(project)?, Bytes::copy_from_slice)?
                        }
                    };
                    Ok(accepts_more && !(is_resumable && batch.is_full()))
                },
            )?;
        }
        Ok((!scan.is_exhausted()).then(|| Box::new(scan)))
    }

    fn run_aggregate(
        &self,
        source: &Source<'_, '_>,
        scan: Option<Box<Scan>>,
        batch: &mut Batch<'_, '_>,
    ) -> Result<Option<Box<Scan>>> {
        let Source { statement, scope, .. } = source;
        let (expected_count, is_full) = (batch.get_remaining_count(), Cell::new(false));
        let sink: &mut DocumentSink<'_> = &mut |result| {
            batch
                .push(Document::new(&result), |_| detach_document(result.clone()))
                .inspect(|_| is_full.set(batch.is_full()))
        };
        let stages = self.stages.unwrap_or_default();
        if let Some(("$collStats", options)) = stages.get("0").as_document().and_then(Document::get_only_field) {
            let input = statistics::build_stage_output(
                statement,
                self.query.collection_name,
                options.require_document("$collStats")?,
            )?;
            let mut pipeline = Pipeline::parse_continuation(stages.iter_values().skip(1), scope)?;
            pipeline.optimize_stages(scope)?;
            return pipeline.run(&mut |sink| sink(input.clone()).map(drop), *statement, scope, sink).map(|()| None);
        }
        self.with_pipeline(source, |pipeline, source| {
            run_pipeline(pipeline, source, scan, expected_count, &is_full, sink)
        })
    }
}

/// Pushes results into `sink`, if possible only until `is_full` is set. Returns the scan that yields the remaining ones.
fn run_pipeline(
    mut pipeline: Pipeline<'_>,
    source: &Source<'_, '_>,
    scan: Option<Box<Scan>>,
    expected_count: usize,
    is_full: &Cell<bool>,
    sink: &mut DocumentSink<'_>,
) -> Result<Option<Box<Scan>>> {
    let Source { statement, scope, .. } = source;
    let is_view =
        &|name: &str| statement.borrow_metadata().find_collection(name).is_some_and(|collection| collection.is_view);
    let selection = pipeline.optimize(scope)?;
    let mut scan = match scan {
        Some(_) => source.resume_scan(scan, &selection)?,
        None => source.start_pipeline_scan(&selection, &mut pipeline)?,
    };
    if !pipeline.is_stateless() && pipeline.is_streamable(is_view) {
        return run_stream(PipelineStream::new(pipeline), source, selection, scan, expected_count, is_full, sink);
    }
    let is_resumable = scan.is_resumable() && pipeline.is_stateless();
    // The scan pauses only between input documents, so all results of one input are in the batch or pending.
    let read_input = &mut |sink: &mut DocumentSink<'_>| {
        scan.run(source, &selection, expected_count, &mut |document| {
            Ok(sink(document)? && !(is_resumable && is_full.get()))
        })
    };
    pipeline.run(read_input, *statement, scope, sink)?;
    Ok((is_resumable && !scan.is_exhausted()).then(|| Box::new(scan)))
}

/// Pushes the results of `stream` into `sink` until `is_full` is set. Returns the scan that yields the remaining ones.
fn run_stream<'a>(
    mut stream: PipelineStream<'a>,
    source: &Source<'_, '_>,
    selection: Selection<'a>,
    mut scan: Scan,
    expected_count: usize,
    is_full: &Cell<bool>,
    sink: &mut DocumentSink<'_>,
) -> Result<Option<Box<Scan>>> {
    let Source { statement, scope, .. } = source;
    let metadata = statement.get_metadata();
    let union_input = scan.stream_position.take().and_then(|position| stream.restore_position(*position));
    let (collection, mut selection) = union_input
        .map_or((source.collection, selection), |(name, selection)| (metadata.find_collection(name), selection));
    let mut source = Source::without_hint(statement, collection, scope);
    let result_bytes = Cell::new(0);
    let sink: &mut DocumentSink<'_> = &mut |result| {
        result_bytes.set(result_bytes.get() + result.len());
        sink(result)
    };
    // A resumed scan sees the later writes of its transaction, so there the cursor holds as many results as it can.
    let max_memory_bytes = statement.context.limits.max_memory_bytes;
    let is_memory_low = || scope.environment.get_available_memory_bytes() < max_memory_bytes / 4;
    let has_enough_results = || is_full.get() && (!statement.context.in_transaction || is_memory_low());
    // The index entries that such a scan reads are those from the cursor's start, when an index may not have existed.
    if statement.context.in_transaction && scan.is_resumed {
        source.hint = Hint::CollectionScan;
    }
    loop {
        if stream.accepts_input() {
            let is_resumable = scan.is_resumable();
            // A `$lookup` may rebuild its join table after each pause, so the cursor holds the results of many batches.
            let min_result_bytes = if stream.has_lookup() { max_memory_bytes / 32 } else { 0 };
            let can_pause = || is_resumable && has_enough_results() && result_bytes.get() >= min_result_bytes;
            let read_input = &mut |sink: &mut DocumentSink<'_>| {
                scan.run(&source, &selection, expected_count, &mut |document| Ok(sink(document)? && !can_pause()))
            };
            stream.process_input(read_input, *statement, scope, sink)?;
            if is_resumable && !scan.is_exhausted() && stream.accepts_input() {
                break;
            }
        }
        let Some((collection_name, next_selection)) = stream.start_next_input() else { return Ok(None) };
        (source.collection, selection) = (metadata.find_collection(collection_name), next_selection);
        scan = source.plan_scan(&selection)?;
        if has_enough_results() && !scan.is_exhausted() && stream.accepts_input() {
            break;
        }
    }
    scan.stream_position = Some(Box::new(stream.into_position()));
    Ok(Some(Box::new(scan)))
}
