"""A cut-off region rejects its databases, and neither it nor a catalog outage stops the other transactions."""

import contextlib
import time
from functools import partial

import pytest
from pymongo.errors import OperationFailure

from control import PASSWORD, connect_regions, create_user
from counter_writers import increment_counter, read_counter, run_counter_writers
from harness import REGIONS, Client, Cluster, Database, Document, generate_name, wait_until
from loops import run_loops

MAX_DETECTION_DELAY_S = 10
CATALOG_OUTAGE_S = 60


def is_served(database: Database) -> bool:
    try:
        read_counter(database)
    except OperationFailure as error:
        assert error.code == 133, error
        return False
    return True


def get_connection_id(client: Client) -> int:
    return int(client.admin.command("hello")["connectionId"])


@pytest.mark.parametrize("cut_off_region", REGIONS)
def test_cut_off_region(private_cluster: Cluster, cut_off_region: str) -> None:
    clients = dict(zip(REGIONS, connect_regions(private_cluster), strict=True))
    names = {region: private_cluster.create_database(region).name for region in REGIONS}
    other_regions = [region for region in REGIONS if region != cut_off_region]
    observers = [private_cluster.connect_client(region, front_index=0, maxPoolSize=1) for region in REGIONS]
    cut_off_databases = [client[names[cut_off_region]] for client in observers]
    assert [increment_counter(database) for database in cut_off_databases] == [1, 2, 3]
    connection_ids = [get_connection_id(client) for client in observers]

    with (
        run_counter_writers(
            [clients[region][names[home]] for region in other_regions for home in other_regions]
        ) as writers,
        run_loops([partial(is_served, clients[region][names[cut_off_region]]) for region in other_regions * 4]),
    ):
        private_cluster.isolate_target(cut_off_region)
        time.sleep(MAX_DETECTION_DELAY_S)
        start_time = time.monotonic()
        for database in cut_off_databases * 20:
            assert not is_served(database)
            with pytest.raises(OperationFailure) as failure:
                increment_counter(database)
            assert failure.value.code == 133 and failure.value.has_error_label("NoWritesPerformed")
        assert time.monotonic() - start_time < 10, "120 refusals waited for timeouts"
        writers.wait_for_calls()
        private_cluster.heal_network()
        wait_until(lambda: all(map(is_served, cut_off_databases)), "the region serves again")
    assert [increment_counter(database) for database in cut_off_databases] == [4, 5, 6]
    assert [get_connection_id(client) for client in observers] == connection_ids
    clients[cut_off_region].admin.command("createDatabase", generate_name(), region=cut_off_region)


def test_stale_route_to_a_cut_off_region_is_replaced(private_cluster: Cluster) -> None:
    name = private_cluster.create_database(REGIONS[2]).name
    stale_database = private_cluster.connect_client(front_index=0, maxPoolSize=1)[name]
    assert increment_counter(stale_database) == 1
    private_cluster.connect_client(REGIONS[1]).admin.command("moveDatabase", name, toRegion=REGIONS[1])
    private_cluster.isolate_target(REGIONS[2])
    assert increment_counter(stale_database) == 2


def test_catalog_outage(private_cluster: Cluster) -> None:
    databases = [private_cluster.create_database(region) for region in REGIONS]
    client = databases[0].client
    catalog_nodes = [node.name for node in private_cluster.list_nodes("catalog")]
    commands: list[Document] = [
        {"describeDatabase": databases[0].name},
        {"createDatabase": generate_name(), "region": REGIONS[0]},
        {"moveDatabase": databases[0].name, "toRegion": REGIONS[1]},
        {"createUser": generate_name("app"), "pwd": PASSWORD, "roles": []},
        {"applySchema": generate_name("schema"), "collections": {}},
    ]

    def expect_failure(command: Document) -> None:
        with pytest.raises(OperationFailure, match="the catalog is unavailable"):
            client.admin.command(dict(command))

    with run_counter_writers(databases) as writers:
        user, unused_name = create_user(client, "readWrite", "user_*"), private_cluster.create_database().name
        private_cluster.kill_nodes(*catalog_nodes)
        end_time = time.monotonic() + CATALOG_OUTAGE_S
        with run_loops([partial(expect_failure, command) for command in commands]):
            for node in private_cluster.list_nodes("store", REGIONS[1]) + private_cluster.list_nodes(
                "front", REGIONS[1]
            ):
                private_cluster.restart_node(node.name)
                private_cluster.wait_for_replicas(REGIONS[1])
            time.sleep(max(0, end_time - time.monotonic()))
        new_clients = [private_cluster.connect_client(region, username=user, password=PASSWORD) for region in REGIONS]
        assert [increment_counter(new_client[unused_name]) for new_client in new_clients] == [1, 2, 3]
        writers.wait_for_calls()
        for name in catalog_nodes:
            private_cluster.restart_node(name)

        def move_database() -> Document | None:
            with contextlib.suppress(OperationFailure):
                return client.admin.command("moveDatabase", unused_name, toRegion=REGIONS[1])
            return None

        assert wait_until(move_database, "the catalog serves again")["region"] == REGIONS[1]
