//! Orders the streams of a name as they have served it.
//!
//! Two shards' times can differ by the error of a clock, so times decide only what the ids and epochs leave open.
//! Epochs order the copies of one database. Ids order databases by their creation or staging, and only within a cluster.

#[cfg(test)]
mod tests;

use crate::history::Stream;
use crate::layout::Origin;
use crate::undated::UndatedPeriods;
use hearthdb_base::CommitTime;
use hearthdb_protocol::replication::ShardTime;

/// The streams of one database, in the order of their epochs.
struct Incarnation {
    streams: Vec<Stream>,
    has_undated_times: bool,
}

impl Incarnation {
    fn get_start(&self) -> CommitTime {
        self.streams[0].descriptor.start
    }

    fn get_last_stream(&self) -> &Stream {
        self.streams.last().expect("a database has a stream")
    }

    fn is_open(&self) -> bool {
        self.get_last_stream().end.is_none()
    }

    /// Returns whether this database has had the name after `other`, which has a higher id.
    fn follows(&self, other: &Self) -> bool {
        let are_times_comparable = !self.has_undated_times && !other.has_undated_times;
        let exceeds = |time: CommitTime, other_time: CommitTime| {
            are_times_comparable && ShardTime::find_excessive_lead_ms(time, other_time.to_unix_ms()).is_some()
        };
        let (start, other_start) = (self.get_start(), other.get_start());
        if exceeds(start, other_start) || exceeds(other_start, start) {
            return start > other_start;
        }
        let last_times = (self.get_last_stream().get_last_time(), other.get_last_stream().get_last_time());
        if self.is_open() && exceeds(last_times.0, last_times.1) {
            return true;
        }
        // Only a staged database gets its name later than its id.
        let may_have_been_staged = self.streams[0].descriptor.origin != Origin::Created;
        may_have_been_staged && if self.is_open() == other.is_open() { start > other_start } else { self.is_open() }
    }
}

pub(crate) fn sort_streams(mut streams: Vec<Stream>, undated_periods: &UndatedPeriods) -> Vec<Stream> {
    streams.sort_by_key(|stream| (stream.descriptor.database, stream.path.stream.epoch, stream.descriptor.start));
    let mut incarnations = Vec::<Incarnation>::new();
    let mut streams = streams.into_iter().peekable();
    while let Some(database) = streams.peek().map(|stream| stream.descriptor.database) {
        let own_streams = std::iter::from_fn(|| streams.next_if(|stream| stream.descriptor.database == database));
        let streams = Vec::from_iter(own_streams);
        let has_undated_times = streams.iter().any(|stream| stream.iterate_undated(undated_periods).next().is_some());
        let incarnation = Incarnation { streams, has_undated_times };
        let predecessor_index = incarnations.iter().rposition(|other| !other.follows(&incarnation));
        incarnations.insert(predecessor_index.map_or(0, |index| index + 1), incarnation);
    }
    incarnations.into_iter().flat_map(|incarnation| incarnation.streams).collect()
}
