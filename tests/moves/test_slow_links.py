# mypy: disable-error-code="no-any-return"
"""Checks requests and moves on delayed, slow and cut links between nodes."""

import asyncio
import contextlib
import itertools
import os
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest

from documents import get_time
from faults.disk_faults import ManagedNode
from faults.network import ProxiedNetwork
from harness import PASSWORD, REGIONS, Cluster, poll_until, require_condition
from outcomes import Failure, capture_status, is_rejection
from scenarios.catalog_nodes import ADDED_REGIONS

DOCUMENT_COUNT = 100
# Longer than the interval after which a front resends a request, and shorter than the TCP timeout between nodes.
REPLY_DELAY_S = 1.4
# The time in which the stores of a restarted region balance their leaders.
LEADER_BALANCING_S = 5
LINK_BYTES_PER_SECOND = 2_000_000
ENTRY_COUNT, ENTRY_BYTES = 120, 100_000
# The updated entries amount to a quarter of LINK_BYTES_PER_SECOND.
UPDATE_INTERVAL_S = 0.2
# Five times the duration of one copy.
MOVE_TIMEOUT_S = 30


class RateLimitedNetwork(ProxiedNetwork):
    """All connections from one region to another share `bytes_per_second`."""

    def __init__(self, cluster: Cluster, bytes_per_second: float) -> None:
        self.bytes_per_second = bytes_per_second
        self.send_times: dict[tuple[str, str], float] = {}
        super().__init__(cluster)

    async def copy_stream(
        self, sender: str, receiver: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        link = self.get_region(sender), self.get_region(receiver)
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 15):
                if link[0] != link[1]:
                    start_time = max(self.send_times.get(link, 0), time.monotonic() - 0.01)
                    self.send_times[link] = start_time + len(data) / self.bytes_per_second
                    await asyncio.sleep(self.send_times[link] - time.monotonic())
                writer.write(data)
                await writer.drain()


def get_front_name(cluster: Cluster, region: str) -> str:
    return next(node.name for node in cluster.list_nodes() if (node.role, node.region) == ("front", region))


def get_leader_name(cluster: Cluster, database_name: str) -> str:
    home = cluster.client.admin.command("describeDatabase", database_name)
    shards = cluster.client.admin.command("describeRegion", home["region"])["shards"]
    return next(shard["leader"] for shard in shards if shard["id"] == home["shard"])


def run_with_delayed_reply(
    network: ProxiedNetwork, front: str, leader: str, send_request: Callable[[], object], reply_delay_s: float
) -> None:
    """Delay the leader's reply by `reply_delay_s`, and hold the front's later messages until `heal_links`."""
    with ThreadPoolExecutor() as executor:
        network.is_cut = lambda sender, receiver: (sender, receiver) == (leader, front)
        result = executor.submit(send_request)
        time.sleep(reply_delay_s / 2)
        network.is_cut = lambda sender, receiver: {sender, receiver} == {leader, front}
        time.sleep(reply_delay_s / 2)
        network.is_cut = lambda sender, receiver: (sender, receiver) == (front, leader)
        result.result()


def run_repeated_index_creation(cluster: Cluster, reply_delay_s: float, is_rejected: bool = False) -> None:
    network = ProxiedNetwork(cluster)
    time.sleep(LEADER_BALANCING_S)
    events, remote_events = cluster.create_named_database().events, cluster.connect_client(REGIONS[1]).user_a.events
    remote_events.create_index("date", name="ttl", expireAfterSeconds=86_400 if is_rejected else 3600)

    def create_ttl_index() -> None:
        status = capture_status(remote_events.create_index, "date", name="ttl", expireAfterSeconds=3600)
        is_expected = is_rejection(status) if is_rejected else status == "ok"
        require_condition(is_expected, f"createIndexes has a known outcome, but status={status}")

    front, leader = get_front_name(cluster, REGIONS[1]), get_leader_name(cluster, "user_a")
    run_with_delayed_reply(network, front, leader, create_ttl_index, reply_delay_s)
    events.drop_index("ttl")
    events.insert_many([{"date": get_time(-7200)} for _ in range(DOCUMENT_COUNT)])
    require_condition(events.count_documents({}) == DOCUMENT_COUNT, "the documents are stored")
    network.heal_links()
    time.sleep(2)
    document_count, index_names = events.count_documents({}), list(events.index_information())
    is_correct = document_count == DOCUMENT_COUNT and "ttl" not in index_names
    assert is_correct, f"{document_count} of {DOCUMENT_COUNT} documents remain, index_names={index_names}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("reply_delay_s", [REPLY_DELAY_S, REPLY_DELAY_S / 3], ids=["trigger", "control"])
