//! What every command that selects documents has in common, from its options to the start of the scan.

use hearthdb_document::{
    Collation, CollectionReader, CommandError, Document, DocumentSink, Filter, GroupRepresentative, KeyPattern,
    Pipeline, RequiredFields, Result, Scope, Selection, Value, VariableDefinitions,
};

use crate::description::PlanSummary;
use crate::index_check::IndexCheck;
use crate::keyspace::Keyspace;
use crate::metadata::{Collection, CollectionRecord, Index};
use crate::planner::{Hint, Plan, Planner, find_text_index};
use crate::scan::Scan;
use crate::statement::Statement;
use crate::view::{build_view_error, resolve_view};

/// The unparsed options that select documents.
#[derive(Clone, Copy, Default)]
pub(crate) struct Query<'a> {
    pub collection_name: &'a str,
    pub filter: Document<'a>,
    pub sort: Document<'a>,
    pub skip: usize,
    /// 0 means no limit.
    pub limit: usize,
    pub hint: Value<'a>,
    pub collation: Document<'a>,
    pub variables: Document<'a>,
    /// The result does not depend on the order in which the documents are read.
    pub ignores_order: bool,
}

/// A collection with the collation, the variables and the hint of one query.
pub(crate) struct Source<'s, 'a> {
    pub statement: &'s Statement<'a>,
    /// A collection that does not exist has no documents.
    pub collection: Option<&'s Collection<'s>>,
    pub scope: Scope<'s>,
    pub hint: Hint<'s>,
    /// Below `usize::MAX`, a search by distance is planned in parts. That requires data that do not change meanwhile.
    pub max_near_count: usize,
    pub ignores_order: bool,
}

impl<'a> Query<'a> {
    #[inline]
    pub fn with_source<T>(
        &self,
        statement: &Statement<'_>,
        function: impl FnOnce(&Source<'_, '_>) -> Result<T>,
    ) -> Result<T> {
        let metadata = statement.get_metadata();
        let collection = metadata.find_collection(self.collection_name);
        let collation = match collection {
            _ if !self.collation.is_empty() => {
                statement.environment.charge_work(3000).and_then(|()| Collation::parse(self.collation))?
            }
            collection => collection.and_then(|collection| collection.collation.clone()),
        };
        if !self.hint.is_missing() {
            statement.environment.charge_work(collection.map_or(0, |collection| 100 * collection.indexes.len()))?;
        }
        let hint = match collection {
            Some(view) if view.is_view => {
                self.resolve_hint(metadata.find_collection(resolve_view(&metadata, view.record)?.0))?
            }
            _ => self.resolve_hint(collection)?,
        };
        if let Hint::Index(Index { is_unverified: true, name, .. }) = hint
            && let Some(failure) = metadata.borrow_owner().index_check.as_ref().and_then(IndexCheck::describe_failure)
        {
            fail!(IllegalOperation, "the hinted index {name:?} may omit results, because {failure}");
        }
        statement.environment.run_scoped(|| {
            let mut scope = statement.create_scope(&collation);
            let variables;
            if !self.variables.is_empty() {
                let evaluate = || VariableDefinitions::evaluate_option(self.variables, &scope);
                variables = scope.environment.run_with_seed(statement.variable_seed.get(), evaluate)?;
                scope = Scope::new(scope.environment, scope.collation, &variables);
            }
            function(&Source {
                hint,
                ignores_order: self.ignores_order,
                ..Source::without_hint(statement, collection, &scope)
            })
        })
    }

    #[inline]
    fn resolve_hint<'s>(&self, collection: Option<&'s Collection<'s>>) -> Result<Hint<'s>> {
        let hint = self.hint;
        match (hint, collection) {
            (Value::Missing | Value::Document(Document::EMPTY), _) => Ok(Hint::None),
            (Value::Document(pattern), _) if let Some(("$natural", direction)) = pattern.get_only_field() => {
                match direction.to_exact_integer() {
                    Some(1 | -1) => Ok(Hint::CollectionScan),
                    _ => fail!(BadValue, "$natural must be 1 or -1, but is {direction}"),
                }
            }
            (Value::Document(_) | Value::String(_), None) => Ok(Hint::None),
            (Value::Document(_) | Value::String(_), Some(collection)) => match collection.find_indexes(hint)[..] {
                [index] if !index.has_value_keys() => {
                    fail!(BadValue, "a hint does not support the text or geospatial index {:?}", index.name)
                }
                [index] => Ok(Hint::Index(index)),
                [] => fail!(BadValue, "hint provided does not correspond to an existing index: {hint}"),
                _ => fail!(IndexNotFound, "the hint {hint} matches several indexes; use the index's name"),
            },
            _ => fail!(FailedToParse, "a hint must be a string or an object, but is {hint}"),
        }
    }

    #[inline]
    pub fn parse_selection(&self, scope: &Scope<'_>) -> Result<Selection<'a>> {
        if !self.sort.is_empty() && !self.sort.get("$natural").is_missing() {
            return Err(build_natural_order_error());
        }
        Ok(Selection {
            filter: Filter::parse_query(self.filter, scope)?,
            sort: KeyPattern::parse_query_sort(self.sort)?,
            skip: self.skip,
            limit: if self.limit == 0 { usize::MAX } else { self.limit },
            required_fields: RequiredFields::default(),
        })
    }
}

/// Documents are stored by `_id`, and their insertion order is not recorded.
#[cold]
fn build_natural_order_error() -> CommandError {
    build_error!(NotImplemented, "the $natural order (insertion order) is not supported; sort by _id or another field")
}

impl<'s, 'a> Source<'s, 'a> {
    #[inline]
    pub fn without_hint(
        statement: &'s Statement<'a>,
        collection: Option<&'s Collection<'s>>,
        scope: &Scope<'s>,
    ) -> Self {
        Self {
            statement,
            collection: None,
            scope: *scope,
            hint: Hint::None,
            max_near_count: usize::MAX,
            ignores_order: false,
        }
        .with_collection(collection)
    }

