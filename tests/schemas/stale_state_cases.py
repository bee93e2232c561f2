"""Checks a declared index's collation after a drop, and the restart of a store that placement has refused.

Needs `mongodump` and `mongorestore` on PATH.
"""

import signal
import time
from typing import Any

import pytest

from cli.admin_tool_cases import FIRST_STORE, SECOND_STORE, create_two_regions, start_second_store
from cli.administration_cases import insert_document
from dumps import restore_dump, write_dump
from faults.harness import REGIONS, Cluster, Verdict, define_case, require_condition, wait_until
from schemas.recreation_cases import CASE_INSENSITIVE


def restore_dump_over_collection(cluster: Cluster, options: dict[str, Any]) -> Verdict:
    """Dump a collection without a collation, create it again with `options`, and restore the dump over it."""
    schema = {"tags": {"indexes": [{"key": {"name": 1}, "name": "name", "unique": True}]}}
    cluster.client.admin.command("applySchema", "app", collections=schema)
    database = cluster.create_database(schema="app")
    database.tags.insert_many([{"name": "work"}, {"name": "Work"}])
    path = write_dump(cluster.get_uri(), cluster.temporary_directory)
    cluster.client.admin.command("applySchema", "app", collections={})
    database.tags.drop()
    database.command("create", "tags", **options)
    cluster.client.admin.command("applySchema", "app", collections=schema)
    require_condition("name" in database.tags.index_information(), "the database adopts the index")
    exit_code = restore_dump(cluster.get_uri(), path, database.name, "--drop").returncode
    document_count = database.tags.count_documents({})
    return document_count == 2, f"{exit_code=}, {document_count=}, options={database.tags.options()}"


@pytest.mark.slow
@define_case()
def check_dump_over_collated_collection(cluster: Cluster) -> Verdict:
    """mongorestore --drop restores both documents of a collection that has since got a case-insensitive collation."""
    return restore_dump_over_collection(cluster, {"collation": CASE_INSENSITIVE})


@pytest.mark.slow
@define_case()
def check_dump_over_collated_collection_control(cluster: Cluster) -> Verdict:
    """The same holds without the collation."""
    return restore_dump_over_collection(cluster, {})


def restart_stores_beside_refused_store(cluster: Cluster, restarts_refused_store: bool) -> Verdict:
    """Each region adds a store with one name. The second region refuses its store, and then loses its majority."""
    deployment, names = create_two_regions(cluster)
    catalog_processes = [deployment.processes[name] for name in deployment.list_nodes("catalog")]
    for process in catalog_processes:
        process.send_signal(signal.SIGSTOP)
    deployment.start_node(deployment.define_joining_store(REGIONS[0], FIRST_STORE))
    start_second_store(deployment, FIRST_STORE)
    time.sleep(3)
    for process in catalog_processes:
        process.send_signal(signal.SIGCONT)
    require_condition(wait_until(deployment.processes[SECOND_STORE].poll, 40), "the second store exits")
    time.sleep(8)
    deployment.stop_nodes(deployment.initial_members[REGIONS[1]][:2])
    if restarts_refused_store:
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
    return is_ready and not failures, f"{is_ready=}; {len(failures)} of 8 inserts failed; refused store: {exit_code=}"


@define_case()
def check_restart_beside_refused_store(cluster: Cluster) -> Verdict:
    """A store rejoins its region after a restart, although a refused store with its name has restarted in another."""
    return restart_stores_beside_refused_store(cluster, restarts_refused_store=True)


@pytest.mark.slow
@define_case()
def check_restart_beside_refused_store_control(cluster: Cluster) -> Verdict:
    """The same holds if the refused store stays down."""
    return restart_stores_beside_refused_store(cluster, restarts_refused_store=False)
