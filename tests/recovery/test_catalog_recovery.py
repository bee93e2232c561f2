"""A catalog that has lost commits takes them back from the directories, and no control command takes effect late."""

import shutil
from collections.abc import Iterator

import pytest
from pymongo.errors import ExecutionTimeout, NetworkTimeout, OperationFailure

from audit_log import list_audit_records
from bootstrap import find_config_path, run_init
from control import PASSWORD, create_user, find_catalog_leader
from harness import REGIONS, Cluster, run_cluster, run_hearthdb, wait_until


@pytest.fixture(scope="module")
def small_cluster() -> Iterator[Cluster]:
    with run_cluster(arguments=["--stores", 1, "--fronts", 1, "--rtt-ms", "10-20"]) as cluster:
        yield cluster


def wait_for_catalog(cluster: Cluster) -> None:
    admin = cluster.connect_client().admin

    def is_serving() -> bool:
        try:
            return bool(admin.command("describeCatalog"))
        except OperationFailure:
            return False

    wait_until(is_serving, "the catalog serves")


@pytest.mark.parametrize("fault", ["isolated", "paused"])
def test_timed_out_drop_spares_the_next_database_of_that_name(small_cluster: Cluster, fault: str) -> None:
    database, front = small_cluster.create_database(), small_cluster.list_nodes("front", REGIONS[2])[0]
    remote_client = small_cluster.connect_client(REGIONS[2], socketTimeoutMS=2000)
    remote_client.admin.command("describeCatalog")
    if fault == "isolated":
        small_cluster.isolate_target(front.name)
    else:
        small_cluster.pause_node(front.name)
    with pytest.raises((ExecutionTimeout, NetworkTimeout)):
        remote_client[database.name].command("dropDatabase", maxTimeMS=200)
    database.command("dropDatabase")
    database.client.admin.command("createDatabase", database.name, region=REGIONS[0])
    database.entries.insert_one({"_id": "new"})

    def list_outcomes() -> list[str]:
        records = list_audit_records(small_cluster, command="dropDatabase", database=database.name)
        return sorted(record["outcome"] for record in records)

    wait_until(lambda: "ok" in list_outcomes(), "the second drop is in the audit log")
    second_outcomes = list_outcomes()
    assert second_outcomes in (["ok"], ["ReauthenticationRequired", "ok"])
    small_cluster.heal_network()
    small_cluster.resume_node(front.name)
    wait_until(lambda: len(list_outcomes()) == len(second_outcomes) + 1, "the other front has finished its command too")
    assert database.entries.distinct("_id") == ["new"]


def test_timed_out_change_of_a_region_is_not_made_late(small_cluster: Cluster) -> None:
    admin, remote_admin = (small_cluster.connect_client(region).admin for region in (REGIONS[0], REGIONS[2]))
    shard_count = len(remote_admin.command("describeRegion", REGIONS[0])["shards"])
    small_cluster.isolate_target(small_cluster.list_nodes("front", REGIONS[2])[0].name)
    # After an idle second, the front would first ask for a repetition.
    remote_admin.command("ping")
    with pytest.raises(ExecutionTimeout):
        remote_admin.command("configureRegion", REGIONS[0], minShards=shard_count + 5, maxTimeMS=50)
    admin.command("configureRegion", REGIONS[0], minShards=1)
    small_cluster.heal_network()

    def list_outcomes() -> list[str]:
        return [record["outcome"] for record in list_audit_records(small_cluster, command="configureRegion")]

    wait_until(lambda: len(list_outcomes()) == 2, "the other front has finished its command too")
    assert sorted(list_outcomes()) == ["Interrupted", "ok"]
    assert len(admin.command("describeRegion", REGIONS[0])["shards"]) == shard_count


# The override leaves one catalog node, so it runs last.
@pytest.mark.parametrize("loss", ["empty_disks", "override"])
def test_names_and_revocations_survive_lost_commits(small_cluster: Cluster, loss: str) -> None:
    root, nodes = small_cluster.connect_client(), small_cluster.list_nodes("catalog")
    dropped_user, user = (create_user(root, "readWrite", "user_*") for _ in range(2))
    if loss == "override":
        small_cluster.isolate_target(nodes[2].name)
    else:
        # The election raises the term, so that the new group starts below the one that the other nodes remember.
        small_cluster.kill_nodes(leader := find_catalog_leader(small_cluster))
        small_cluster.restart_node(leader)
    wait_for_catalog(small_cluster)
    old_databases = [small_cluster.create_database() for _ in range(4)]
    user_client = small_cluster.connect_client(username=user, password=PASSWORD)
    for database in old_databases:
        user_client[database.name].entries.insert_one({"_id": database.name})
    root.admin.command("dropUser", dropped_user)

    if loss == "override":
        small_cluster.kill_nodes(nodes[0].name, nodes[1].name)
        small_cluster.heal_network()
        lost_nodes = f"{nodes[0].name},{nodes[1].name}"
        run_hearthdb("cluster", "restart", nodes[2].name, "--dir", small_cluster.directory, "--lost-nodes", lost_nodes)
    else:
        small_cluster.kill_nodes(*(node.name for node in nodes))
        for node in nodes:
            shutil.rmtree(node.data_dir)
        small_cluster.restart_nodes(*(node.name for node in nodes))
        run_init(find_config_path(small_cluster.directory), "--catalog")
    wait_for_catalog(small_cluster)

    for database in old_databases:
        assert small_cluster.create_database().entries.find_one() is None
        assert user_client[database.name].entries.distinct("_id") == [database.name]
    assert {database.name for database in old_databases} <= set(root.list_database_names())
    assert root.admin.command("usersInfo", dropped_user)["users"] == []
    root.admin.command("dropUser", user)
    with pytest.raises(OperationFailure) as failure:
        user_client[old_databases[0].name].entries.find_one()
    assert failure.value.code in (13, 18)
