//! Arms a crash at one step in the replication of a move's segment, and restarts the nodes afterwards.

use super::Injector;
use crate::network::{MILLISECOND, SECOND};
use crate::world::{SEGMENT_STEP_COUNTERS, SegmentCrash};

const ARMED_DURATION: u64 = 4 * SECOND;

impl Injector {
    /// Returns false if no node has reached the step in time.
    pub(super) async fn crash_at_segment_step(&self) -> bool {
        let simulation = &*self.simulation;
        if simulation.get_world().segment_crash.is_some() {
            return false;
        }
        let step_index = simulation.draw_number(0..SEGMENT_STEP_COUNTERS.len() as u64) as usize;
        let (is_power_loss, includes_group) = (simulation.draw_bool(0.6), simulation.draw_bool(0.3));
        simulation.get_world().segment_crash = Some(SegmentCrash::Armed { step_index, is_power_loss, includes_group });
        let deadline = self.end_time.min(simulation.get_time() + ARMED_DURATION);
        let is_armed = || matches!(simulation.get_world().segment_crash, Some(SegmentCrash::Armed { .. }));
        while is_armed() && simulation.get_time() < deadline {
            simulation.sleep_for(20 * MILLISECOND).await;
        }
        let Some(SegmentCrash::Triggered { nodes }) = simulation.get_world().segment_crash.take() else { return false };
        simulation.count_event(format!("CrashAfter:{}", SEGMENT_STEP_COUNTERS[step_index]));
        self.wait_for_fault_duration().await;
        nodes.into_iter().for_each(|node| simulation.get_world().start_process(node));
        true
    }
}
