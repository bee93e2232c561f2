//! Detects cached routes that no store corrects: those whose old home is unresponsive, and those of staged names.

use super::operation::Operation;
use crate::connection::reply::ClientRequest;
use crate::worker::{CallOwner, FrontWorker};
use hearthdb_base::DatabaseId;
use hearthdb_catalog::RefreshReason;
use hearthdb_protocol::catalog::Route;
use hearthdb_protocol::data::DataOperation;
use hearthdb_protocol::worker::Context;
use std::collections::BTreeMap;
use std::time::Duration;

const SLOW_OPERATION_AGE: Duration = Duration::from_millis(100);
/// A write waits this long for the home of a dropped database, whose response would show that it was not applied.
const DROPPED_HOME_TIMEOUT: Duration = Duration::from_secs(3);
/// A discarded token costs one more delivery.
const MAX_COPY_TOKEN_COUNT: usize = 4096;

impl FrontWorker {
    /// Queries the directory about the databases of the slow operations, and ends the calls to homes that they have
    /// left.
    pub(crate) fn refresh_slow_routes(&mut self) {
        let get_slow_route = |owner: &CallOwner| {
            let CallOwner::Operation(operation) = owner else { return None };
            let route = operation.route.clone()?;
            (self.now - operation.delivery.first_send_time? >= SLOW_OPERATION_AGE)
                .then(|| ((operation.database_name.clone(), route.database, route.home.epoch), route))
        };
        let routes: BTreeMap<_, _> = self.router.iterate_tokens().filter_map(get_slow_route).collect();
        let lookup_time = self.now;
        for ((name, ..), route) in routes {
            let correlation_id = self.directory.refresh_route(&name, &route, RefreshReason::Unreachable);
            self.continuations.await_directory_event::<Option<Route>>(correlation_id, move |worker, _, result| {
                let Ok(new_route) = result else { return };
                if new_route.as_ref().is_some_and(|new_route| !new_route.is_newer_than(&route)) {
                    return;
                }
                let is_absent = new_route.is_none();
                let has_moved = new_route.is_some_and(|new_route| new_route.database == route.database);
                worker.router.expire_matching_calls(|owner| {
                    let CallOwner::Operation(operation) = owner else { return false };
                    let ClientRequest { kind, arrival_time, .. } = operation.request;
                    let is_expired = (operation.route.as_ref(), &operation.database_name) == (Some(&route), &name)
                        && (has_moved
                            || !kind.has_durable_effect()
                            || worker.now - arrival_time >= DROPPED_HOME_TIMEOUT);
                    // A later request may follow a creation of the name that the lookup has missed.
                    operation.delivery.is_name_absent |= is_expired && is_absent && arrival_time < lookup_time;
                    is_expired
                });
            });
        }
    }

    pub(crate) fn record_copy_token(&mut self, database: DatabaseId, copy_token: u64) {
        if self.copy_tokens.len() >= MAX_COPY_TOKEN_COUNT {
            self.copy_tokens.clear();
        }
        self.copy_tokens.insert(database, copy_token);
    }

    /// Sends `operation` if the catalog still has its staged name. A switch keeps the database's id and home, so the
    /// cached route would reach the live database.
    pub(crate) fn confirm_staged_name(&mut self, mut operation: Box<Operation>, route: Route) {
        operation.delivery.required_database = Some(route.database);
        if let DataOperation::Read { statement, .. }
        | DataOperation::Write { statement, .. }
        | DataOperation::Begin { statement, .. } = &mut operation.action
        {
            statement.copy_token = self.copy_tokens.get(&route.database).copied().unwrap_or(0);
        }
        let correlation_id = self.directory.refresh_route(&operation.database_name, &route, RefreshReason::NotHere);
        self.continuations.await_directory_event::<Option<Route>>(
            correlation_id,
            move |worker, context: &mut dyn Context, result| {
                match result {
                    Ok(Some(new_route)) => {
                        // A newer route may come from a directory, which can lag.
                        operation.delivery.is_name_confirmed = !new_route.is_newer_than(&route);
                        worker.send_operation(context, operation, new_route);
                    }
                    Ok(None) => worker.fail_on_dropped_database(context, &operation),
                    Err(error) => worker.retry_operation(context, operation, &error.message),
                }
            },
        );
    }
}
