//! Reads the positions of the other regions' directories, to prove that this one knows every revocation.
//!
//! A revocation is acknowledged once a majority of regions holds it. So if a majority reported positions that this
//! directory has reached, in confirmed reads that were all sent at or after time T, then this directory holds every
//! revocation that was acknowledged before T. A peer in an older history has acknowledged nothing after the start of
//! this directory's history. A peer in a newer history does not count.

use crate::quorum::find_majority_value;
use hearthdb_base::{Instant, RegionId, ShardId};
use hearthdb_protocol::catalog::DirectoryRequest;
use hearthdb_protocol::message::{CallId, Request};
use hearthdb_protocol::service::LeaderContext;
use hearthdb_protocol::topology::Topology;
use std::collections::BTreeMap;
use std::time::Duration;

const READ_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
struct Peer {
    /// The read in flight, and when it was sent.
    read: Option<(CallId, Instant)>,
    /// The oldest response whose control sequence this directory has not reached, and when its read was sent.
    unreached_report: Option<(u64, Instant)>,
    /// This directory holds all that the peer held at this time.
    reached_time: Option<Instant>,
}

#[derive(Default)]
pub struct Peers {
    peers: BTreeMap<RegionId, Peer>,
}

impl Peers {
    pub fn send_reads(&mut self, context: &mut dyn LeaderContext, history_number: u64) {
        let local_region = context.get_shard().region;
        for region in context.get_topology().regions.iter().filter(|region| region.id != local_region) {
            self.peers.entry(region.id).or_default();
        }
        self.peers.retain(|region, _| !context.get_topology().is_region_removed(*region));
        for (region, peer) in self.peers.iter_mut().filter(|(_, peer)| peer.read.is_none()) {
            let send_time = context.get_time();
            let request = Request::Directory(DirectoryRequest::GetPosition { history_number });
            peer.read = Some((context.start_call(ShardId::for_directory(*region), request, READ_TIMEOUT), send_time));
        }
    }

    /// Returns the peer's region, or `None` if `call` is not a read. A failed read has no `control_sequence`.
    pub fn finish_read(&mut self, call: CallId, control_sequence: Option<u64>) -> Option<RegionId> {
        self.peers.iter_mut().find_map(|(region, peer)| {
            let (_, send_time) = peer.read.take_if(|(read_call, _)| *read_call == call)?;
            peer.unreached_report = peer.unreached_report.or(control_sequence.map(|sequence| (sequence, send_time)));
            Some(*region)
        })
    }

    /// Discards the reports of the previous history, whose sequence numbers may never be reached.
    pub fn discard_unreached_reports(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.unreached_report = None);
    }

    pub fn record_applied_sequence(&mut self, control_sequence: u64) {
        for peer in self.peers.values_mut() {
            if let Some((_, send_time)) = peer.unreached_report.take_if(|(sequence, _)| *sequence <= control_sequence) {
                peer.reached_time = Some(send_time);
            }
        }
    }

    /// `local_region`, if any, counts as read `now`, so the caller must have its own term confirmed.
    pub fn get_proof_age(&self, topology: &Topology, local_region: Option<RegionId>, now: Instant) -> Option<Duration> {
        let get_reached_time =
            |region| if Some(region) == local_region { Some(now) } else { self.peers.get(&region)?.reached_time };
        Some(now - find_majority_value(topology, get_reached_time)??)
    }
}
