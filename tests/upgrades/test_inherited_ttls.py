"""A TTL index that release 0.4.0 has left as a database's own. Needs that release in HEARTHDB_0_4_0."""

import os
from contextlib import suppress

import pytest
from pymongo.errors import OperationFailure

from harness import BINARY_PATH, assert_promise, require_condition, run_cluster, wait_until
from markers import with_trigger
from outcomes import Failure
from scenarios.archived_regions import HOME, SMALL_CLUSTER
from scenarios.schema_versions import HOUR_S, apply_indexes, build_ttl_index, describe_after_use


@pytest.mark.slow
@pytest.mark.known_issue("A TTL index that was repeated under 0.4.0 outlasts its removal from the schema")
@with_trigger
def test_upgrade_removes_a_repeated_ttl(is_triggered: bool) -> None:
    """The application repeats the TTL index of a version that has failed. The control does not repeat it."""
    with run_cluster([HOME], SMALL_CLUSTER, binary=os.environ["HEARTHDB_0_4_0"]) as cluster:
        apply_indexes(cluster.client, "journal")
        database = cluster.create_named_database(schema="journal")
        database.entries.insert_many([{"slug": "a"}, {"slug": "a"}])
        unique_index = {"key": {"slug": 1}, "name": "slug_1", "unique": True}
        apply_indexes(cluster.client, "journal", build_ttl_index(HOUR_S), unique_index)
        wait_until(lambda: "schemaError" in describe_after_use(database), "the adoption has failed")
        if is_triggered:
            with suppress(OperationFailure):
                database.entries.create_index("created_at", name="retention", expireAfterSeconds=HOUR_S)
        apply_indexes(cluster.client, "journal")
        wait_until(lambda: describe_after_use(database)["schemaVersion"] == 3, "version 3 is adopted")

        names = [node.name for node in cluster.list_nodes()]
        cluster.kill_nodes(*names)
        for name in names:
            cluster.restart_node(name, BINARY_PATH)
        cluster.binary = str(BINARY_PATH)
        wait_until(lambda: not isinstance(cluster.run_cli("upgrade", "finalize", check=False), Failure), "version 5")
        index_names = list(database.entries.index_information())
        require_condition("_id_" in index_names, "the collection exists")
        assert_promise("retention" not in index_names, f"{index_names=}")
