"""Databases move between regions while clients in every region use them."""

import contextlib
import itertools
import random
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import pytest
from bson import Int64
from pymongo.errors import OperationFailure

from control import (
    connect_regions,
    expect_error,
    find_catalog_leader,
    generate_session_id,
    send_command,
    wait_for_moves,
)
from counter_writers import increment_counter, read_counter, run_counter_writers
from harness import REGIONS, Client, Cluster, generate_name, run_cluster, wait_until
from loops import run_loops

FIRST_REGION, SECOND_REGION, THIRD_REGION = REGIONS
PAYLOAD_BYTES = 300_000
SYSTEM_SHARD_SUFFIXES = ("-0", "-1")


def create_databases(client: Client, database_count: int) -> list[str]:
    names = sorted(generate_name() for _ in range(database_count))
    assert client.admin.command("createDatabases", names, region=FIRST_REGION)["errors"] == []
    return names


def list_shard_sizes(client: Client) -> list[int]:
    shards = [shard for region in client.admin.command("describeCluster")["regions"] for shard in region["shards"]]
    return [shard["sizeBytes"] for shard in shards if not shard["id"].endswith(SYSTEM_SHARD_SUFFIXES)]


def build_mover(client: Client, name: str, regions: Sequence[str]) -> Callable[[], None]:
    """Returns a function that moves the new database `name` to the next of `regions`."""
    expected_homes = enumerate(itertools.cycle(regions), start=2)
    generator = random.Random(name)

    def move_database() -> None:
        # The delay keeps concurrent movers at different steps.
        time.sleep(generator.uniform(0, 0.3))
        epoch, region = next(expected_homes)
        reply = client.admin.command("moveDatabase", name, toRegion=region)
        assert (reply["epoch"], reply["region"]) == (epoch, region)

    return move_database


def test_move_back_and_forth_under_load(cluster: Cluster) -> None:
    clients = connect_regions(cluster)
    database = cluster.create_database()
    entries = [{"_id": index, "text": random.Random(index).randbytes(2000)} for index in range(2000)]
    database.entries.insert_many(entries)
    database.entries.create_index("created_at")
    regions = [SECOND_REGION, FIRST_REGION, THIRD_REGION, SECOND_REGION, THIRD_REGION, FIRST_REGION]
    move_database = build_mover(clients[1], database.name, regions)
    with run_counter_writers([client[database.name] for client in clients]) as writers:
        for region in regions:
            move_database()
            description = clients[2].admin.command("describeDatabase", database.name)
            assert (description["region"], description["state"]) == (region, "active")
            assert database.command("count", "entries").get("homeRegion", FIRST_REGION) == region
            writers.wait_for_calls(1)
    assert list(database.entries.find().sort("_id")) == entries
    assert "created_at_1" in database.entries.index_information()
    wait_for_moves(clients[0])


def test_move_concurrently_with_drop_and_create(cluster: Cluster) -> None:
    clients = connect_regions(cluster)

    def build_functions(name: str, generator: random.Random) -> list[Callable[[], None]]:
        def recreate_database() -> None:
            generator.choice(clients).admin.command("createDatabase", name, region=generator.choice(REGIONS))
            for expected_value in range(1, generator.randint(4, 16)):
                assert increment_counter(generator.choice(clients)[name]) == expected_value
            generator.choice(clients)[name].command("dropDatabase")
            with expect_error(26):
                increment_counter(generator.choice(clients)[name])

        def move_database() -> None:
            try:
                generator.choice(clients).admin.command("moveDatabase", name, toRegion=generator.choice(REGIONS))
            except OperationFailure as error:
                assert error.code == 26, error

        return [recreate_database, move_database, move_database]

    old_move_count = cluster.sum_metric("hearthdb_moves_total", "store")
    functions = [function for seed in range(6) for function in build_functions(generate_name(), random.Random(seed))]
    with run_loops(functions) as loops:
        loops.wait_for_calls(4)
    assert cluster.sum_metric("hearthdb_moves_total", "store") > old_move_count
    wait_for_moves(clients[0])


def test_retry_across_a_move_returns_the_true_outcome(cluster: Cluster) -> None:
    database = cluster.connect_client(front_index=0)[cluster.create_database().name]
    clients = [database.client, *connect_regions(cluster)]
    transaction = {"txnNumber": Int64(1), "autocommit": False}
    commits = {}
    for key in ("committed", "open"):
        fields = {**transaction, "lsid": generate_session_id()}
        insert = {"insert": "entries", "documents": [{"_id": key}], "startTransaction": True, **fields}
        commits[key] = {
            "commitTransaction": 1,
            "recoveryToken": send_command(database, insert)["recoveryToken"],
            **fields,
        }
    write = {"findAndModify": "counters", "query": {"_id": "shared"}, "update": {"$inc": {"value": 1}}, "upsert": True}
    write |= {"new": True, "lsid": generate_session_id(), "txnNumber": Int64(1)}
    send_command(database, write)
    send_command(database.client.admin, commits["committed"])

    for region in (SECOND_REGION, FIRST_REGION):
        database.client.admin.command("moveDatabase", database.name, toRegion=region)
        for client in clients:
            send_command(client.admin, commits["committed"])
            with expect_error(251, "TransientTransactionError"):
                send_command(client.admin, commits["open"])
            assert send_command(client[database.name], write)["value"]["value"] == 1
    assert list(database.entries.find()) == [{"_id": "committed"}]
    assert read_counter(database) == 1


