//! Builds commands in the form that the official drivers send, and checks their replies.

use crate::error::{Error, Result, check_range};
use bson::{Document, RawArrayBuf, RawDocument, RawDocumentBuf, rawdoc};
use hearthdb_client::Session;
use hearthdb_client::reply::{build_get_more, get_integer, parse_cursor_batch};

const MAX_PRINTED_CHARACTERS: usize = 400;

pub fn build_find_by_id(collection: &str, id: i64) -> RawDocumentBuf {
    rawdoc! {"find": collection, "filter": {"_id": id}, "limit": 1, "singleBatch": true}
}

pub fn build_insert(collection: &str, documents: impl IntoIterator<Item = RawDocumentBuf>) -> RawDocumentBuf {
    rawdoc! {"insert": collection, "documents": RawArrayBuf::from_iter(documents), "ordered": true}
}

pub fn check_write_count(database: &str, reply: &RawDocument, expected: i64) -> Result<()> {
    check_range(database, "number of written documents", get_integer(reply, "n"), expected..=expected).map(drop)
}

fn format_document(document: Option<&RawDocument>) -> String {
    match document.map(Document::try_from) {
        Some(Ok(document)) => document.to_string().chars().take(MAX_PRINTED_CHARACTERS).collect(),
        Some(Err(error)) => format!("invalid BSON ({error})"),
        None => "no document".into(),
    }
}

/// Sends statements to one database in the session's open transaction.
pub struct Statements<'a> {
    pub session: &'a mut Session,
    pub database: &'a str,
}

impl Statements<'_> {
    /// Passes each document of the cursor that `command` opens to `visit_document`.
    pub async fn read_cursor(
        &mut self,
        command: &RawDocument,
        mut visit_document: impl FnMut(&RawDocument) -> Result<()>,
    ) -> Result<()> {
        let mut reply = self.session.run_statement(self.database, command).await?;
        loop {
            let batch = parse_cursor_batch(&reply)?;
            batch.documents.into_iter().try_for_each(&mut visit_document)?;
            let Some(get_more) = build_get_more(&reply)? else { return Ok(()) };
            reply = self.session.run_statement(self.database, &get_more).await?;
        }
    }

    /// Checks that `command` returns exactly `expected`, byte for byte and in order.
    pub async fn expect_documents(
        &mut self,
        command: &RawDocument,
        expected: impl IntoIterator<Item = RawDocumentBuf>,
    ) -> Result<()> {
        let database = self.database;
        let mut expected = expected.into_iter();
        let mut compare_next = |actual: Option<&RawDocument>| {
            let expected = expected.next();
            if actual == expected.as_deref() {
                return Ok(());
            }
            let [command, expected, actual] = [Some(command), expected.as_deref(), actual].map(format_document);
            let detail = format!("command={command} expected={expected} actual={actual}");
            Err(Error::IncorrectResult { database: database.into(), detail })
        };
        self.read_cursor(command, |document| compare_next(Some(document))).await?;
        compare_next(None)
    }

    /// Returns `field` of the last document that `command` returns.
    pub async fn read_integer(&mut self, command: &RawDocument, field: &str) -> Result<Option<i64>> {
        let mut value = None;
        let store_value = |document: &RawDocument| {
            value = get_integer(document, field);
            Ok(())
        };
        self.read_cursor(command, store_value).await?;
        Ok(value)
    }

    /// Sends the pipeline of the drivers' `countDocuments`, because a transaction does not permit `count`.
    pub async fn count_documents(&mut self, collection: &str, filter: RawDocumentBuf) -> Result<i64> {
        let group = rawdoc! {"$group": {"_id": 1, "n": {"$sum": 1}}};
        let command = rawdoc! {"aggregate": collection, "pipeline": [{"$match": filter}, group], "cursor": {}};
        Ok(self.read_integer(&command, "n").await?.unwrap_or(0))
    }

    pub async fn expect_count(&mut self, collection: &str, filter: RawDocumentBuf, expected: i64) -> Result<()> {
        let quantity = format!("number of {collection} that match {}", format_document(Some(&filter)));
        let count = self.count_documents(collection, filter).await?;
        check_range(self.database, &quantity, Some(count), expected..=expected).map(drop)
    }

    pub async fn insert_document(&mut self, collection: &str, document: RawDocumentBuf) -> Result<()> {
        let reply = self.session.run_statement(self.database, &build_insert(collection, [document])).await?;
        check_write_count(self.database, &reply, 1)
    }

    pub async fn update_document(&mut self, collection: &str, id: i64, update: RawDocumentBuf) -> Result<()> {
        let command = rawdoc! {"update": collection, "updates": [{"q": {"_id": id}, "u": update}], "ordered": true};
        check_write_count(self.database, &self.session.run_statement(self.database, &command).await?, 1)
    }
}
