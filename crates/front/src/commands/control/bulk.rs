//! Runs the items of a bulk command independently, and responds with `{n, errors: [{index, name, code, errmsg}]}`.
//!
//! A driver is asked to repeat the command only before any item has run. An item that is late after that fails alone.

use super::{ClientRequest, FrontWorker, MAX_NAME_BYTES, ReplyFields, Responder, Result};
use crate::worker::continuation::split_continuation;
use bson::raw::RawArrayBuf;
use bson::rawdoc;
use hearthdb_document::{CommandError, ErrorCode};
use hearthdb_protocol::catalog::{EntryKey, Query, Reply};
use hearthdb_protocol::worker::Context;

pub const MAX_BULK_ITEMS: usize = 10_000;

type StartItem = Box<dyn FnOnce(&mut FrontWorker, &mut dyn Context, Responder)>;

pub struct BulkItem {
    name: String,
    /// `None` for an item that the front rejects.
    key: Option<EntryKey>,
    start: StartItem,
}

impl BulkItem {
    pub fn new(
        name: &str,
        key: Option<EntryKey>,
        start: impl FnOnce(&mut FrontWorker, &mut dyn Context, Responder) + 'static,
    ) -> Self {
        Self { name: format!("{name:.MAX_NAME_BYTES$}"), key, start: Box::new(start) }
    }
}

pub fn run_bulk_command(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    client: ClientRequest,
    items: Vec<BulkItem>,
    respond: Responder,
) -> Result {
    if !(1..=MAX_BULK_ITEMS).contains(&items.len()) {
        let message = format!("a bulk command takes 1 to {MAX_BULK_ITEMS} items, received {}", items.len());
        return Err(CommandError::new(ErrorCode::InvalidLength, message));
    }
    let permit = worker.take_permit(&client);
    let respond: Responder = Box::new(move |worker, context, result| {
        drop(permit);
        respond(worker, context, result);
    });
    let checked = worker.find_checked_request(&client).filter(|checked| checked.will_be_repeated);
    let Some(order) = checked.map(|checked| checked.order) else {
        start_items(worker, context, client, items, respond);
        return Ok(());
    };
    let names = items.iter().filter_map(|item| item.key.clone()).collect();
    let correlation_id = worker.directory.start_query(worker.now, Query::CheckOrder { order, names });
    worker.continuations.await_directory_event(correlation_id, move |worker, context, result| {
        match (result, worker.now, worker.find_checked_request(&client)) {
            (Ok(Reply::Resubmit(order)), now, Some(checked)) => {
                let error = checked.reject_command(now, Some(order));
                respond(worker, context, Err(error));
            }
            (Err(error), ..) => respond(worker, context, Err(error)),
            (Ok(_), ..) => start_items(worker, context, client, items, respond),
        }
    });
    Ok(())
}

fn start_items(
    worker: &mut FrontWorker,
    context: &mut dyn Context,
    client: ClientRequest,
    items: Vec<BulkItem>,
    respond: Responder,
) {
    if let Some(checked) = worker.find_checked_request(&client) {
        checked.forbid_repetition();
    }
    let (names, starts): (Vec<_>, Vec<_>) = items.into_iter().map(|item| (item.name, item.start)).unzip();
    let responders = split_continuation(names.len(), move |worker, context, results: Vec<ReplyFields>| {
        let mut errors = RawArrayBuf::new();
        for (index, (name, result)) in (0_i32..).zip(names.into_iter().zip(&results)) {
            if let Err(CommandError { code, message, .. }) = result {
                errors.push(rawdoc! { "index": index, "name": name, "code": code.get_number(), "errmsg": &**message });
            }
        }
        respond(worker, context, Ok(rawdoc! { "n": results.iter().flatten().count() as i32, "errors": errors }));
    });
    starts.into_iter().zip(responders).for_each(|(start, respond)| start(worker, context, respond));
}
