//! Keeps a shard's only voter from serving a disk that may lack its latest commits.
//!
//! Such a replica is a quorum by itself, so no peer can show that its disk is an old copy, possibly from before the shard
//! gained voters. The catalog is exempt, because it recovers lost commits from the directories.
//!
//! # Invariants
//! - Without `allow_sole_voters`, a restarted sole voter leads only after a quorum override.

use crate::host::ReplicaHost;
use hearthdb_base::ShardId;
use std::collections::BTreeSet;

pub(crate) struct SoleVoterGuard {
    blocked_shards: BTreeSet<ShardId>,
}

impl SoleVoterGuard {
    pub fn new(host: &mut ReplicaHost) -> Self {
        let shards = host.replicas.keys().copied().filter(|shard| *shard != ShardId::CATALOG);
        let blocked_shards = BTreeSet::from_iter(
            shards.filter(|shard| !host.settings.allows_sole_voters && is_sole_voter(host, *shard)),
        );
        blocked_shards.iter().for_each(|shard| host.replication.set_self_election_blocked(*shard, true));
        Self { blocked_shards }
    }

    /// Releases the replicas that an override or another leader has made current.
    pub fn handle_tick(&mut self, host: &mut ReplicaHost) {
        self.blocked_shards.retain(|shard| {
            let is_recovered =
                host.replication.get_probe_result(*shard).is_some_and(|probe_result| probe_result.is_recovered);
            if is_recovered {
                host.replication.set_self_election_blocked(*shard, false);
            }
            !is_recovered
        });
    }

    pub fn explain_wait(&self, host: &ReplicaHost) -> Option<String> {
        let shard = self.blocked_shards.iter().find(|shard| is_sole_voter(host, **shard))?;
        Some(format!(
            "shard {shard}: the replica is the only voter that it knows, and cannot tell whether its disk is an old copy. \
             Start the shard's other stores if it has gained any. To serve this disk as it is, stop the node and run \
             `hearthdb override-quorum` with the lost stores, or with {} itself, in --lost-nodes. For development, set \
             allow_sole_voters = true",
            host.settings.node.name
        ))
    }
}

pub(crate) fn is_sole_voter(host: &ReplicaHost, shard: ShardId) -> bool {
    host.replication.get_status(shard).is_some_and(|status| *status.membership.voters == [host.address.node])
}
