//! The stored forms of the types that also appear in messages. Those of private types are beside their definitions.

use super::{Layout, Row, define_enum_layout, define_struct_layout};
use hearthdb_base::{DatabaseId, RegionId, ShardId};
use hearthdb_protocol::catalog::{
    Change, CommandOrder, DatabaseDescription, Entry, EntryKey, FeedBatch, History, HistoryClaim, HistoryStart,
    PerFeed, Rejection, Reply, Role, RoleGrant, Route, Schema, SchemaFailure, ScramVerifier, SnapshotPosition, User,
    UserFieldVersions, UserId,
};
use hearthdb_protocol::data::{Home, SessionKey, TransactionId};
use hearthdb_protocol::dropped_sessions::{DroppedSessions, FilterBlock};
use hearthdb_protocol::lifecycle::MoveId;
use hearthdb_protocol::topology::{NodeDescriptor, NodeRole, RegionDescriptor, Topology};
use std::sync::Arc;

impl Row for FeedBatch {}
impl Row for SchemaFailure {}
/// The version that resolved a `SchemaFailure`.
impl Row for u64 {}
impl Row for Option<Arc<Topology>> {}

impl Row for Entry {
    const VERSION: u8 = 2;

    fn read_old_version(version: u8, input: &mut &[u8]) -> Option<Self> {
        Self::read(input).filter(|_| version == 1)
    }
}

impl Row for Vec<Change> {
    const VERSION: u8 = 2;

    fn read_old_version(version: u8, input: &mut &[u8]) -> Option<Self> {
        Self::read(input).filter(|_| version == 1)
    }
}

impl Row for History {
    const VERSION: u8 = 2;

    /// Version 1 has no nonces.
    fn read_old_version(version: u8, input: &mut &[u8]) -> Option<Self> {
        let build_start = |(number, sequences)| HistoryStart { number, sequences, nonce: 0 };
        let start = build_start(Layout::read(input)?);
        let earlier_starts = Vec::read(input)?.into_iter().map(build_start).collect();
        (version == 1).then_some(Self { start, earlier_starts })
    }
}

define_struct_layout!(DatabaseId { 0 });
define_struct_layout!(MoveId { 0 });
define_struct_layout!(RegionId { 0 });
define_struct_layout!(UserId { 0 });
define_struct_layout!(ShardId { region, index, worker });
define_struct_layout!(Home { shard, epoch });
define_struct_layout!(TransactionId { session, number });
define_struct_layout!(Route { database, home, schema });

define_struct_layout!(ScramVerifier { salt, iteration_count, stored_key, server_key });
define_enum_layout!(Role {
    0 => Read, 1 => ReadWrite, 2 => DbOwner, 3 => Root, 4 => UserAdmin, 5 => ClusterMonitor, 6 => Backup, 7 => Restore
});
define_struct_layout!(RoleGrant { role, database_pattern });
define_struct_layout!(User { id, name, revocation_count, verifier, roles, auto_create_region, field_versions });
define_struct_layout!(UserFieldVersions { verifier, roles, auto_create_region });

define_struct_layout!(Schema { version, collections });
define_struct_layout!(SchemaFailure { schema, adopted_version, failed_version, reason });

define_enum_layout!(NodeRole { 0 => Front, 1 => Store, 2 => Catalog });
define_struct_layout!(NodeDescriptor { name, role, region, zone, peer_address });
define_struct_layout!(RegionDescriptor { id, name, stores });

/// No published topology has version 0. That byte therefore marks the longer form, which cluster version 4 has added.
impl Layout for Topology {
    fn write(&self, output: &mut Vec<u8>) {
        let Self { version, catalog_nodes, regions, removed_regions, draining_regions, leaving_region } = self;
        let is_long =
            *version == 0 || !removed_regions.is_empty() || !draining_regions.is_empty() || leaving_region.is_some();
        if is_long {
            output.push(0);
            removed_regions.write(output);
            draining_regions.write(output);
            leaving_region.write(output);
        }
        version.write(output);
        catalog_nodes.write(output);
        regions.write(output);
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        let (removed_regions, (draining_regions, leaving_region)) = match input.strip_prefix(&[0]) {
            Some(remainder) => {
                *input = remainder;
                Layout::read(input)?
            }
            None => Default::default(),
        };
        let (version, (catalog_nodes, regions)) = Layout::read(input)?;
        Some(Self { version, catalog_nodes, regions, removed_regions, draining_regions, leaving_region })
    }
}