    #[inline]
    pub fn with_collection(&self, collection: Option<&'s Collection<'s>>) -> Self {
        let mut source = Self { collection, ..*self };
        source.scope.has_indexed_polygons = collection.is_some_and(|collection| collection.has_spherical_index);
        source
    }

    #[inline]
    pub fn start_scan(&self, selection: &Selection<'_>) -> Result<Scan> {
        if matches!(self.hint, Hint::CollectionScan) && selection.sort.fields.is_empty() && !self.ignores_order {
            return Err(build_natural_order_error());
        }
        let scan = self.plan_scan(selection)?;
        self.report_plan(&scan);
        Ok(scan)
    }

    /// Continues `scan` if there is one.
    #[inline]
    pub fn resume_scan(&self, scan: Option<Box<Scan>>, selection: &Selection<'_>) -> Result<Scan> {
        let Some(scan) = scan else { return self.start_scan(selection) };
        self.report_plan(&scan);
        Ok(*scan)
    }

    #[inline]
    fn report_plan(&self, scan: &Scan) {
        self.statement.keyspace.report_plan(&PlanSummary { collection: self.collection, plan: &scan.plan });
    }

    #[inline(always)]
    pub fn plan_scan(&self, selection: &Selection<'_>) -> Result<Scan> {
        if let Some((time_ms, collection)) = self.statement.context.disputed_time_ms.zip(self.collection) {
            self.statement.reject_disputed_expiry(collection, time_ms)?;
        }
        Ok(Scan::new(self.choose_plan(selection, Some(self.statement.keyspace))?, selection))
    }

    #[inline(always)]
    fn choose_plan(&self, selection: &Selection<'_>, keyspace: Option<&Keyspace<'a>>) -> Result<Plan> {
        let Some(collection) = self.collection else {
            selection.filter.find_text_query().map(|_| find_text_index(None)).transpose()?;
            return Ok(Plan::default());
        };
        if collection.is_view {
            return Err(build_view_error(&collection.record.name));
        }
        let planner = Planner {
            collection,
            selection,
            hint: self.hint,
            scope: &self.scope,
            max_near_count: self.max_near_count,
            keyspace,
        };
        self.scope.environment.run_scoped(|| planner.plan_selection())
    }

    /// Starts the scan whose documents are the input of `pipeline`, which it may adapt.
    pub fn start_pipeline_scan(&self, selection: &Selection<'_>, pipeline: &mut Pipeline<'_>) -> Result<Scan> {
        let mut source = Source { ignores_order: pipeline.ignores_documents(), ..*self };
        let representative = pipeline.find_group_representative();
        if let (Some((path, GroupRepresentative::Any)), Hint::None) = (representative, self.hint)
            && selection.filter.is_empty()
            && (selection.sort.fields.len(), selection.skip, selection.limit) == (0, 0, usize::MAX)
            && let Some(index) = self.find_distinct_index(path).filter(|index| !index.omits_documents())
        {
            source.hint = Hint::Index(index);
        }
        let mut scan = source.start_scan(selection)?;
        scan.needs_documents = !pipeline.ignores_documents();
        if let Some((path, representative)) = representative
            && scan.omit_repetitions(self, path)
        {
            scan.replaces_repetitions = representative == GroupRepresentative::Repeated;
            if representative == GroupRepresentative::Last {
                scan.reverse_order();
                pipeline.reverse_group_input();
            }
        }
        Ok(scan)
    }

    /// Returns an index that has one entry for each document with `path`, ordered by that field, which may repeat.
    pub fn find_distinct_index(&self, path: &[u8]) -> Option<&'s Index<'s>> {
        self.collection?.indexes.iter().find(|index| {
            index.has_value_keys()
                && !index.is_unverified
                && index.pattern.fields[0].path == path
                && !index.is_multikey_field(0)
                && (!index.is_unique || index.pattern.fields.len() > 1)
                && index.partial_filter.is_none()
                && index.collation.as_deref() == self.scope.collation
        })
    }

    pub fn read_documents(&self, selection: &Selection<'_>, sink: &mut DocumentSink<'_>) -> Result<()> {
        match self.find_view() {
            Some(view) => self.read_view(view, selection, sink),
            None => self.plan_scan(selection)?.run(self, selection, usize::MAX, sink),
        }
    }

    #[inline]
    pub fn find_view(&self) -> Option<&'s CollectionRecord> {
        self.collection.filter(|collection| collection.is_view).map(|collection| collection.record)
    }
}

impl CollectionReader for Statement<'_> {
    fn read_documents(
        &self,
        collection_name: &str,
        selection: &Selection<'_>,
        scope: &Scope<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        Source::without_hint(self, self.get_metadata().find_collection(collection_name), scope)
            .read_documents(selection, sink)
    }

    fn needs_full_scan(&self, collection_name: &str, selection: &Selection<'_>, scope: &Scope<'_>) -> Result<bool> {
        let metadata = self.get_metadata();
        let source = Source::without_hint(self, metadata.find_collection(collection_name), scope);
        let needs_full_scan = |source: &Source<'_, '_>, selection: &Selection<'_>| {
            Ok(source.choose_plan(selection, None)?.is_collection_scan)
        };
        match source.find_view() {
            Some(view) => {
                source.with_view_pipeline(view, selection, |source, selection, _| needs_full_scan(source, selection))
            }
            None => needs_full_scan(&source, selection),
        }
    }
}