def test_delayed_duplicate_of_create_indexes(small_cluster: Cluster, reply_delay_s: float) -> None:
    """An acknowledged createIndexes does not run again after a later dropIndexes.

    Control: the index stays dropped if the reply arrives before the front resends the request.
    """
    run_repeated_index_creation(small_cluster, reply_delay_s)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("reply_delay_s", [REPLY_DELAY_S, REPLY_DELAY_S / 3], ids=["trigger", "control"])
def test_delayed_duplicate_of_rejected_create_indexes(small_cluster: Cluster, reply_delay_s: float) -> None:
    """A createIndexes that failed with IndexOptionsConflict does not take effect after a later dropIndexes.

    Control: the rejected index is not created if the reply arrives before the front resends the request.
    """
    run_repeated_index_creation(small_cluster, reply_delay_s, is_rejected=True)


def start_move_over_slow_link(cluster: Cluster) -> None:
    RateLimitedNetwork(cluster, LINK_BYTES_PER_SECOND)
    time.sleep(LEADER_BALANCING_S)
    entries = cluster.create_named_database().entries
    entries.insert_many([{"_id": index, "body": os.urandom(ENTRY_BYTES)} for index in range(ENTRY_COUNT)])
    cluster.client.admin.command("moveDatabase", "user_a", toRegion=REGIONS[1], wait=False)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("updated_entry_count", [ENTRY_COUNT, 1], ids=["trigger", "control"])
def test_move_with_updates_over_slow_link(small_cluster: Cluster, updated_entry_count: int) -> None:
    """A move finishes if the database changes at a quarter of the rate of the link between the regions.

    Control: the move finishes if all updates change one document.
    """
    start_move_over_slow_link(small_cluster)
    entries, admin = small_cluster.client.user_a.entries, small_cluster.client.admin
    entry_ids, start_time = itertools.cycle(range(updated_entry_count)), time.monotonic()
    with ThreadPoolExecutor() as executor:
        has_ended = executor.submit(poll_until, lambda: not admin.command("listMoves")["moves"], MOVE_TIMEOUT_S, 0.5)
        while not has_ended.done():
            entries.update_one({"_id": next(entry_ids)}, {"$inc": {"view_count": 1}})
            time.sleep(UPDATE_INTERVAL_S)
        has_ended.result()
    region = admin.command("describeDatabase", "user_a")["region"]
    reasons = [move["reason"] for move in admin.command("listMoves")["moves"]]
    assert region == REGIONS[1], f"after {time.monotonic() - start_time:.0f} s region={region}, reasons={reasons}"


