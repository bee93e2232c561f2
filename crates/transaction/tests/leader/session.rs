//! Builds the operations that a front would send for one driver session.

use crate::harness::TestShard;
use bson::{Document, doc};
use hearthdb_protocol::catalog::UserId;
use hearthdb_protocol::data::{
    DataOperation, DataResponse, SchemaHint, SessionKey, Statement, TransactionHandle, TransactionId, TransactionState,
};
use rand::{Rng, SeedableRng, rngs::SmallRng};

pub const CURSOR_ID: i64 = 7;
pub const USER: UserId = UserId(1);

pub struct Session {
    pub id: TransactionId,
    handle: Option<TransactionHandle>,
    statement_count: u32,
    needs_early_conflicts: bool,
}

pub fn build_statement(command: &Document) -> Statement {
    Statement::new(command.to_vec().unwrap().into(), CURSOR_ID, USER, "origin".into())
}

pub fn build_find(filter: Document) -> Document {
    doc! {"find": "habits", "filter": filter}
}

pub fn build_insert(documents: impl IntoIterator<Item = Document>) -> Document {
    doc! {"insert": "habits", "documents": documents.into_iter().collect::<Vec<_>>()}
}

pub fn build_update(id: i32, update: Document) -> Document {
    doc! {"update": "habits", "updates": [{"q": {"_id": id}, "u": update}]}
}

pub fn build_increment(id: i32) -> Document {
    build_update(id, doc! {"$inc": {"count": 1}})
}

pub fn build_increment_all() -> Document {
    doc! {"update": "habits", "updates": [{"q": {}, "u": {"$inc": {"count": 1}}, "multi": true}]}
}

pub fn build_delete(filter: Document) -> Document {
    doc! {"delete": "habits", "deletes": [{"q": filter, "limit": 0}]}
}

pub fn decode_reply(response: &DataResponse) -> Document {
    let DataResponse::Executed { reply, .. } = response else { panic!("expected a reply: {response:?}") };
    Document::from_reader(&reply[..]).unwrap()
}

pub fn decode_documents(response: &DataResponse) -> Vec<Document> {
    let reply = decode_reply(response);
    let cursor = reply.get_document("cursor").unwrap_or_else(|_| panic!("expected a cursor: {reply}"));
    let batch = cursor.get_array("firstBatch").or_else(|_| cursor.get_array("nextBatch")).unwrap();
    batch.iter().map(|document| document.as_document().unwrap().clone()).collect()
}

/// Returns the code of any kind of failure.
pub fn get_error_code(response: &DataResponse) -> Option<i32> {
    match response {
        DataResponse::Aborted { code, .. } | DataResponse::Rejected { code, .. } => Some(*code),
        DataResponse::Committed => None,
        _ => {
            let reply = decode_reply(response);
            let error = reply.get_array("writeErrors").map_or(&reply, |errors| errors[0].as_document().unwrap());
            error.get_i32("code").ok()
        }
    }
}

pub fn build_read(command: &Document) -> DataOperation {
    DataOperation::Read { statement: build_statement(command), schema: SchemaHint::default() }
}

pub fn read_count(shard: &mut TestShard, id: i32) -> i32 {
    decode_documents(&shard.run_operation(build_read(&build_find(doc! {"_id": id}))))[0].get_i32("count").unwrap()
}

/// Returns a shard whose database has `habit_count` habits, with ids from 0 and `count: 0`.
pub fn create_habits(limits: hearthdb_protocol::limits::Limits, habit_count: i32) -> TestShard {
    let mut shard = TestShard::with_database(limits);
    let habits = (0..habit_count).map(|id| doc! {"_id": id, "count": 0, "title": "run"});
    assert_eq!(get_error_code(&Session::new(u64::MAX).run_write(&mut shard, &build_insert(habits))), None);
    shard.advance_time(std::time::Duration::from_millis(10));
    shard
}

impl Session {
    pub fn new(seed: u64) -> Self {
        let session = SessionKey(SmallRng::seed_from_u64(seed).random());
        Self {
            id: TransactionId { session, number: 0 },
            handle: None,
            statement_count: 0,
            needs_early_conflicts: false,
        }
    }

    pub fn with_early_conflicts(seed: u64) -> Self {
        Self { needs_early_conflicts: true, ..Self::new(seed) }
    }

    pub fn build_write(&mut self, command: &Document, schema: SchemaHint) -> DataOperation {
        self.id.number += 1;
        DataOperation::Write { id: self.id, has_driver_id: false, statement: build_statement(command), schema, term: 0 }
    }

    pub fn build_begin(&mut self, command: &Document) -> DataOperation {
        (self.id.number, self.statement_count) = (self.id.number + 1, 0);
        let statement = Statement { needs_early_conflicts: self.needs_early_conflicts, ..build_statement(command) };
        DataOperation::Begin { id: self.id, statement, schema: SchemaHint::default() }
    }

    pub fn build_continue(&self, command: &Document) -> DataOperation {
        let (handle, statement) = (self.handle.unwrap(), build_statement(command));
        DataOperation::Continue { id: self.id, handle, statement_index: self.statement_count, statement }
    }

    pub fn build_commit(&self) -> DataOperation {
        DataOperation::Commit { id: self.id, handle: self.handle.unwrap(), statement_count: self.statement_count }
    }

    pub fn build_recover(&self) -> DataOperation {
        DataOperation::Recover { id: self.id, handle: self.handle.unwrap() }
    }

    pub fn accept_response(&mut self, response: DataResponse) -> DataResponse {
        if let DataResponse::Executed { transaction: TransactionState::Open { handle, .. }, .. } = response {
            (self.handle, self.statement_count) = (Some(handle), self.statement_count + 1);
        }
        response
    }

    pub fn run_write(&mut self, shard: &mut TestShard, command: &Document) -> DataResponse {
        shard.run_operation(self.build_write(command, SchemaHint::default()))
    }

    pub fn begin_transaction(&mut self, shard: &mut TestShard, command: &Document) -> DataResponse {
        let response = shard.run_operation(self.build_begin(command));
        self.accept_response(response)
    }

    pub fn run_statement(&mut self, shard: &mut TestShard, command: &Document) -> DataResponse {
        let response = shard.run_operation(self.build_continue(command));
        self.accept_response(response)
    }

    /// Returns the error code, or `None` if the transaction has committed.
    pub fn commit_transaction(&self, shard: &mut TestShard) -> Option<i32> {
        get_error_code(&shard.run_operation(self.build_commit()))
    }
}
