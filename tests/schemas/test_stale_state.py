"""Checks a declared index's collation after a drop, and the restart of a store that placement has rejected.

Needs `mongodump` and `mongorestore` on PATH.
"""

import signal
import time
from typing import Any

import pytest

from dumps import restore_dump, write_dump
from harness import REGIONS, Cluster, poll_until, require_condition
from scenarios.administration import insert_document
from scenarios.dumped_collations import CASE_INSENSITIVE
from scenarios.two_regions import FIRST_STORE, SECOND_STORE, create_two_regions, start_second_store


@pytest.mark.slow
@pytest.mark.parametrize("options", [{"collation": CASE_INSENSITIVE}, {}], ids=["trigger", "control"])
def test_dump_over_collated_collection(small_cluster: Cluster, options: dict[str, Any]) -> None:
    """mongorestore --drop restores both documents of a collection that has since got a case-insensitive collation.

    Dump a collection without a collation, create it again with `options`, and restore the dump over it.

    Control: the same holds without the collation.
    """
    schema = {"tags": {"indexes": [{"key": {"name": 1}, "name": "name", "unique": True}]}}
    small_cluster.client.admin.command("applySchema", "app", collections=schema)
    database = small_cluster.create_named_database(schema="app")
    database.tags.insert_many([{"name": "work"}, {"name": "Work"}])
    path = write_dump(small_cluster.get_uri(), small_cluster.temporary_directory)
    small_cluster.client.admin.command("applySchema", "app", collections={})
    database.tags.drop()
    database.command("create", "tags", **options)
    small_cluster.client.admin.command("applySchema", "app", collections=schema)
    require_condition("name" in database.tags.index_information(), "the database adopts the index")
    exit_code = restore_dump(small_cluster.get_uri(), path, database.name, "--drop").returncode
    document_count = database.tags.count_documents({})
    description = f"{exit_code=}, {document_count=}, options={database.tags.options()}"
    assert document_count == 2, description


@pytest.mark.parametrize(
    "restarts_rejected_store",
    [pytest.param(True, id="trigger"), pytest.param(False, id="control", marks=pytest.mark.slow)],
)
def test_restart_beside_rejected_store(small_cluster: Cluster, restarts_rejected_store: bool) -> None:
    """A store rejoins its region after a restart, although a rejected store with its name has restarted in another.

    Each region adds a store with one name. The second region rejects its store, and then loses its majority.

    Control: the same holds if the rejected store stays down.
    """
    deployment, names = create_two_regions(small_cluster)
    catalog_processes = [deployment.processes[name] for name in deployment.list_nodes("catalog")]
    for process in catalog_processes:
        process.send_signal(signal.SIGSTOP)
    deployment.start_node(deployment.define_joining_store(REGIONS[0], FIRST_STORE))
    start_second_store(deployment, FIRST_STORE)
    time.sleep(3)
    for process in catalog_processes:
        process.send_signal(signal.SIGCONT)
    require_condition(poll_until(deployment.processes[SECOND_STORE].poll, 40), "the second store exits")
    time.sleep(8)
    deployment.stop_nodes(deployment.initial_members[REGIONS[1]][:2])
    if restarts_rejected_store:
        deployment.start_node(SECOND_STORE)
    time.sleep(3)
    deployment.stop_nodes([FIRST_STORE])
    time.sleep(3)
    deployment.start_node(FIRST_STORE)
    is_ready = deployment.wait_until_ready(FIRST_STORE, 20)
    deployment.stop_nodes(deployment.initial_members[REGIONS[0]][:1])
    time.sleep(5)
    client = deployment.create_client()
    failures = [name for name in names if name.startswith(REGIONS[0]) and insert_document(client, name) != "ok"]
    exit_code = deployment.processes[SECOND_STORE].poll()
    assert is_ready and not failures, f"{is_ready=}; {len(failures)} of 8 inserts failed; refused store: {exit_code=}"
