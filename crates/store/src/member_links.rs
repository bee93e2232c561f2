//! Finds the broken links between followers, which exchange no Raft messages until their leader stops.
//!
//! The result affects only the reports to operators. Replication also counts a peer's silence from its last report.

use crate::host::ReplicaHost;
use hearthdb_base::cluster_version::is_version_5_active;
use hearthdb_base::{Instant, NodeId};
use hearthdb_protocol::store::StoreMessage;
use hearthdb_protocol::worker::Context;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

struct Peer {
    /// The time of its last report, or since when one is expected.
    report_time: Instant,
    silent_members: Vec<NodeId>,
}

#[derive(Default)]
pub(crate) struct MemberLinks {
    peers: BTreeMap<NodeId, Peer>,
    next_report_time: Instant,
}

impl MemberLinks {
    pub fn record_report(&mut self, sender: NodeId, silent_members: Vec<NodeId>, now: Instant) {
        let previous = self.peers.insert(sender, Peer { report_time: now, silent_members });
        if previous.is_some_and(|peer| now - peer.report_time >= SILENCE_TIMEOUT) {
            // The other peers may have been told that `sender` is silent.
            self.next_report_time = now;
        }
    }

    /// Returns whether the last report of `receiver` names `sender` as silent.
    pub fn is_link_broken(&self, sender: NodeId, receiver: NodeId) -> bool {
        self.peers.get(&receiver).is_some_and(|peer| peer.silent_members.contains(&sender))
    }

    /// Tracks exactly `members` from now on, and returns the silent ones.
    fn prepare_report(&mut self, members: &BTreeSet<NodeId>, now: Instant) -> Vec<NodeId> {
        // After a pause of this process, the peers' reports may not have been read yet.
        let was_paused = now - self.next_report_time >= REPORT_INTERVAL;
        self.next_report_time = now + REPORT_INTERVAL;
        self.peers.retain(|node, _| members.contains(node));
        let is_silent = |member: &NodeId| {
            let peer = self.peers.entry(*member).or_insert(Peer { report_time: now, silent_members: Vec::new() });
            if was_paused {
                peer.report_time = now;
            }
            now - peer.report_time >= SILENCE_TIMEOUT
        };
        members.iter().copied().filter(is_silent).collect()
    }
}

pub(crate) fn send_link_report_if_due(context: &mut dyn Context, host: &mut ReplicaHost, now: Instant) {
    if now >= host.member_links.next_report_time && is_version_5_active() {
        let statuses = host.replicas.keys().filter_map(|shard| host.replication.get_status(*shard));
        let mut members = BTreeSet::new();
        statuses.for_each(|status| members.extend(status.membership.iterate_nodes()));
        members.remove(&host.address.node);
        let silent_members = host.member_links.prepare_report(&members, now);
        for node in members {
            host.send_to_peer(context, node, StoreMessage::LinkReport { silent_members: silent_members.clone() });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_a_member_only_after_silence_that_this_process_has_observed() {
        let get_time = |seconds| Instant::default() + Duration::from_secs(seconds);
        let (mut links, [reachable, silent]) = (MemberLinks::default(), [NodeId(1), NodeId(2)]);
        let members = BTreeSet::from([reachable, silent]);
        for seconds in 10..15 {
            links.record_report(reachable, vec![silent], get_time(seconds));
            let expected = Vec::from_iter((seconds >= 13).then_some(silent));
            assert_eq!(links.prepare_report(&members, get_time(seconds)), expected, "seconds={seconds}");
        }
        assert!(links.is_link_broken(silent, reachable) && !links.is_link_broken(reachable, silent));

        links.record_report(silent, Vec::new(), get_time(14));
        assert_eq!(links.next_report_time, get_time(14), "the repair is reported at once");
        assert_eq!(links.prepare_report(&members, get_time(30)), [], "a pause is no evidence");
    }
}
