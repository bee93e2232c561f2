//! Builds the state machine of each role from the configuration.

use crate::config::{KeyError, Membership, NodeConfig};
use hearthdb_front::{FrontSettings, FrontWorker, SharedState};
use hearthdb_protocol::topology::NodeRole;
use hearthdb_runtime::WorkerFactory;
use std::num::NonZeroU8;
use std::sync::Arc;

pub fn create_worker_factory(
    config: &NodeConfig,
    membership: Membership,
    _worker_count: NonZeroU8,
) -> Result<WorkerFactory, KeyError> {
    match membership.node.role {
        NodeRole::Front => Ok(create_front_factory(config, membership)),
        NodeRole::Store | NodeRole::Catalog => Err(KeyError::new("name", "this build has no store worker")),
    }
}

fn create_front_factory(config: &NodeConfig, Membership { node, region, topology }: Membership) -> WorkerFactory {
    let (limits, options) = (config.limits.clone(), config.front.clone());
    let shared = SharedState::new(FrontSettings { node_name: node.name, region, topology, limits, options });
    Arc::new(move |context| Ok(Box::new(FrontWorker::new(shared.clone(), context))))
}
