//! Runs `hearthdb init` on a machine that no fault affects, and sometimes interrupts and repeats it.

use crate::executor::Simulation;
use crate::network::{MILLISECOND, SECOND};
use hearthdb_store::{InitError, InitRequest};
use std::cell::RefCell;
use std::rc::Rc;

const INTERRUPTION_PROBABILITY: f64 = 0.3;
/// Exceeds the duration of all faults, during which a node may not respond.
const INIT_TIMEOUT: u64 = 120 * SECOND;

pub async fn run_init(simulation: &Simulation, request: InitRequest) {
    let mut is_repetition = false;
    loop {
        let is_interrupted = simulation.draw_bool(INTERRUPTION_PROBABILITY);
        let duration = if is_interrupted { simulation.draw_number(0..3 * SECOND) } else { INIT_TIMEOUT };
        let (result, deadline) = (Rc::new(RefCell::new(None)), simulation.get_time() + duration);
        let shared_result = result.clone();
        let handle_result = Box::new(move |value| *shared_result.borrow_mut() = Some(value));
        let machine = simulation.get_world().start_initializer(request.clone(), handle_result);
        while result.borrow().is_none() && simulation.get_time() < deadline {
            simulation.sleep_for(20 * MILLISECOND).await;
        }
        simulation.get_world().kill_process(machine, false);
        match result.take() {
            Some(Ok(())) => return,
            Some(Err(InitError::AlreadyInitialized(_))) if is_repetition => return,
            None if is_interrupted => simulation.count_event("InterruptedInit"),
            result => panic!("init failed: request={request:?} result={result:?}"),
        }
        is_repetition = true;
    }
}
