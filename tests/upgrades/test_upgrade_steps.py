"""Steps of docs/operations/upgrading.md after an upgrade from release 0.4.0, whose binary HEARTHDB_0_4_0 names."""

import os
import re
from datetime import datetime, timedelta

import pytest
from pymongo.errors import OperationFailure

from archives import FAST_UPLOADS, mark_time, wait_for_archive
from harness import BINARY_PATH, Cluster, run_cluster, run_hearthdb, wait_until
from scenarios.archived_regions import HOME, SMALL_CLUSTER
from scenarios.schema_versions import HOUR_S, apply_indexes, build_ttl_index, describe_after_use

pytestmark = pytest.mark.slow
MAX_TTL_S = 2147483647


def upgrade_cluster(cluster: Cluster) -> None:
    for node in cluster.list_nodes():
        cluster.restart_node(node.name, BINARY_PATH)
    wait_until(
        lambda: run_hearthdb("upgrade", "finalize", "--dir", cluster.directory, check=False).returncode == 0,
        "the upgrade is finalized",
    )
    admin = cluster.client.admin
    wait_until(
        lambda: {node["clusterVersion"] for node in admin.command("describeNodes")["nodes"]} == {5},
        "all nodes have version 5",
    )


def test_restore_a_database_that_was_dropped_before_the_finalization() -> None:
    arguments = [*SMALL_CLUSTER, "--archive", *FAST_UPLOADS]
    with run_cluster([HOME], arguments, binary=os.environ["HEARTHDB_0_4_0"]) as cluster:
        database = cluster.create_database()
        database.entries.insert_one({"_id": 1})
        wait_for_archive(database, mark_time())
        database.client.drop_database(database.name)
        upgrade_cluster(cluster)

        with pytest.raises(OperationFailure) as failure:
            cluster.client.admin.command("undropDatabase", database.name)
        time_match = re.search(r"atTime before (\S+Z) restores", str(failure.value))
        assert failure.value.code == 246 and time_match, failure.value
        at_time = datetime.fromisoformat(time_match[1]) - timedelta(milliseconds=1)
        run_hearthdb("restore-database", database.name, "--at", at_time.isoformat(), "--dir", cluster.directory)
        assert list(cluster.client[database.name].entries.find()) == [{"_id": 1}]


def test_remove_a_repeated_ttl_with_two_versions() -> None:
    with run_cluster([HOME], SMALL_CLUSTER, binary=os.environ["HEARTHDB_0_4_0"]) as cluster:
        apply_indexes(cluster.client, "journal")
        database = cluster.create_named_database(schema="journal")
        database.entries.insert_many([{"slug": "a"}, {"slug": "a"}])
        apply_indexes(cluster.client, "journal", build_ttl_index(HOUR_S), {"key": {"slug": 1}, "unique": True})
        wait_until(lambda: "schemaError" in describe_after_use(database), "the adoption has failed")
        database.entries.create_index("created_at", name="retention", expireAfterSeconds=HOUR_S)
        apply_indexes(cluster.client, "journal")
        wait_until(lambda: describe_after_use(database)["schemaVersion"] == 3, "version 3 is adopted")
        upgrade_cluster(cluster)

        apply_indexes(cluster.client, "journal", build_ttl_index(MAX_TTL_S))
        apply_indexes(cluster.client, "journal")
        wait_until(lambda: describe_after_use(database)["schemaVersion"] == 5, "version 5 is adopted")
        assert list(database.entries.index_information()) == ["_id_"]
