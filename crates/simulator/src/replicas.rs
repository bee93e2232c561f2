//! Inspects the replicas of the running stores and catalog nodes.

use crate::driver::RECOVERY_TIMEOUT;
use crate::executor::Simulation;
use crate::network::{MILLISECOND, NodeIndex};
use crate::world::World;
use hearthdb_base::ShardId;
use hearthdb_replication::GroupStatus;
use hearthdb_storage::{KeyspaceId, ReadError, ReadMode, ScanRange, ShardExport};
use hearthdb_store::StoreWorker;
use std::collections::BTreeMap;

type Rows = BTreeMap<(KeyspaceId, bytes::Bytes), bytes::Bytes>;

fn list_store_workers(world: &mut World) -> impl Iterator<Item = (NodeIndex, &mut StoreWorker)> {
    world.nodes.iter_mut().enumerate().flat_map(|(index, node)| {
        let workers = node.process.iter_mut().flat_map(|process| &mut process.workers);
        workers.filter_map(move |(worker, _)| Some((index, worker.get_store()?)))
    })
}

pub fn list_replicas(world: &mut World) -> BTreeMap<ShardId, Vec<(NodeIndex, GroupStatus)>> {
    let mut replicas = BTreeMap::<_, Vec<_>>::new();
    for (node, worker) in list_store_workers(world) {
        for (shard, status) in worker.list_group_statuses() {
            replicas.entry(shard).or_default().push((node, status));
        }
    }
    replicas
}

fn read_rows(export: &dyn ShardExport) -> Result<Rows, ReadError> {
    let range = ScanRange { start: &[], end: &[u8::MAX; 64], is_reverse: false, limit: usize::MAX };
    let mut all_rows = Rows::new();
    for (keyspace, snapshot) in export.list_keyspaces()? {
        let mut rows = Vec::new();
        snapshot.scan(range, ReadMode::Blocking, &mut rows)?;
        all_rows.extend(rows.into_iter().map(|(key, value)| ((keyspace, key), value)));
    }
    Ok(all_rows)
}

/// Waits until the replicas of each shard have applied the same index, and panics unless their rows are then equal.
pub async fn compare_replicas(simulation: &Simulation) {
    let deadline = simulation.get_time() + RECOVERY_TIMEOUT;
    let mut shards = Vec::from_iter(list_replicas(&mut simulation.get_world()).into_keys());
    loop {
        let mut last_problem = String::new();
        shards.retain(|shard| {
            compare_shard(&mut simulation.get_world(), *shard).map_err(|problem| last_problem = problem).is_err()
        });
        if shards.is_empty() {
            return;
        }
        assert!(simulation.get_time() < deadline, "the replicas do not converge: {last_problem}");
        simulation.sleep_up_to(100 * MILLISECOND).await;
    }
}

/// Returns why the replicas cannot be compared yet. A corrupt file that only this read finds causes a rebuild.
fn compare_shard(world: &mut World, shard: ShardId) -> Result<(), String> {
    let names = Vec::from_iter(world.nodes.iter().map(|node| node.descriptor.name.clone()));
    let (mut positions, mut workers) = (Vec::new(), Vec::new());
    for (node, worker) in list_store_workers(world) {
        if let Some((_, status)) = worker.list_group_statuses().into_iter().find(|(other, _)| *other == shard) {
            positions.push((&names[node], (status.term, status.applied_index)));
            workers.push((&names[node], worker));
        }
    }
    if positions.windows(2).any(|pair| pair[0].1 != pair[1].1) {
        return Err(format!("shard {shard} has these terms and applied indexes: {positions:?}"));
    }
    let mut previous: Option<(&String, Rows)> = None;
    for (name, worker) in workers {
        let export = worker.export_replica(shard).ok_or_else(|| format!("{name} cannot export shard {shard}"))?;
        let rows = read_rows(&*export).map_err(|error| format!("{name} cannot read shard {shard}: {error}"))?;
        if let Some((previous_name, previous_rows)) = &previous {
            let key = rows.keys().chain(previous_rows.keys()).find(|key| rows.get(key) != previous_rows.get(key));
            assert!(key.is_none(), "shard {shard} differs between {previous_name} and {name} at {key:?}");
        }
        previous = Some((name, rows));
    }
    Ok(())
}
