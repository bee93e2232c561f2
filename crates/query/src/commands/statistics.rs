//! `dbStats`, `collStats` and the `$collStats` stage.
//!
//! The figures are exact, uncompressed sizes.

use bytes::Bytes;
use hearthdb_document::{Document, OwnedValue, Result, Value, Writer};

use super::{check_option_names, parse_collection_name};
use crate::StatementOutput;
use crate::metadata::Collection;
use crate::statement::Statement;

#[derive(Default)]
struct Totals {
    document_count: usize,
    document_bytes: usize,
    /// The name and the size of each index.
    indexes: Vec<(String, usize)>,
}

impl Totals {
    fn measure_collections(statement: &Statement<'_>, collections: &[Collection<'_>]) -> Result<Self> {
        let indexes =
            collections.iter().filter(|collection| !collection.is_view).flat_map(|collection| &collection.indexes);
        let statistics = statement.measure_rows(indexes.clone().map(|index| index.id))?;
        let mut totals = Self::default();
        for index in indexes {
            let rows = statistics.get_totals(index.id);
            let mut index_bytes = rows.key_bytes as usize;
            if index.is_primary {
                totals.document_count += rows.row_count as usize;
                totals.document_bytes += rows.value_bytes as usize;
            } else {
                index_bytes += rows.value_bytes as usize;
            }
            totals.indexes.push((index.name.to_owned(), index_bytes));
        }
        Ok(totals)
    }

    fn get_index_bytes(&self) -> usize {
        self.indexes.iter().map(|index| index.1).sum()
    }
}

fn parse_scale(options: Document<'_>) -> Result<usize> {
    match options.get("scale").replace_missing(1.into()).require_count("scale")? {
        0 => fail!(BadValue, "'scale' must be at least 1"),
        scale => Ok(scale),
    }
}

pub(super) fn report_database_statistics(statement: &Statement<'_>, command: Document<'_>) -> Result<StatementOutput> {
    check_option_names(command, &["scale", "freeStorage"])?;
    let (scale, metadata) = (parse_scale(command)?, statement.get_metadata());
    let totals = Totals::measure_collections(statement, metadata.get_collections())?;
    let view_count = metadata.get_collections().iter().filter(|collection| collection.is_view).count();
    let scale_size = |size_bytes: usize| size_bytes as f64 / scale as f64;
    Ok(StatementOutput::from_fields(&build_document! {
        "db" => statement.context.database_name,
        "collections" => (metadata.get_collections().len() - view_count) as i64,
        "views" => view_count as i64,
        "objects" => totals.document_count as i64,
        "avgObjSize" => totals.document_bytes as f64 / totals.document_count.max(1) as f64,
        "dataSize" => scale_size(totals.document_bytes),
        "storageSize" => scale_size(totals.document_bytes),
        "indexes" => totals.indexes.len() as i64,
        "indexSize" => scale_size(totals.get_index_bytes()),
        "totalSize" => scale_size(totals.document_bytes + totals.get_index_bytes()),
        "scaleFactor" => scale as i64,
    }))
}

fn measure_collection(statement: &Statement<'_>, name: &str, scale: usize) -> Result<OwnedValue> {
    let metadata = statement.get_metadata();
    if metadata.find_collection(name).is_some_and(|collection| collection.is_view) {
        return Err(crate::view::build_view_error(name));
    }
    let totals =
        Totals::measure_collections(statement, metadata.find_collection(name).map_or(&[], std::slice::from_ref))?;
    let mut index_sizes = Writer::default();
    totals.indexes.iter().for_each(|(name, size_bytes)| index_sizes.append(name, size_bytes / scale));
    let (namespace, index_sizes) = (statement.format_namespace(name), index_sizes.into_value());
    Ok(build_document! {
        "ns" => namespace.as_str(),
        "size" => totals.document_bytes / scale,
        "count" => totals.document_count,
        "avgObjSize" => totals.document_bytes / totals.document_count.max(1),
        "storageSize" => totals.document_bytes / scale,
        "capped" => false,
        "nindexes" => totals.indexes.len(),
        "totalIndexSize" => totals.get_index_bytes() / scale,
        "indexSizes" => index_sizes.as_value(),
        "totalSize" => (totals.document_bytes + totals.get_index_bytes()) / scale,
        "scaleFactor" => scale,
    })
}

pub(super) fn report_collection_statistics(
    statement: &Statement<'_>,
    command: Document<'_>,
) -> Result<StatementOutput> {
    check_option_names(command, &["scale"])?;
    Ok(StatementOutput::from_fields(&measure_collection(
        statement,
        parse_collection_name(command)?,
        parse_scale(command)?,
    )?))
}

/// Returns the one document that `$collStats` yields.
pub(super) fn build_stage_output(statement: &Statement<'_>, name: &str, options: Document<'_>) -> Result<Bytes> {
    statement.get_metadata().require_collection(name)?;
    let mut output = Writer::default();
    output.append("ns", statement.format_namespace(name).as_str());
    output.append("localTime", Value::Date(statement.context.now_ms));
    for (section, section_options) in options.iter_named() {
        let measure = || measure_collection(statement, name, parse_scale(section_options.require_document(section)?)?);
        match section {
            "storageStats" => output.append(section, measure()?.as_value()),
            "count" => output.append(section, measure()?.as_document().get("count")),
            _ => fail!(NotImplemented, "option '{section}' of $collStats is unknown or not supported"),
        }
    }
    Ok(output.into_bytes().into())
}
