//! Registers a transaction in the other regions, whose fronts may have received statements of it too.
//!
//! # Invariants
//! - A start awaits only the regions that are known to have used its session, so a session that stays in one region
//!   depends on no other. The remaining regions are notified in the background.
//! - Once a session's first notice has arrived, of two connected regions that start one transaction, at least one awaits
//!   the other. A region omits the notice only if it has sent one for an earlier transaction, and has received none since.
//! - A region that has just been silent is notified, but not awaited.

use crate::worker::FrontWorker;
use crate::worker::continuation::split_continuation;
use hearthdb_base::{RegionId, ShardId};
use hearthdb_protocol::session_registry::{SessionFact, SessionRecord};
use hearthdb_protocol::worker::Context;
use std::time::Duration;

const NOTICE_TIMEOUT: Duration = Duration::from_secs(1);

/// A cluster has at most 64 regions, with consecutive ids.
fn get_region_bit(region: RegionId) -> u64 {
    1 << (u32::from(region.0) % u64::BITS)
}

/// Returns the bits of the regions which know that `own_region` was the last to use the session with `facts`.
fn find_notified_regions(facts: &[SessionFact], own_region: RegionId) -> u64 {
    let uses = facts.iter().filter_map(|fact| match *fact {
        SessionFact::UsedInRegion { region, number, notified_regions } => {
            Some((number, region != own_region, notified_regions))
        }
        _ => None,
    });
    match uses.max() {
        Some((_, false, notified_regions)) => notified_regions,
        _ => 0,
    }
}

/// Returns the bits of the regions that have started a transaction of the session with `facts`.
fn find_used_regions(facts: &[SessionFact]) -> u64 {
    facts.iter().fold(0, |bits, fact| match *fact {
        SessionFact::UsedInRegion { region, .. } => bits | get_region_bit(region),
        _ => bits,
    })
}

impl FrontWorker {
    /// Registers `start` in the regions that need it according to `local_record`. `resume` gets the awaited records.
    pub(crate) fn announce_start(
        &mut self,
        context: &mut dyn Context,
        mut start: SessionRecord,
        local_record: &SessionRecord,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Vec<SessionRecord>) + 'static,
    ) {
        let (id, region) = (start.id, self.shared.settings.region);
        let skipped_regions = find_notified_regions(&local_record.facts, region);
        let build_fact =
            move |notified_regions| SessionFact::UsedInRegion { region, number: id.number, notified_regions };
        start.facts.push(build_fact(0));
        let record_answers =
            move |worker: &mut Self, context: &mut dyn Context, answers: &[(RegionId, SessionRecord)]| {
                if !answers.is_empty() {
                    let notified_regions =
                        answers.iter().fold(skipped_regions, |bits, (region, _)| bits | get_region_bit(*region));
                    worker.announce_fact(context, id, build_fact(notified_regions));
                }
            };
        let used_regions = find_used_regions(&local_record.facts);
        self.notify_regions(context, start.clone(), skipped_regions | used_regions, move |worker, context, answers| {
            record_answers(worker, context, &answers);
        });
        self.notify_regions(context, start, skipped_regions | !used_regions, move |worker, context, answers| {
            record_answers(worker, context, &answers);
            resume(worker, context, answers.into_iter().map(|(_, record)| record).collect());
        });
    }

    /// Registers `record` in each other region whose bit is not in `skipped_regions`. `resume` gets the answers.
    pub(crate) fn notify_regions(
        &mut self,
        context: &mut dyn Context,
        record: SessionRecord,
        skipped_regions: u64,
        resume: impl FnOnce(&mut Self, &mut dyn Context, Vec<(RegionId, SessionRecord)>) + 'static,
    ) {
        let skipped_regions = skipped_regions | get_region_bit(self.shared.settings.region);
        let regions = self.router.get_topology().regions.iter().map(|region| region.id);
        let (silent_regions, awaited_regions): (Vec<_>, Vec<_>) = regions
            .filter(|region| skipped_regions & get_region_bit(*region) == 0)
            .partition(|region| self.registry.was_region_silent_recently(*region, self.now));
        let deadline = self.now + NOTICE_TIMEOUT;
        for region in silent_regions {
            self.register_in_region(context, ShardId::for_directory(region), record.clone(), deadline, |_, _, _| {});
        }
        if awaited_regions.is_empty() {
            return resume(self, context, Vec::new());
        }
        let parts = split_continuation(awaited_regions.len(), |worker, context, answers: Vec<Option<_>>| {
            resume(worker, context, answers.into_iter().flatten().collect());
        });
        for (region, part) in awaited_regions.into_iter().zip(parts) {
            let shard = ShardId::for_directory(region);
            self.register_in_region(context, shard, record.clone(), deadline, move |worker, context, record| {
                part(worker, context, record.map(|record| (region, record)));
            });
        }
    }
}