def test_front_paused_through_several_moves_is_redirected(private_cluster: Cluster) -> None:
    [name] = create_databases(client := private_cluster.connect_client(SECOND_REGION), 1)
    stale_database = private_cluster.connect_client(FIRST_REGION, front_index=0, maxPoolSize=1)[name]
    front = private_cluster.list_nodes("front", FIRST_REGION)[0].name
    value = increment_counter(stale_database)
    for regions in ([SECOND_REGION, THIRD_REGION], [FIRST_REGION, THIRD_REGION, SECOND_REGION]):
        with ThreadPoolExecutor() as executor, contextlib.ExitStack() as pause:
            private_cluster.pause_node(front)
            pause.callback(private_cluster.resume_node, front)
            stale_write = executor.submit(increment_counter, stale_database)
            for region in regions:
                client.admin.command("moveDatabase", name, toRegion=region)
                value = increment_counter(client[name])
        assert stale_write.result() == read_counter(client[name]) == value + 1
        assert stale_database.command("count", "counters")["homeRegion"] == regions[-1]
    assert private_cluster.sum_metric("hearthdb_front_redirects_total", "front", FIRST_REGION) >= 2


@pytest.fixture
def fast_erasure_cluster() -> Iterator[Cluster]:
    """Frees dropped data within the timeout of `wait_until`. By default, each step of an erasure can wait 30 s."""
    with run_cluster(arguments=["--set", "storage.erasure_deadline_seconds=60"]) as cluster:
        yield cluster


@pytest.mark.own_process
@pytest.mark.parametrize("role", ["store", "catalog"])
@pytest.mark.parametrize("fault", ["kill", "isolate"])
def test_write_pause_is_bounded_when_a_leader_fails(fast_erasure_cluster: Cluster, fault: str, role: str) -> None:
    """The moves run continuously in both directions, so each fault hits sources and targets at different steps."""
    clients = connect_regions(fast_erasure_cluster)
    names = create_databases(clients[0], 18)
    movers = [build_mover(client, name, REGIONS[1::-1]) for client, name in zip(itertools.cycle(clients), names)]
    databases = [client[name] for client, name in zip(itertools.cycle(clients), names)]
    for name in names:
        clients[0][name].entries.insert_one({"payload": random.Random(name).randbytes(PAYLOAD_BYTES)})
    wait_until(lambda: sum(list_shard_sizes(clients[0])) >= len(names) * PAYLOAD_BYTES, "the shards report their sizes")
    with run_counter_writers(databases), run_loops(movers) as moves:
        stores = [node.name for node in fast_erasure_cluster.list_nodes("store", FIRST_REGION)]
        for node in stores if role == "store" else [find_catalog_leader(fast_erasure_cluster)]:
            fast_erasure_cluster.wait_for_replicas(FIRST_REGION)
            if fault == "kill":
                fast_erasure_cluster.kill_nodes(node)
                moves.wait_for_calls()
                fast_erasure_cluster.restart_node(node)
            else:
                fast_erasure_cluster.isolate_target(node)
                moves.wait_for_calls()
                fast_erasure_cluster.heal_network()
            moves.wait_for_calls()
    wait_for_moves(clients[0])
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(clients[0].drop_database, names))
    # A copy lies in one shard. A shard without databases keeps a few files of 4 KiB, depending on its checkpoints.
    wait_until(lambda: max(list_shard_sizes(clients[0])) < PAYLOAD_BYTES / 4, "no copy is left")


def test_move_to_unreachable_region_rolls_back(private_cluster: Cluster) -> None:
    database = private_cluster.create_database()
    admin = database.client.admin
    with run_counter_writers([database]):
        private_cluster.isolate_target(THIRD_REGION)
        with expect_error(133, f"{THIRD_REGION}.* is unreachable"):
            admin.command("moveDatabase", database.name, toRegion=THIRD_REGION)
        private_cluster.heal_network()
        wait_for_moves(database.client)
        description = admin.command("describeDatabase", database.name)
        assert (description["region"], description["epoch"], description["state"]) == (FIRST_REGION, 1, "active")
        assert admin.command("moveDatabase", database.name, toRegion=THIRD_REGION)["epoch"] == 2


def test_queued_moves_survive_a_restart_and_can_be_cancelled(private_cluster: Cluster) -> None:
    client = private_cluster.connect_client()
    cancelled_name, *moved_names = names = create_databases(client, 4)
    private_cluster.kill_nodes(*(node.name for node in private_cluster.list_nodes("store", THIRD_REGION)))
    for name in names:
        assert client.admin.command("moveDatabase", name, toRegion=THIRD_REGION, wait=False)["state"] == "moving"
        assert increment_counter(client[name]) == 1
    moves = client.admin.command("listMoves")["moves"]
    assert [(move["database"], move["toRegion"]) for move in moves] == [(name, THIRD_REGION) for name in names]
    assert client.admin.command("cancelMove", cancelled_name)["state"] == "active"

    private_cluster.kill_nodes(*(node.name for node in private_cluster.list_nodes() if node.state == "running"))
    private_cluster.stop_nodes()
    private_cluster.start_nodes()
    wait_for_moves(client := private_cluster.connect_client())
    homes = {database["name"]: database["region"] for database in client.list_databases()}
    assert homes == {cancelled_name: FIRST_REGION, **dict.fromkeys(moved_names, THIRD_REGION)}
    assert [read_counter(client[name]) for name in names] == [1] * len(names)