@pytest.mark.cluster_settings(region_count=3, arguments=("--stores", "1"))
@pytest.mark.parametrize(
    "has_remaining_link", [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)]
)
def test_revocation_in_partial_partition(small_cluster: Cluster, has_remaining_link: bool) -> None:
    """Four connected regions of five, with a catalog quorum, acknowledge dropUser while the fifth reaches only one.

    Control: They acknowledge dropUser if the region of the catalog's leader reaches no other region.
    """
    for region in ADDED_REGIONS:
        small_cluster.run_cli("cluster", "add-region", region)
    network = ProxiedNetwork(small_cluster)
    small_cluster.client.admin.command("createUser", "ada", pwd=PASSWORD, roles=[])
    catalog_nodes = [ManagedNode(small_cluster, name) for name, node in network.nodes.items() if node.role == "catalog"]
    leaders = [node.name for node in catalog_nodes if node.read_metric("hearthdb_catalog_users")]
    require_condition(len(leaders) == 1, f"the catalog has one leader, but leaders={leaders}")
    leader_region = network.get_region(leaders[0])
    neighbor_region = next(region for region in REGIONS if region != leader_region)
    connected_regions = {leader_region, neighbor_region} if has_remaining_link else {leader_region}

    def is_link_cut(sender: str, receiver: str) -> bool:
        regions = {network.get_region(sender), network.get_region(receiver)}
        return leader_region in regions and not regions <= connected_regions

    # The region of this front has links to all regions that serve, and to the leader if `has_remaining_link`.
    admin = small_cluster.connect_client(neighbor_region, socketTimeoutMS=5000).admin
    network.is_cut = is_link_cut
    statuses = []

    def drop_user() -> bool:
        statuses.append(capture_status(admin.command, "dropUser", "ada"))
        return statuses[-1] == "ok" or is_rejection(statuses[-1], "not found")

    start_time = time.monotonic()
    is_acknowledged = poll_until(drop_user, 19)
    assert is_acknowledged, f"after {time.monotonic() - start_time:.0f} s dropUser gives {statuses[-1]}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=2)
@pytest.mark.parametrize("has_early_login", [True, False], ids=["trigger", "control"])
def test_login_before_user_creation(small_cluster: Cluster, has_early_login: bool) -> None:
    """The delayed answer to a login that preceded createUser does not revoke the connections of the new user.

    Control: the connections of the new user stay valid with the same delay and no earlier login.
    """
    network, front = ProxiedNetwork(small_cluster), get_front_name(small_cluster, REGIONS[0])
    time.sleep(LEADER_BALANCING_S)
    admin = small_cluster.connect_client(REGIONS[1]).admin
    admin.command("createDatabase", "user_a", region=REGIONS[0])
    small_cluster.client.user_a.entries.insert_one({})
    early_client, client = (small_cluster.connect_client(username="ada", password=PASSWORD) for _ in range(2))
    with ThreadPoolExecutor() as executor:
        network.is_cut = lambda sender, receiver: network.nodes[sender].role == "catalog" and receiver == front
        if has_early_login:
            executor.submit(capture_status, early_client.user_a.entries.find_one)
        time.sleep(0.2)
        admin.command("createUser", "ada", pwd=PASSWORD, roles=[{"role": "readWrite", "db": "user_a"}])
        time.sleep(0.2)
        client.user_a.entries.insert_one({})
        network.heal_links()
    time.sleep(0.5)
    status = capture_status(client.user_a.entries.insert_one, {})
    assert status == "ok", f"the second insert of the new user gives {status}"


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize(
    ("new_password", "expected_code"), [("new-password", 6), (PASSWORD, 133)], ids=["trigger", "control"]
)
def test_new_password_in_isolated_region(small_cluster: Cluster, new_password: str, expected_code: int) -> None:
    """A front without a revocation proof rejects a changed password with 6, and does not report it as wrong.

    Control: that front rejects an unchanged password with 133.
    """
    small_cluster.create_named_database()
    small_cluster.create_user("ada", "read", "user_a")
    small_cluster.connect_client(REGIONS[2], username="ada", password=PASSWORD).user_a.entries.find_one()
    small_cluster.run_cli("cluster", "isolate", REGIONS[2])
    time.sleep(10)
    small_cluster.client.admin.command("updateUser", "ada", pwd=new_password)
    time.sleep(5)
    client = small_cluster.connect_client(REGIONS[2], username="ada", password=new_password)
    status = capture_status(client.user_a.entries.find_one)
    assert isinstance(status, Failure) and status.code == expected_code, f"the current password gives {status}"
