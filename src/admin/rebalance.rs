//! Spreads the databases of a region evenly over its data shards, in bounded memory.
//!
//! One listing counts each shard's databases, and a second moves the surplus. An interrupted run can be repeated.

use crate::output::{create_progress_bar, list_documents, print_failure, print_reply};
use crate::remote::{Connection, MAX_PAGE_SIZE};
use anyhow::ensure;
use bson::doc;
use futures_util::{Stream, TryStreamExt};
use hearthdb_base::ShardId;
use std::collections::BTreeMap;
use std::num::NonZeroU16;
use std::pin::pin;

#[derive(clap::Args)]
pub struct RebalanceArgs {
    /// The region
    name: String,
    /// The databases that move at a time
    #[arg(long, default_value = "32")]
    concurrency: NonZeroU16,
}

#[derive(Default)]
struct ShardPlan {
    /// The databases that `select_target` has not been called for.
    unvisited_count: u64,
    /// The databases that must leave, or arrive if it is negative.
    surplus_count: i64,
    /// The shard's databases since the last one that left, times `surplus_count`.
    credit: u64,
}

struct Plan(BTreeMap<String, ShardPlan>);

impl Plan {
    fn new(database_counts: BTreeMap<String, u64>) -> Self {
        let (total_count, shard_count) = (database_counts.values().sum::<u64>(), database_counts.len() as u64);
        let mut shards = Vec::from_iter(database_counts);
        // The fullest shards keep the remainder, so that a balanced region moves nothing.
        shards.sort_by_key(|(_, count)| std::cmp::Reverse(*count));
        let plans = shards.into_iter().zip(0..).map(|((shard, count), rank)| {
            let target_count = total_count / shard_count + u64::from(rank < total_count % shard_count);
            (shard, ShardPlan { unvisited_count: count, surplus_count: count as i64 - target_count as i64, credit: 0 })
        });
        Self(plans.collect())
    }

    fn count_moves(&self) -> u64 {
        self.0.values().map(|plan| plan.surplus_count.max(0) as u64).sum()
    }

    /// Returns the new shard of the next database of `shard`, if it moves. Those that move are evenly spaced in name
    /// order, because neighbouring names tend to have similar sizes and loads.
    fn select_target(&mut self, shard: &str) -> Option<String> {
        let source = self.0.get_mut(shard).filter(|plan| plan.surplus_count > 0)?;
        source.credit += source.surplus_count as u64;
        let is_moved = source.credit >= source.unvisited_count;
        source.unvisited_count = source.unvisited_count.saturating_sub(1);
        if !is_moved {
            return None;
        }
        (source.credit, source.surplus_count) = (0, source.surplus_count - 1);
        let (name, target) = self.0.iter_mut().min_by_key(|(_, plan)| plan.surplus_count)?;
        target.surplus_count += 1;
        Some(name.clone())
    }
}

/// Streams the name and the shard of each database of `region`.
async fn stream_homes(
    connection: &Connection,
    region: &str,
) -> anyhow::Result<impl Stream<Item = anyhow::Result<(String, String)>>> {
    let databases =
        connection.stream_databases(doc! {"listDatabases": 1, "limit": MAX_PAGE_SIZE}, Some(region)).await?;
    Ok(databases.and_then(async |item| Ok((item.get_str("name")?.to_owned(), item.get_str("shard")?.to_owned()))))
}

pub async fn rebalance_region(connection: &Connection, args: RebalanceArgs) -> anyhow::Result<()> {
    let status = connection.run_idempotent_command(doc! {"describeRegion": &args.name}).await?;
    let mut database_counts = BTreeMap::new();
    for shard in list_documents(&status, "shards") {
        let id = shard.get_str("id")?;
        if id.split_once('-').and_then(|(_, index)| index.parse().ok()) >= Some(ShardId::FIRST_DATA_INDEX) {
            database_counts.insert(id.to_owned(), 0);
        }
    }
    let mut homes = pin!(stream_homes(connection, &args.name).await?);
    while let Some((_, shard)) = homes.try_next().await? {
        *database_counts.entry(shard).or_default() += 1;
    }
    let mut plan = Plan::new(database_counts);
    let progress = create_progress_bar(Some(plan.count_moves()));
    let moves = stream_homes(connection, &args.name).await?.try_filter_map(|(name, shard)| {
        std::future::ready(Ok(plan.select_target(&shard).map(|target| (name, target))))
    });
    let move_database = async |(name, target): (String, String)| {
        let reply = connection.run_idempotent_command(doc! {"moveDatabases": [name], "toShard": target}).await?;
        anyhow::Ok(list_documents(&reply, "errors").next().cloned())
    };
    let mut failures = pin!(moves.map_ok(move_database).try_buffer_unordered(args.concurrency.get().into()));
    let (mut moved_count, mut failure_count) = (0_i64, 0_i64);
    while let Some(failure) = failures.try_next().await? {
        progress.inc(1);
        let Some(failure) = failure else {
            moved_count += 1;
            continue;
        };
        failure_count += 1;
        progress.suspend(|| print_failure(&failure, connection.prints_json))?;
    }
    progress.finish_and_clear();
    print_reply(doc! {"moved": moved_count, "failed": failure_count}, connection.prints_json)?;
    ensure!(failure_count == 0, "{failure_count} databases did not move; the command can be repeated");
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equalize_counts_with_the_fewest_moves() {
        for (counts, expected_move_count) in [([9, 0, 0], 6), ([3, 4, 3], 0), ([1000, 997, 2], 664), ([0, 0, 0], 0)] {
            let initial_counts = BTreeMap::from_iter(["a", "b", "c"].map(String::from).into_iter().zip(counts));
            let (mut plan, mut final_counts) = (Plan::new(initial_counts.clone()), initial_counts.clone());
            assert_eq!(plan.count_moves(), expected_move_count);
            for (shard, count) in &initial_counts {
                for target in (0..*count).filter_map(|_| plan.select_target(shard)) {
                    *final_counts.get_mut(shard).unwrap() -= 1;
                    *final_counts.get_mut(&target).unwrap() += 1;
                }
            }
            let spread = final_counts.values().max().unwrap() - final_counts.values().min().unwrap();
            assert!(spread <= 1 && plan.count_moves() == 0, "{counts:?} became {final_counts:?}");
        }
    }
}
