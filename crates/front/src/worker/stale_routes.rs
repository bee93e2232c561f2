//! Detects cached routes that no store corrects: those whose old home is silent, and those of staged names.

use super::forwarding::Operation;
use super::{CallOwner, FrontWorker};
use hearthdb_catalog::RefreshReason;
use hearthdb_protocol::catalog::Route;
use hearthdb_protocol::worker::Context;
use std::collections::BTreeMap;
use std::time::Duration;

const SLOW_OPERATION_AGE: Duration = Duration::from_millis(100);

impl FrontWorker {
    /// Asks the directory about the databases of the slow operations, and ends the calls to homes that they have left.
    pub(super) fn refresh_slow_routes(&mut self) {
        let get_slow_route = |owner: &CallOwner| {
            let CallOwner::Operation(operation) = owner else { return None };
            let route = operation.route.clone()?;
            (self.now - operation.first_send_time? >= SLOW_OPERATION_AGE)
                .then(|| ((operation.database_name.clone(), route.database, route.home.epoch), route))
        };
        let routes: BTreeMap<_, _> = self.router.iterate_tokens().filter_map(get_slow_route).collect();
        for ((name, ..), route) in routes {
            let ticket = self.directory.refresh_route(&name, &route, RefreshReason::Unreachable);
            self.continuations.await_ticket::<Option<Route>>(ticket, move |worker, _, result| {
                if result.is_ok_and(|new_route| new_route.is_none_or(|new_route| new_route.is_newer_than(&route))) {
                    worker.router.expire_matching_calls(|owner| {
                        matches!(owner, CallOwner::Operation(operation)
                            if operation.route.as_ref() == Some(&route) && operation.database_name == name)
                    });
                }
            });
        }
    }

    /// Sends `operation` if the catalog still has its staged name. A switch keeps the database's id and home, so the
    /// cached route would reach the live database.
    pub(super) fn confirm_staged_name(&mut self, mut operation: Box<Operation>, route: Route) {
        operation.required_database = Some(route.database);
        let ticket = self.directory.refresh_route(&operation.database_name, &route, RefreshReason::NotHere);
        self.continuations.await_ticket::<Option<Route>>(ticket, move |worker, context: &mut dyn Context, result| {
            match result {
                Ok(Some(new_route)) => {
                    // A newer route may come from a directory, which can lag.
                    operation.is_name_confirmed = !new_route.is_newer_than(&route);
                    worker.send_operation(context, operation, new_route);
                }
                Ok(None) => worker.fail_on_dropped_database(context, &operation),
                Err(error) => worker.retry_operation(context, operation, &error.message),
            }
        });
    }
}
