"""Checks retried deletions."""

import os
import signal
import time

import pytest
from pymongo import MongoClient

from drivers.driver_cases import build_uri, start_second_front
from faults.harness import PASSWORD, REGIONS, Cluster, Verdict, define_case, require_condition
from faults.tcp_proxy import FORWARD, Command, Proxy

RESUMED_FRONT_WAIT_S = 3


def run_delayed_deletion(cluster: Cluster, has_database: bool) -> Verdict:
    """Pause the front that is about to receive a deleteOne, and resume it after the retry and a later insert."""
    roles = [{"role": "dbOwner", "db": "user_*"}]
    cluster.client.admin.command("createUser", "importer", pwd=PASSWORD, roles=roles, autoCreateRegion=REGIONS[0])
    if has_database:
        cluster.create_database()
    front_ports = start_second_front(cluster)
    front_pids = [cluster.get_node(f"{REGIONS[0]}-front-0")["pid"], cluster.processes[-1].pid]
    deletion_pids: list[int] = []

    def start_front_proxy(index: int) -> int:
        def pause_at_first_deletion(command: Command) -> str:
            if "delete" in command:
                deletion_pids.append(front_pids[index])
                if len(deletion_pids) == 1:
                    os.kill(front_pids[index], signal.SIGSTOP)
            return FORWARD

        proxy = Proxy(cluster.options.base_port + 900 + index, [front_ports[index]], pause_at_first_deletion)
        cluster.cleanup.callback(proxy.close)
        return proxy.port

    uri = build_uri(cluster, [start_front_proxy(index) for index in range(2)])
    with MongoClient(uri, username="importer", password=PASSWORD, socketTimeoutMS=1000) as client:
        settings = client.user_a.settings
        for _ in range(20):
            settings.find_one()
        deleted_count = settings.delete_one({"_id": "theme"}).deleted_count
        require_condition(len(set(deletion_pids)) == 2, f"the retry reaches the other front, but {deletion_pids=}")
        settings.insert_one({"_id": "theme", "value": "dark"})
        os.kill(deletion_pids[0], signal.SIGCONT)
        time.sleep(RESUMED_FRONT_WAIT_S)
    stored = cluster.client.user_a.settings.find_one()
    return stored is not None, f"{deleted_count=}; after the later, acknowledged insert {stored=}"


@pytest.mark.slow
@define_case()
def check_deletion_retry_on_missing_database(cluster: Cluster) -> Verdict:
    """A deleteOne whose retry has returned 0 for a missing database does not delete a document inserted afterwards."""
    return run_delayed_deletion(cluster, has_database=False)


@pytest.mark.slow
@define_case()
def check_deletion_retry_on_missing_database_control(cluster: Cluster) -> Verdict:
    """The same with an empty database."""
    return run_delayed_deletion(cluster, has_database=True)
