"""Checks requests and moves on slow and cut links between regions."""

import asyncio
import contextlib
import secrets
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo.collection import Collection

from control import find_catalog_leader
from faults.network import ProxiedNetwork
from harness import PASSWORD, REGIONS, Cluster, Document, assert_promise, poll_until, require_condition
from outcomes import capture_status

SLOW_REGION = REGIONS[2]
# About what one TCP connection carries at a round trip of 150 ms and a loss rate of 0.1%.
CONNECTION_BYTES_PER_SECOND = 400_000
# The larger backlog takes about 3 s at that rate.
RECOVERY_TIMEOUT_S = 45
# Longer than the lifetime of a revocation proof.
MIN_PARTITION_S = 10
OUTAGE_DETECTION_S = 10
LEADER_BALANCING_S = 5
# Twice the longest documented wait of a move that cannot finish.
MOVE_TIMEOUT_S = 40


class SlowInboundNetwork(ProxiedNetwork):
    """With `is_slow`, each connection carries at most `bytes_per_second` into `SLOW_REGION`."""

    is_slow = False
    bytes_per_second = CONNECTION_BYTES_PER_SECOND
    limited_byte_count = 0

    async def copy_stream(
        self, sender: str, receiver: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        is_inbound = self.get_region(sender) != self.get_region(receiver) == SLOW_REGION
        send_time = 0.0
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 13):
                if is_inbound and self.is_slow:
                    send_time = max(send_time, time.monotonic() - 0.01) + len(data) / self.bytes_per_second
                    self.limited_byte_count += len(data)
                    await asyncio.sleep(send_time - time.monotonic())
                writer.write(data)
                await writer.drain()


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("revocation_count", [6000, 1000], ids=["trigger", "control"])
def test_region_serves_after_a_partition_on_a_slow_link(small_cluster: Cluster, revocation_count: int) -> None:
    """A region that has missed about 1 MB of revocations serves its own databases again once its link works.

    Control: the same link, and a sixth of the revocations.
    """
    network, admin = SlowInboundNetwork(small_cluster), small_cluster.client.admin
    entries = small_cluster.create_database(SLOW_REGION).entries
    entries.insert_one({})
    admin.command("createUser", "template", pwd=PASSWORD, roles=[])
    credentials = admin.command("usersInfo", "template", showCredentials=True)["users"][0]["credentials"]
    roles = {f"user_{index}": [{"role": "readWrite", "db": f"user_{index}"}] for index in range(revocation_count)}
    users = [{"user": name, "credentials": credentials, "roles": user_roles} for name, user_roles in roles.items()]
    require_condition(admin.command("createUsers", users)["n"] == revocation_count, "all users are created")

    def get_directory_lag() -> dict[str, int]:
        regions = admin.command("describeCatalog")["regions"]
        return dict(next(region["lag"] for region in regions if region["name"] == SLOW_REGION))

    require_condition(poll_until(lambda: not any(get_directory_lag().values()), 30), "the directory has all users")
    small_cluster.isolate_target(SLOW_REGION)
    heal_time = time.monotonic() + MIN_PARTITION_S
    with ThreadPoolExecutor(190) as executor:
        list(executor.map(lambda name: admin.command("revokeRolesFromUser", name, roles=roles[name]), roles))
    time.sleep(max(heal_time - time.monotonic(), 0))
    network.is_slow = True
    small_cluster.heal_network()

    is_serving = poll_until(lambda: capture_status(entries.find_one) == "ok", RECOVERY_TIMEOUT_S, 0.5)
    description = (
        f"{RECOVERY_TIMEOUT_S} s after the partition a local read gives {capture_status(entries.find_one)}; "
        f"lag={get_directory_lag()}, although the region has received {network.limited_byte_count >> 20} MiB"
    )
    network.is_slow = False
    require_condition(poll_until(lambda: capture_status(entries.find_one) == "ok", 30), "a fast link ends the outage")
    assert_promise(is_serving, description)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("queued_move_count", [1100, 100], ids=["trigger", "control"])
