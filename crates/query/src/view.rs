//! Views: collections without rows, whose options name a source and a pipeline.
//!
//! # Invariants
//! - A view has no documents, indexes or validator, and no schema declares it. `define_collection` enforces that.
//! - A read of a view becomes a pipeline on the collection at the end of its chain. Anything that would plan a scan of the
//!   view itself, or write to it, fails.

use hearthdb_document::{CommandError, Document, DocumentSink, Pipeline, Result, Scope, Selection, Value};

use crate::metadata::{CollectionRecord, Metadata};
use crate::query::Source;
use crate::statement::Statement;

pub(crate) const VIEW_OPTIONS: [&str; 2] = ["viewOn", "pipeline"];
const MAX_VIEW_DEPTH: usize = 20;

impl CollectionRecord {
    /// Returns `None` unless the record is that of a view.
    pub fn get_view_source(&self) -> Option<&str> {
        Document::new(&self.options).get("viewOn").as_str()
    }

    fn iter_view_stages(&self) -> impl Iterator<Item = Value<'_>> {
        Document::new(&self.options).get("pipeline").as_array().unwrap_or_default().iter_values()
    }
}

#[cold]
pub(crate) fn build_view_error(name: &str) -> CommandError {
    build_error!(166, "Namespace {name:?} is a view, not a collection")
}

/// Returns the name of the collection that `view` finally reads, and the stages of all views in between.
pub(crate) fn resolve_view<'a>(
    metadata: &'a Metadata,
    view: &'a CollectionRecord,
) -> Result<(&'a str, impl Iterator<Item = Value<'a>>)> {
    let (mut views, mut name) = (vec![view], view.get_view_source().unwrap_or_default());
    loop {
        if name == view.name {
            fail!(5, "view {name:?} would read itself");
        }
        let source = metadata.find_collection(name).filter(|collection| collection.is_view);
        let Some(source) = source.map(|collection| collection.record) else { break };
        if views.len() == MAX_VIEW_DEPTH {
            fail!(165, "view {:?} reads a chain of more than {MAX_VIEW_DEPTH} views", view.name);
        }
        if Document::new(&source.options).get("collation") != Document::new(&view.options).get("collation") {
            fail!(167, "view {:?} must have the collation of view {name:?}, which it reads", view.name);
        }
        views.push(source);
        name = source.get_view_source().unwrap_or_default();
    }
    Ok((name, views.into_iter().rev().flat_map(CollectionRecord::iter_view_stages)))
}

impl Statement<'_> {
    /// Checks the invariants of views for a record that is about to be stored.
    pub fn check_view_definition(&self, record: &CollectionRecord) -> Result<()> {
        let (options, metadata) = (Document::new(&record.options), self.get_metadata());
        let is_view = VIEW_OPTIONS.iter().any(|name| !options.get(name).is_missing());
        if metadata.find_collection(&record.name).is_some_and(|current| current.is_view != is_view) {
            fail!(
                InvalidOptions,
                "'viewOn' and 'pipeline' are supported only on a view, but {:?} is a collection",
                record.name
            );
        }
        if !is_view {
            return Ok(());
        }
        let has_other_option =
            options.iter_named().any(|(name, _)| name != "collation" && !VIEW_OPTIONS.contains(&name));
        if has_other_option || !record.indexes.is_empty() {
            return Err(build_view_error(&record.name));
        }
        let source_name = options.get("viewOn").require_str("viewOn")?;
        if source_name.is_empty() || source_name.contains(['\0', '$']) {
            fail!(BadValue, "'viewOn' must be a collection name, but is {source_name:?}");
        }
        options.get("pipeline").require_array("pipeline")?;
        // A change of its source may have made a view unreadable, which must fail neither a restore nor an adoption.
        let is_unchanged =
            metadata.find_collection(&record.name).is_some_and(|current| current.record.options == record.options);
        if is_unchanged || self.environment.is_parsing_stored_definitions() {
            return Ok(());
        }
        let (_, stages) = resolve_view(&metadata, record)?;
        self.environment.run_scoped(|| Pipeline::parse(stages, &self.create_scope(&None)).map(drop))
    }

    /// Fails if the change of a view since `previous` has made the chain of another one too long, or mixed its collations.
    pub fn check_dependent_views(&self, previous: &Metadata) -> Result<()> {
        let metadata = self.get_metadata();
        let views = metadata.get_records().iter().filter(|record| record.get_view_source().is_some());
        for view in views.filter(|_| !self.environment.is_parsing_stored_definitions()) {
            self.environment.charge_work(200 * MAX_VIEW_DEPTH)?;
            if let Err(error) = resolve_view(&metadata, view)
                && resolve_view(previous, view).is_ok()
            {
                return Err(error);
            }
        }
        Ok(())
    }
}

impl Source<'_, '_> {
    /// Calls `function` with the collection behind the view, what to read from it, and the stages that then give the
    /// results of `selection` on the view.
    pub fn with_view_pipeline<T>(
        &self,
        view: &CollectionRecord,
        selection: &Selection<'_>,
        function: impl FnOnce(&Source<'_, '_>, &Selection<'_>, &Pipeline<'_>) -> Result<T>,
    ) -> Result<T> {
        self.check_view_collation()?;
        let metadata = self.statement.get_metadata();
        let (name, stages) = resolve_view(&metadata, view)?;
        self.scope.environment.run_scoped(|| {
            let mut pipeline = Pipeline::parse(stages, &self.scope)?;
            pipeline.append_selection(selection, &self.scope)?;
            let selection = pipeline.optimize(&self.scope)?;
            let scope: &Scope<'_> = &self.scope;
            function(
                &Source::without_hint(self.statement, metadata.find_collection(name), scope),
                &selection,
                &pipeline,
            )
        })
    }

    pub fn read_view(
        &self,
        view: &CollectionRecord,
        selection: &Selection<'_>,
        sink: &mut DocumentSink<'_>,
    ) -> Result<()> {
        self.with_view_pipeline(view, selection, |source, selection, pipeline| {
            pipeline.run_nested(&mut |sink| source.read_documents(selection, sink), self.statement, &self.scope, sink)
        })
    }

    pub fn check_view_collation(&self) -> Result<()> {
        match self.collection {
            Some(view) if view.collation.as_deref() != self.scope.collation => {
                fail!(167, "a query cannot override the collation of view {:?}", view.record.name)
            }
            _ => Ok(()),
        }
    }
}
