//! The value of the `cluster-view` file.

use hearthdb_base::{NodeId, RegionId};
use hearthdb_placement::stored::{StoredNode, StoredShard, StoredShardId, StoredStore};
use hearthdb_protocol::region_map::{RegionMap, Versioned};
use hearthdb_protocol::topology::{RegionDescriptor, Topology};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct StoredView {
    topology_version: u64,
    catalog_nodes: Vec<StoredNode>,
    /// The id, the name and the stores of each region. A removed one has no stores.
    regions: Vec<(u16, String, Vec<StoredNode>)>,
    map_version: u64,
    /// Here and in `shards`: the id, the version of the map in which the record changed, and the record.
    stores: Vec<(u64, u64, StoredStore)>,
    shards: Vec<(StoredShardId, u64, StoredShard)>,
}

fn convert_items<T, U: From<T>>(items: Vec<T>) -> Vec<U> {
    items.into_iter().map(U::from).collect()
}

impl StoredView {
    pub fn new(Topology { version, catalog_nodes, regions, removed_regions, .. }: Topology, map: RegionMap) -> Self {
        let store_region = |RegionDescriptor { id, name, stores }| (id.0, name, convert_items(stores));
        Self {
            topology_version: version,
            catalog_nodes: convert_items(catalog_nodes),
            regions: regions.into_iter().chain(removed_regions).map(store_region).collect(),
            map_version: map.version,
            stores: map.stores.into_iter().map(|(id, entry)| (id.0, entry.version, entry.record.into())).collect(),
            shards: map.shards.into_iter().map(|(id, entry)| (id.into(), entry.version, entry.record.into())).collect(),
        }
    }

    pub fn into_view(self) -> (Topology, RegionMap) {
        let load_region =
            |(id, name, stores)| RegionDescriptor { id: RegionId(id), name, stores: convert_items(stores) };
        let (removed_regions, regions) =
            self.regions.into_iter().map(load_region).partition(|region| region.stores.is_empty());
        let topology = Topology {
            version: self.topology_version,
            catalog_nodes: convert_items(self.catalog_nodes),
            regions,
            removed_regions,
            ..Topology::default()
        };
        let stores = self.stores.into_iter();
        let stores = stores.map(|(id, version, store)| (NodeId(id), Versioned { version, record: store.into() }));
        let shards = self.shards.into_iter();
        let shards = shards.map(|(id, version, shard)| (id.into(), Versioned { version, record: shard.into() }));
        (
            topology,
            RegionMap {
                bootstrap_id: None,
                version: self.map_version,
                stores: stores.collect(),
                shards: shards.collect(),
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use hearthdb_base::ShardId;
    use hearthdb_protocol::region_map::{ShardRecord, StoreRecord};
    use hearthdb_protocol::topology::{NodeDescriptor, NodeRole};

    #[test]
    fn match_the_golden_bytes() {
        let build_node = |role| {
            let [name, region, zone, peer_address] = ["n", "r", "z", "a"].map(str::to_owned);
            NodeDescriptor { name, role, region, zone, peer_address }
        };
        let region =
            RegionDescriptor { id: RegionId(1), name: "r".to_owned(), stores: vec![build_node(NodeRole::Store)] };
        let topology = Topology {
            version: 2,
            catalog_nodes: vec![build_node(NodeRole::Catalog)],
            regions: vec![region],
            ..Topology::default()
        };
        let store = StoreRecord { node: build_node(NodeRole::Store), is_decommissioned: false };
        let shard = ShardRecord { target: [NodeId(4)][..].into(), ..ShardRecord::default() };
        let map = RegionMap {
            bootstrap_id: None,
            version: 7,
            stores: [(NodeId(4), Versioned { version: 5, record: store })].into(),
            shards: [(ShardId::for_placement(RegionId(1)), Versioned { version: 6, record: shard })].into(),
        };
        let expected = [
            &b"\x02\x01\x01n\x02\x01r\x01z\x01a"[..],
            b"\x01\x01\x01r\x01\x01n\x01\x01r\x01z\x01a",
            b"\x07\x01\x04\x05\x01n\x01\x01r\x01z\x01a\x00",
            &[1, 1, 1, 0, 6, 1, 4, 0, 0, 0, 0],
        ]
        .concat();
        assert_eq!(postcard::to_stdvec(&StoredView::new(topology.clone(), map.clone())).unwrap(), expected);
        assert_eq!(postcard::from_bytes::<StoredView>(&expected).unwrap().into_view(), (topology, map));
    }
}
