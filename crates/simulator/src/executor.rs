//! Runs clients and fault scripts as asynchronous tasks in virtual time.

use crate::history::History;
use crate::layout::choose_value;
use crate::network::{NodeIndex, SimulationEvent};
use crate::world::World;
use hearthdb_client::scram::KeyCache;
use hearthdb_protocol::topology::NodeRole;
use rand::Rng;
use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

/// Far above what any seed needs; only a busy loop reaches it.
const MAX_EVENT_COUNT: u64 = 30_000_000;

type Task = Pin<Box<dyn Future<Output = ()>>>;

pub struct Simulation {
    world: RefCell<World>,
    pub history: RefCell<History>,
    /// Shared by the drivers of each user, because key derivation is slow.
    pub key_caches: RefCell<BTreeMap<String, KeyCache>>,
    new_tasks: RefCell<Vec<Task>>,
    current_task: Cell<usize>,
    unfinished_task_count: Cell<usize>,
}

impl Simulation {
    pub fn new(world: World) -> Rc<Self> {
        Rc::new(Self {
            world: RefCell::new(world),
            history: RefCell::default(),
            key_caches: RefCell::default(),
            new_tasks: RefCell::default(),
            current_task: Cell::new(0),
            unfinished_task_count: Cell::new(0),
        })
    }

    pub fn spawn_task(&self, task: impl Future<Output = ()> + 'static) {
        self.unfinished_task_count.update(|count| count + 1);
        self.new_tasks.borrow_mut().push(Box::pin(task));
    }

    /// Starts a task that the run does not wait for. It must never finish.
    pub fn spawn_monitor(&self, task: impl Future<Output = ()> + 'static) {
        self.new_tasks.borrow_mut().push(Box::pin(task));
    }

    /// Handles events until every task has finished.
    pub fn run_tasks(&self) {
        let mut tasks: Vec<Option<Task>> = Vec::new();
        while self.unfinished_task_count.get() > 0 {
            for task in self.new_tasks.take() {
                self.schedule_poll(self.get_time(), tasks.len());
                tasks.push(Some(task));
            }
            assert!(self.get_world().network.event_count < MAX_EVENT_COUNT, "a node is in a busy loop");
            let Some(index) = self.get_world().handle_next_event() else { continue };
            self.current_task.set(index);
            let _span = tracing::error_span!("task", time = self.get_time(), index).entered();
            if tasks[index]
                .take_if(|task| task.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready())
                .is_some()
            {
                self.unfinished_task_count.update(|count| count - 1);
            }
        }
    }

    pub fn get_world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
    }

    pub fn get_time(&self) -> u64 {
        self.get_world().network.now
    }

    pub fn get_current_task(&self) -> usize {
        self.current_task.get()
    }

    pub fn get_unfinished_task_count(&self) -> usize {
        self.unfinished_task_count.get()
    }

    pub fn count_event(&self, name: impl Into<String>) {
        *self.history.borrow_mut().counts.entry(name.into()).or_default() += 1;
    }

    pub fn shift_clock(&self, node: NodeIndex, shift_ms: i64) {
        let (time, node) = (self.get_time(), &mut self.get_world().nodes[node]);
        node.machine.clock_offset_ms += shift_ms;
        if node.descriptor.role == NodeRole::Store {
            let mut history = self.history.borrow_mut();
            let stores = history.clock_changes.entry(node.descriptor.region.clone()).or_default();
            stores.entry(node.descriptor.name.clone()).or_default().push((time, node.machine.clock_offset_ms));
        }
    }

    pub fn draw_number(&self, range: Range<u64>) -> u64 {
        self.get_world().network.random.random_range(range)
    }

    pub fn draw_bytes(&self) -> [u8; 16] {
        self.get_world().network.random.random()
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.get_world().network.random.random_bool(probability)
    }

    pub fn choose_value<T: Copy>(&self, values: &[T]) -> T {
        choose_value(&mut self.get_world().network.random, values)
    }

    /// Calls `poll` whenever an event wakes this task, until it returns a value or `timeout` microseconds have passed.
    pub async fn wait_until<T>(&self, timeout: u64, mut poll: impl FnMut(&mut World) -> Option<T>) -> Option<T> {
        let deadline = self.get_time() + timeout;
        self.schedule_poll(deadline, self.current_task.get());
        std::future::poll_fn(|_| {
            let value = poll(&mut self.get_world());
            if value.is_some() || self.get_time() >= deadline { Poll::Ready(value) } else { Poll::Pending }
        })
        .await
    }

    pub async fn sleep_for(&self, micros: u64) {
        self.wait_until(micros, |_| None::<()>).await;
    }

    pub async fn sleep_up_to(&self, max_micros: u64) {
        self.sleep_for(self.draw_number(0..max_micros)).await;
    }

    fn schedule_poll(&self, time: u64, task: usize) {
        self.get_world().network.schedule_event(time, SimulationEvent::PollTask(task));
    }
}
