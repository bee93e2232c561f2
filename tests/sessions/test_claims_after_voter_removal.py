"""The abort of a transaction must outlast the removal of the voters that have registered it."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from control import expect_error, send_command
from faults.network import ProxiedNetwork
from harness import assert_promise, open_cluster
from markers import with_trigger
from region_helpers import REGION, list_stores, wait_for_members
from scenarios.session_commands import (
    FIRST,
    build_insert,
    commit_transaction,
    connect_named_driver,
    generate_transaction_fields,
)

# A transaction can commit only if its database keeps its leader, which must be one of the stores 0 and 1.
DATABASE_COUNT = 24


@pytest.mark.slow
@with_trigger
def test_abort_outlasts_the_decommission_of_two_of_five_stores(tmp_path: Path, is_triggered: bool) -> None:
    """Stores 0 and 1 miss the aborts, and later form the commits' majority. Control: no store is decommissioned."""
    arguments = ["--stores", 5, "--fronts", 2]
    with open_cluster(tmp_path / "cluster", [REGION], arguments, is_whole_port_range=True) as cluster:
        network, stores = ProxiedNetwork(cluster), list_stores(cluster)
        second_front = cluster.list_nodes("front")[1].name
        wait_for_members(cluster, stores)
        first, second = (connect_named_driver(cluster, "nodejs", front_index=index) for index in range(2))
        transactions = {cluster.create_database().name: generate_transaction_fields() for _ in range(DATABASE_COUNT)}
        for name, fields in transactions.items():
            second[name].entries.find_one()
            send_command(first[name], build_insert(1) | fields | FIRST)
        cut_links = [{second_front, store} for store in stores[:2]]
        network.is_cut = lambda sender, receiver: {sender, receiver} in cut_links

        def fail_second_statement(name: str) -> None:
            with expect_error(251):
                send_command(second[name], build_insert(2) | transactions[name])

        with ThreadPoolExecutor(DATABASE_COUNT) as executor:
            list(executor.map(fail_second_statement, transactions))
        network.discard_held_bytes()
        network.heal_links()
        if is_triggered:
            first.admin.command("configureRegion", REGION, replicas=3)
            for store in stores[3:]:
                first.admin.command("decommissionStore", store, region=REGION)
            wait_for_members(cluster, stores[:3])
        network.processes[stores[2]].kill()
        network.processes[stores[2]].wait()
        for fields in transactions.values():
            with suppress(OperationFailure):
                commit_transaction(first, fields)
        document_ids = {name: first[name].entries.distinct("_id") for name in transactions}
        assert_promise(not any(document_ids.values()), f"transactions with a failed statement stored {document_ids=}")