def test_waiting_move_during_a_wave_on_a_cut_link(small_cluster: Cluster, queued_move_count: int) -> None:
    """A waiting move whose source alone cannot reach the target fails with 133, also behind a wave of queued moves.

    Control: the wave is smaller than the 1,024 moves that run at once.
    """
    network = ProxiedNetwork(small_cluster)
    time.sleep(LEADER_BALANCING_S)
    leader_region = network.get_region(find_catalog_leader(small_cluster))
    source_region, target_region = (region for region in REGIONS if region != leader_region)
    admin = small_cluster.connect_client(leader_region).admin
    wave_names = [f"user_{index}" for index in range(queued_move_count)]
    reply = admin.command("createDatabases", [*wave_names, "traveller"], region=source_region)
    require_condition(not reply["errors"], "all databases are created")
    network.cut_regions(source_region, target_region)
    time.sleep(OUTAGE_DETECTION_S)
    regions = admin.command("describeCatalog")["regions"]
    require_condition(all(region["isReachable"] for region in regions), "the catalog's leader reaches every region")
    reply = admin.command("moveDatabases", wave_names, toRegion=target_region, wait=False)
    require_condition(not reply["errors"], "the wave is queued")

    waiting_admin = small_cluster.connect_client(leader_region, socketTimeoutMS=MOVE_TIMEOUT_S * 1000).admin
    status = capture_status(waiting_admin.command, "moveDatabase", "traveller", toRegion=target_region)
    moves = admin.command("listMoves", prefix="traveller")["moves"]
    assert_promise(getattr(status, "code", None) == 133, f"within {MOVE_TIMEOUT_S} s: status={status}, moves={moves}")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("has_stale_route", [True, False], ids=["trigger", "control"])
def test_write_redirected_to_a_cut_off_region(small_cluster: Cluster, has_stale_route: bool) -> None:
    """A write that is sent long after its home was cut off gets 133, also through a front that has the previous home.

    Control: the front has read the database since its move.
    """
    entries = small_cluster.create_named_database().entries
    entries.insert_one({})
    small_cluster.connect_client(REGIONS[1]).admin.command("moveDatabase", entries.database.name, toRegion=REGIONS[2])
    if not has_stale_route:
        entries.find_one()
    small_cluster.isolate_target(REGIONS[2])
    time.sleep(OUTAGE_DETECTION_S)
    status = capture_status(entries.insert_one, {})
    assert_promise(getattr(status, "code", None) == 133, f"status={status}")


def heal_onto_slow_link(cluster: Cluster, schema_count: int, bytes_per_second: int) -> Collection[Document]:
    """Makes `SLOW_REGION` miss `schema_count` schemas of 400 KB, and returns a collection of that region."""
    network, admin = SlowInboundNetwork(cluster), cluster.client.admin
    entries = cluster.create_database(SLOW_REGION).entries
    entries.insert_one({})
    cluster.isolate_target(SLOW_REGION)
    time.sleep(MIN_PARTITION_S)
    for index in range(schema_count):
        validator = {"note": {"$ne": secrets.token_hex(200_000)}}
        admin.command("applySchema", f"schema_{index}", collections={"entries": {"validator": validator}})
    network.is_slow, network.bytes_per_second = True, bytes_per_second
    cluster.heal_network()
    return entries


def wait_for_catch_up(cluster: Cluster, entries: Collection[Document]) -> bool:
    def has_caught_up() -> bool:
        regions = cluster.client.admin.command("describeCatalog")["regions"]
        return all(not any(region["lag"].values()) for region in regions) and capture_status(entries.find_one) == "ok"

    return poll_until(has_caught_up, 120, 0.5)


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
def test_region_loads_large_schemas_on_a_very_slow_link(small_cluster: Cluster) -> None:
    """A region that has missed three schemas of 400 KB serves again at 50 KB/s, where one of them takes 8 s."""
    assert wait_for_catch_up(small_cluster, heal_onto_slow_link(small_cluster, 3, 50_000))


@pytest.mark.slow
@pytest.mark.known_issue("A link between regions carries less than about 22 KB/s")
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("bytes_per_second", [15_000, 50_000], ids=["trigger", "control"])
def test_region_loads_a_schema_below_the_segment_rate(small_cluster: Cluster, bytes_per_second: int) -> None:
    """A region that has missed one schema of 400 KB serves again at 15 KB/s, where it takes 27 s.

    Control: a segment of 64 KiB arrives within the 3 s after which its connection is closed.
    """
    entries = heal_onto_slow_link(small_cluster, 1, bytes_per_second)
    assert_promise(wait_for_catch_up(small_cluster, entries), f"a local read gives {capture_status(entries.find_one)}")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("schema_count", [6, 0], ids=["trigger", "control"])
def test_user_commands_beside_a_lagging_region(small_cluster: Cluster, schema_count: int) -> None:
    """The other regions drop users and apply schemas while one region, which responds, catches up at 50 KB/s.

    Control: the same link, and nothing to catch up.
    """
    heal_onto_slow_link(small_cluster, schema_count, 50_000)
    admin = small_cluster.client.admin
    admin.command("createUser", "reader", pwd=PASSWORD, roles=[])

    def is_region_reachable() -> bool:
        return all(region["isReachable"] for region in admin.command("describeCatalog")["regions"])

    require_condition(poll_until(is_region_reachable, 30), f"{SLOW_REGION} responds to the catalog")
    status = capture_status(admin.command, "dropUser", "reader")
    assert_promise(status == "ok", f"dropUser: {status}")
    status = capture_status(admin.command, "applySchema", "journal", collections={"entries": {}})
    assert_promise(status == "ok", f"applySchema: {status}")
