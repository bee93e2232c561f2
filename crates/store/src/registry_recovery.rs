//! Copies the session registry from the directory's other voters after a start, or after this store has become a voter.
//!
//! # Invariants
//! - A recovered store has copied enough voters to intersect every majority that included its previous process.
//! - A copy has every record that its source held when it received the first request, unless the source has evicted it.

use crate::host::Host;
use hearthdb_base::{Address, Instant, NodeId, ShardId};
use hearthdb_protocol::message::Message;
use hearthdb_protocol::session_registry::{CopyPage, CopyPosition, CopyRequest, TableAges};
use hearthdb_protocol::topology::NodeRole;
use hearthdb_protocol::worker::Context;
use hearthdb_session_registry::{RegistrySnapshot, SessionRegistry};
use std::collections::BTreeMap;
use std::time::Duration;

const RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// After this long without a page, the store reports readiness although it is not recovered.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);
/// A source discards a snapshot that was not requested for this long.
const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// The state of the copy from one voter.
enum Import {
    Running {
        position: CopyPosition,
        request_time: Instant,
    },
    /// `ages` is that of the last page, which arrived at `end_time`.
    Complete {
        ages: TableAges,
        end_time: Instant,
    },
}

struct Recovery {
    id: u64,
    imports: BTreeMap<NodeId, Import>,
    progress_time: Instant,
}

struct Export {
    recovery_id: u64,
    snapshot_id: u64,
    snapshot: RegistrySnapshot,
    request_time: Instant,
    is_complete: bool,
}

#[derive(Default)]
pub(crate) struct RegistryRecovery {
    recovery: Option<Recovery>,
    exports: BTreeMap<NodeId, Export>,
}

fn request_page(context: &mut dyn Context, node: NodeId, recovery_id: u64, position: CopyPosition) -> Import {
    context.send_message(Address { node, worker: 0 }, &Message::CopyRegistry(CopyRequest { recovery_id, position }));
    Import::Running { position, request_time: context.get_time() }
}

/// Returns `None` unless this worker is a voter of its region's directory.
fn list_other_voters(host: &Host) -> Option<Vec<NodeId>> {
    let voters = host.replication.get_status(ShardId::for_directory(host.region))?.membership.voters;
    (host.settings.node.role == NodeRole::Store && voters.contains(&host.address.node))
        .then(|| voters.iter().copied().filter(|node| *node != host.address.node).collect())
}

/// Returns the ages for which enough of the `peer_count` other voters are complete, given those of the copied ones.
fn compute_recovered_ages(copied_ages: &[TableAges], peer_count: usize) -> Option<TableAges> {
    if peer_count == 0 {
        return Some(TableAges::default());
    }
    let required_count = peer_count / 2 + 1;
    let index = copied_ages.len().checked_sub(required_count)?;
    Some(std::array::from_fn(|table| {
        *Vec::from_iter(copied_ages.iter().map(|ages| ages[table])).select_nth_unstable(index).1
    }))
}

impl RegistryRecovery {
    pub fn advance_recovery(&mut self, context: &mut dyn Context, host: &Host, registry: &mut SessionRegistry) {
        let now = context.get_time();
        self.exports.retain(|_, export| now - export.request_time < SNAPSHOT_IDLE_TIMEOUT);
        let Some(peers) = list_other_voters(host) else {
            self.recovery = None;
            return registry.require_recovery(now);
        };
        if registry.is_recovered() {
            return;
        }
        let recovery = self.recovery.get_or_insert_with(|| Recovery {
            id: context.generate_random(),
            imports: BTreeMap::new(),
            progress_time: now,
        });
        let mut copied_ages = Vec::new();
        for &node in &peers {
            let position = match recovery.imports.get(&node) {
                Some(&Import::Complete { ages, end_time }) => {
                    copied_ages.push(ages.map(|age| age.saturating_add(now - end_time)));
                    continue;
                }
                Some(&Import::Running { request_time, .. }) if now - request_time < RESEND_INTERVAL => continue,
                Some(&Import::Running { position, .. }) => position,
                None => CopyPosition::default(),
            };
            recovery.imports.insert(node, request_page(context, node, recovery.id, position));
        }
        if let Some(ages) = compute_recovered_ages(&copied_ages, peers.len()) {
            // A sole voter has been one since its start, although its directory opens later.
            registry.finish_recovery(if peers.is_empty() { registry.compute_table_ages(now) } else { ages }, now);
            self.recovery = None;
        }
    }

    pub fn handle_page(
        &mut self,
        context: &mut dyn Context,
        host: &Host,
        registry: &mut SessionRegistry,
        source: NodeId,
        page: CopyPage,
    ) {
        let Some(recovery) = self.recovery.as_mut().filter(|recovery| recovery.id == page.request.recovery_id) else {
            return;
        };
        let Some(import) = recovery.imports.get_mut(&source) else { return };
        if !matches!(*import, Import::Running { position, .. } if position == page.request.position) {
            return;
        }
        let now = context.get_time();
        recovery.progress_time = now;
        page.records.into_iter().for_each(|record| registry.import_record(record, now));
        match page.next_position {
            Some(position) => *import = request_page(context, source, recovery.id, position),
            None => {
                *import = Import::Complete { ages: page.ages, end_time: now };
                self.advance_recovery(context, host, registry);
            }
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut dyn Context,
        registry: &mut SessionRegistry,
        from: Address,
        request: CopyRequest,
    ) {
        let now = context.get_time();
        self.exports.retain(|node, export| *node != from.node || export.recovery_id == request.recovery_id);
        let export = self.exports.entry(from.node).or_insert_with(|| Export {
            recovery_id: request.recovery_id,
            snapshot_id: context.generate_random(),
            snapshot: registry.create_snapshot(now),
            request_time: now,
            is_complete: false,
        });
        let snapshot_id = export.snapshot_id;
        let index = if request.position.snapshot_id == snapshot_id { request.position.index } else { 0 };
        let (records, next_index, ages) = registry.export_records(&export.snapshot, index, now);
        (export.request_time, export.is_complete) = (now, next_index.is_none());
        let next_position = next_index.map(|index| CopyPosition { snapshot_id, index });
        let page = CopyPage { request, records, next_position, ages };
        context.send_message(from, &Message::RegistryCopied(Box::new(page)));
    }

    /// Returns whether another voter is still copying this store's records.
    pub fn has_running_export(&self) -> bool {
        self.exports.values().any(|export| !export.is_complete)
    }

    pub fn explain_wait(&self, now: Instant) -> Option<String> {
        let recovery = self.recovery.as_ref().filter(|recovery| now - recovery.progress_time < PROGRESS_TIMEOUT);
        recovery.map(|_| "the store is copying the session registry from the directory's other voters".to_owned())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn require_a_copy_from_every_majority_of_the_previous_process() {
        for (peer_count, ages_s, expected_s) in [
            (0, &[][..], Some(0)),
            (1, &[7], Some(7)),
            (2, &[7], None),
            (2, &[7, 1], Some(1)),
            (3, &[7, 5], Some(5)),
            (4, &[7, 5], None),
            (4, &[7, 1, 5], Some(1)),
            (4, &[7, 1, 5, 6], Some(5)),
        ] {
            let build_ages = |age_s| [Duration::from_secs(age_s); 2];
            let ages = compute_recovered_ages(&Vec::from_iter(ages_s.iter().copied().map(build_ages)), peer_count);
            assert_eq!(ages, expected_s.map(build_ages), "peer_count={peer_count} ages_s={ages_s:?}");
        }
    }
}