define_enum_layout!(EntryKey {
    0 => Route(name),
    1 => User(name),
    2 => Schema(name),
    3 => Topology,
    4 => FencedShards,
    5 => DeferredDropCount(shard),
    6 => DeferredDrop(shard, index),
    7 => Archives,
    8 => FormerArchives,
    9 => ArchiveOwner,
});
define_struct_layout!(hearthdb_protocol::archive::RegionArchive { region, url, retention_seconds });
define_struct_layout!(Change { key, entry, names_sequence });
define_struct_layout!(FeedBatch { previous_sequence, last_sequence, changes });
define_struct_layout!(SnapshotPosition { min_sequence, max_sequence, last_user_change_sequence });

define_struct_layout!(HistoryStart { number, sequences, nonce });
define_struct_layout!(History { start, earlier_starts });
define_struct_layout!(HistoryClaim { number, nonce });

define_struct_layout!(CommandOrder { position, is_reserved; skips_reservation });
define_struct_layout!(Rejection { code, message });
define_enum_layout!(Reply {
    0 => Done,
    1 => Database(description),
    2 => MovePending { move_id, database },
    3 => SchemaVersion(version),
    4 => Resubmit(order),
    else _
});

define_struct_layout!(FilterBlock { max_number, bits });

/// Must be the last value of its row, because an empty filter is omitted.
impl Layout for DroppedSessions {
    fn write(&self, output: &mut Vec<u8>) {
        let Self { latest, filter } = self;
        latest.write(output);
        if !filter.is_empty() {
            filter.write(output);
        }
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        let latest = Layout::read(input)?;
        if input.is_empty() {
            return Some(Self { latest, ..Self::default() });
        }
        Some(Self { latest, filter: Layout::read(input)? }).filter(|sessions| !sessions.filter.is_empty())
    }
}

impl Layout for SessionKey {
    fn write(&self, output: &mut Vec<u8>) {
        output.extend(self.0);
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        input.split_off(..size_of::<Self>())?.try_into().ok().map(Self)
    }
}

/// Tag 1 is a user without field versions, and occurs only in format version 1.
impl Layout for Entry {
    fn write(&self, output: &mut Vec<u8>) {
        fn write_variant(output: &mut Vec<u8>, tag: u8, value: &impl Layout) {
            output.push(tag);
            value.write(output);
        }
        match self {
            Self::Route(route) => write_variant(output, 0, route),
            Self::Schema(schema) => write_variant(output, 2, schema),
            Self::Topology(topology) => write_variant(output, 3, topology),
            Self::User(user) => write_variant(output, 4, user),
            Self::FencedShards(shards) => write_variant(output, 5, shards),
            Self::DeferredDropCount(count) => write_variant(output, 6, count),
            Self::DeferredDrop(database, home) => write_variant(output, 7, &(*database, *home)),
            Self::Archives(archives) => write_variant(output, 8, archives),
            Self::ArchiveOwner(nonces) => write_variant(output, 9, nonces),
        }
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        match u8::read(input)? {
            0 => Layout::read(input).map(Self::Route),
            1 => read_user_of_version_1(input).map(Arc::new).map(Self::User),
            2 => Layout::read(input).map(Self::Schema),
            3 => Layout::read(input).map(Self::Topology),
            4 => Layout::read(input).map(Self::User),
            5 => Layout::read(input).map(Self::FencedShards),
            6 => Layout::read(input).map(Self::DeferredDropCount),
            7 => Layout::read(input).map(|(database, home)| Self::DeferredDrop(database, home)),
            8 => Layout::read(input).map(Self::Archives),
            9 => Layout::read(input).map(Self::ArchiveOwner),
            _ => None,
        }
    }
}

/// The last revocation counts as having set every field.
fn read_user_of_version_1(input: &mut &[u8]) -> Option<User> {
    let (((id, name), revocation_count), ((verifier, roles), auto_create_region)) = Layout::read(input)?;
    let field_versions =
        UserFieldVersions { verifier: revocation_count, roles: revocation_count, auto_create_region: revocation_count };
    Some(User { id, name, revocation_count, verifier, roles, auto_create_region, field_versions })
}

/// The status comes from the database's home and is never stored. A zero byte takes its position.
impl Layout for DatabaseDescription {
    fn write(&self, output: &mut Vec<u8>) {
        self.name.write(output);
        self.route.write(output);
        self.region.write(output);
        self.moving_to.write(output);
        output.push(0);
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        let ((name, route), (region, moving_to)) = Layout::read(input)?;
        (u8::read(input)? == 0).then_some(Self { name, route, region, moving_to, status: None, archives: Vec::new() })
    }
}

impl<T: Layout> Layout for PerFeed<T> {
    fn write(&self, output: &mut Vec<u8>) {
        self.control.write(output);
        self.names.write(output);
    }

    fn read(input: &mut &[u8]) -> Option<Self> {
        Layout::read(input).map(|(control, names)| Self { control, names })
    }
}
