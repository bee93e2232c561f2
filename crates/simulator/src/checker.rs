//! Checks one database's history for durability, exactly-once effects and strict serializability.
//!
//! Attempts are the nodes of a graph. An edge says that one must precede another: it wrote an earlier version, wrote
//! what the other read, did not see what the other wrote, or ended before the other began. The history is strictly
//! serializable if the graph has no cycle. An aborted attempt takes part as a reader, which checks its snapshot.

mod expiry;
mod late_writes;
mod lost_commits;
#[cfg(test)]
mod tests;

use crate::history::{Attempt, Exposure, History, Key, Lists, Operation, Outcome, Predicate, Value};
use petgraph::algo::kosaraju_scc;
use petgraph::graph::DiGraph;
use rustc_hash::FxHashMap;

struct Dependencies<'a> {
    final_lists: &'a Lists,
    writers: FxHashMap<(Key, Value), usize>,
    edges: Vec<(usize, usize)>,
}

/// Checks the attempts on database `name`. `outcome_retention` and `end_time` are in microseconds.
pub fn check_database(
    history: &History,
    name: &str,
    mut final_lists: Lists,
    outcome_retention: u64,
    end_time: u64,
) -> Result<(), String> {
    let database = &history.databases[name];
    let mut attempts = database.attempts.clone();
    let exposure = history.determine_exposure(name);
    if let Some(loss) = history.find_store_loss().filter(|_| exposure != Exposure::None) {
        let start_time = if exposure == Exposure::AllCommits { 0 } else { loss.start_time };
        lost_commits::remove_lost_attempts(&mut attempts, &final_lists, start_time, loss.end_time)?;
    }
    late_writes::add_late_writes(&mut attempts, &mut final_lists, outcome_retention, end_time);
    // An override can leave a shard with one voter.
    let store_count = if history.find_store_loss().is_some() { 1 } else { history.min_majority_count };
    let get_expiry_time = |value| history.find_earliest_time(database.expiry_dates_ms[&value], store_count);
    expiry::add_expiries(&mut attempts, &mut final_lists, get_expiry_time);
    check_history(&attempts, &final_lists)
}

fn check_history(attempts: &[Attempt], final_lists: &Lists) -> Result<(), String> {
    let mut graph = Dependencies { final_lists, writers: FxHashMap::default(), edges: Vec::new() };
    let mut end_times = Vec::new();
    for (index, attempt) in attempts.iter().enumerate() {
        let is_applied = graph.add_writer(index, attempt).map_err(|problem| format!("{problem}: {attempt:?}"))?;
        if !(is_applied && attempt.outcome == Outcome::Unknown) {
            end_times.push((attempt.end_time, index));
        }
    }
    for (key, values) in final_lists {
        let writers: Option<Vec<_>> = values.iter().map(|value| graph.writers.get(&(*key, *value))).collect();
        let writers = writers.ok_or_else(|| format!("a value that nobody wrote: key={key} values={values:?}"))?;
        graph.edges.extend(writers.windows(2).map(|pair| (*pair[0], *pair[1])));
    }
    for (index, attempt) in attempts.iter().enumerate() {
        let mut own_appends = Lists::new();
        for operation in &attempt.operations {
            match operation {
                Operation::Append(key, value) => own_appends.entry(*key).or_default().push(*value),
                Operation::Read(predicate, result) => graph
                    .add_read(index, *predicate, result, &own_appends)
                    .map_err(|problem| format!("{problem}: {attempt:?}"))?,
            }
        }
    }
    // One node per end time, chained, keeps the number of real-time edges linear.
    end_times.sort_unstable();
    for (time_node, (_, index)) in (attempts.len()..).zip(&end_times) {
        graph.edges.extend([(*index, time_node), (time_node, time_node + 1)]);
    }
    for (index, attempt) in attempts.iter().enumerate() {
        let earlier_count = end_times.partition_point(|(end_time, _)| *end_time < attempt.start_time);
        graph.edges.extend(earlier_count.checked_sub(1).map(|rank| (attempts.len() + rank, index)));
    }
    let components = kosaraju_scc(&DiGraph::<(), (), usize>::from_edges(&graph.edges));
    let Some(cycle) = components.iter().filter(|nodes| nodes.len() > 1).min_by_key(|nodes| nodes.len()) else {
        return Ok(());
    };
    let members: Vec<_> = cycle.iter().filter_map(|node| attempts.get(node.index())).collect();
    Err(format!("dependency cycle among {} attempts: {members:?}", members.len()))
}

impl Dependencies<'_> {
    /// Returns whether the attempt's appends are in the final state.
    fn add_writer(&mut self, index: usize, attempt: &Attempt) -> Result<bool, &'static str> {
        let mut counts = Vec::new();
        for (key, value) in attempt.list_appends() {
            self.writers.insert((key, value), index);
            counts.push(self.final_lists.get(&key).into_iter().flatten().filter(|item| **item == value).count());
        }
        match (attempt.outcome, counts.contains(&1), counts.contains(&0)) {
            _ if counts.iter().any(|count| *count > 1) => Err("a write was applied twice"),
            (Outcome::Committed, _, true) => Err("an acknowledged write is lost"),
            (Outcome::Aborted, true, _) => Err("an aborted write was applied"),
            (_, true, true) => Err("a transaction was applied in part"),
            (_, is_applied, _) => Ok(is_applied),
        }
    }

    fn add_read(
        &mut self,
        index: usize,
        predicate: Predicate,
        result: &Lists,
        own_appends: &Lists,
    ) -> Result<(), String> {
        let keys = predicate.first_key..=predicate.last_key;
        if result.iter().any(|(key, values)| !keys.contains(key) || values.len() < predicate.min_length) {
            return Err("a result does not satisfy its predicate".into());
        }
        for key in keys {
            let [final_values, own_values] =
                [self.final_lists, own_appends].map(|lists| lists.get(&key).map_or(&[][..], Vec::as_slice));
            let max_seen_length = match result.get(&key) {
                Some(values) => {
                    let seen = values.strip_suffix(own_values).filter(|seen| final_values.starts_with(seen));
                    let seen = seen.ok_or_else(|| format!("a read of key={key} is no prefix of {final_values:?}"))?;
                    self.edges.extend(seen.last().map(|value| (self.writers[&(key, *value)], index)));
                    seen.len()
                }
                None => (predicate.min_length - 1).checked_sub(own_values.len()).ok_or("a read lacks its own write")?,
            };
            self.edges.extend(final_values.get(max_seen_length).map(|value| (index, self.writers[&(key, *value)])));
        }
        Ok(())
    }
}
