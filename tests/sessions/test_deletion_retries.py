"""Checks retried deletions."""

import os
import signal
import time

import pytest
from pymongo import MongoClient

from faults.tcp_proxy import FORWARD, Command, Proxy
from harness import PASSWORD, REGIONS, Cluster, Document, require_condition
from scenarios.driver_programs import build_uri, start_second_front

RESUMED_FRONT_WAIT_S = 3


@pytest.mark.slow
@pytest.mark.parametrize("has_database", [False, True], ids=["trigger", "control"])
def test_deletion_retry_on_missing_database(small_cluster: Cluster, has_database: bool) -> None:
    """A deleteOne whose retry has returned 0 for a missing database does not delete a document inserted afterwards.

    Pause the front that is about to receive a deleteOne, and resume it after the retry and a later insert.

    Control: the same with an empty database.
    """
    roles = [{"role": "dbOwner", "db": "user_*"}]
    small_cluster.client.admin.command("createUser", "importer", pwd=PASSWORD, roles=roles, autoCreateRegion=REGIONS[0])
    if has_database:
        small_cluster.create_named_database()
    front_ports = start_second_front(small_cluster)
    front_pids = [small_cluster.get_node(f"{REGIONS[0]}-front-0").pid, small_cluster.processes[-1].pid]
    deletion_pids: list[int] = []

    def start_front_proxy(index: int) -> int:
        def pause_at_first_deletion(command: Command) -> str:
            if "delete" in command:
                deletion_pids.append(front_pids[index])
                if len(deletion_pids) == 1:
                    os.kill(front_pids[index], signal.SIGSTOP)
            return FORWARD

        proxy = Proxy(small_cluster.base_port + 900 + index, [front_ports[index]], pause_at_first_deletion)
        small_cluster.cleanup.callback(proxy.close)
        return proxy.port

    uri = build_uri(small_cluster, [start_front_proxy(index) for index in range(2)])
    with MongoClient[Document](uri, username="importer", password=PASSWORD, socketTimeoutMS=1000) as client:
        settings = client.user_a.settings
        for _ in range(20):
            settings.find_one()
        deleted_count = settings.delete_one({"_id": "theme"}).deleted_count
        require_condition(len(set(deletion_pids)) == 2, f"the retry reaches the other front, but {deletion_pids=}")
        settings.insert_one({"_id": "theme", "value": "dark"})
        os.kill(deletion_pids[0], signal.SIGCONT)
        time.sleep(RESUMED_FRONT_WAIT_S)
    stored = small_cluster.client.user_a.settings.find_one()
    assert stored is not None, f"{deleted_count=}; after the later, acknowledged insert {stored=}"
