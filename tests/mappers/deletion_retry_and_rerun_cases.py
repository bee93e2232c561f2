"""Checks retried deletions and Mongoose's reruns. The `mongoose_*` cases need `node` and `mongoose`."""

import os
import signal
import time

import pytest
from pymongo import MongoClient

from drivers.driver_cases import build_uri, run_node_script, start_second_front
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


def run_order_changes(cluster: Cluster, scenario: str, has_conflict: bool) -> Verdict:
    cluster.create_database()
    report = run_node_script("clients.js", cluster.get_uri(), scenario=scenario, hasConflict=has_conflict)
    require_condition(report["attemptCount"] == 1 + has_conflict, f"the conflict causes one rerun, but {report=}")
    stored = (report["history"], report["total"])
    if report["errorCode"] is not None:
        return has_conflict and stored == ([], 0), str(report)
    return stored == ((["paid", "reserved"], 0) if scenario == "push" else ([], 105)), str(report)


@pytest.mark.slow
@define_case()
def check_mongoose_push_before_callback(cluster: Cluster) -> Verdict:
    """After a conflict, a commit stores both the element pushed before the callback and the one pushed in it."""
    return run_order_changes(cluster, "push", has_conflict=True)


@pytest.mark.slow
@define_case()
def check_mongoose_push_before_callback_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_order_changes(cluster, "push", has_conflict=False)


@pytest.mark.known_issue("An object mapper's rerun can lose a save")
@define_case()
def check_mongoose_increment_before_callback(cluster: Cluster) -> Verdict:
    """After a conflict, a commit stores both the `$inc` made before the callback and the one made in it."""
    return run_order_changes(cluster, "increment", has_conflict=True)


@pytest.mark.slow
@define_case()
def check_mongoose_increment_before_callback_control(cluster: Cluster) -> Verdict:
    """The same without a conflict."""
    return run_order_changes(cluster, "increment", has_conflict=False)
