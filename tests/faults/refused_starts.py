"""Checks a Node.js transaction whose first statement follows a rolling restart. Needs `node` with `mongoose`."""

import json
import subprocess
import sys
import time
from pathlib import Path

from harness import Cluster, Verdict, define_case, require_condition, run_cases
from session_registry import STORE_WARMUP_S

TRANSFER_COUNT = 10
SIDES = ("debit", "credit")


def run_transfers_after_restarts(cluster: Cluster, store_count: int) -> Verdict:
    accounts = cluster.create_database().accounts
    accounts.insert_many(
        {"transfer_id": index, "side": side, "amount": 0} for index in range(TRANSFER_COUNT) for side in SIDES
    )
    time.sleep(STORE_WARMUP_S)
    command = ["node", Path(__file__).with_suffix(".js"), cluster.get_uri()]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.cleanup.callback(client.kill)
    require_condition(client.stdout.readline(), "the Node.js clients connect")
    for index in range(store_count):
        cluster.run_cli("cluster", "restart", f"us-east-store-{index}")
        time.sleep(STORE_WARMUP_S)
    report = json.loads(client.communicate(timeout=60)[0])
    amounts = [
        [accounts.find_one({"transfer_id": index, "side": side})["amount"] for side in SIDES]
        for index in range(TRANSFER_COUNT)
    ]
    return amounts == [[int(status == "ok")] * 2 for status in report["statuses"]], f"{report}, {amounts=}"


@define_case("refused_starts")
def check_concurrent_statements_after_rolling_restart(cluster: Cluster) -> Verdict:
    """A Promise.all transaction that starts after a completed rolling restart applies each update once."""
    return run_transfers_after_restarts(cluster, store_count=3)


@define_case("refused_starts")
def check_concurrent_statements_after_rolling_restart_control(cluster: Cluster) -> Verdict:
    """The same if only one store has restarted."""
    return run_transfers_after_restarts(cluster, store_count=1)


def run_reruns_after_restarts(cluster: Cluster, store_count: int) -> Verdict:
    cluster.create_database()
    time.sleep(STORE_WARMUP_S)
    command = ["node", Path(__file__).with_name("refused_starts_reruns.js"), cluster.get_uri()]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.cleanup.callback(client.kill)
    require_condition(client.stdout.readline(), "every transaction has had its conflict")
    for index in range(store_count):
        cluster.run_cli("cluster", "restart", f"us-east-store-{index}")
        time.sleep(STORE_WARMUP_S)
    report = json.loads(client.communicate(timeout=60)[0])
    return report["acknowledgedCount"] == report["storedCount"], str(report)


@define_case("refused_starts")
def check_rerun_after_two_restarts(cluster: Cluster) -> Verdict:
    """A Mongoose rerun does not commit without its save if two of three stores have restarted before it."""
    return run_reruns_after_restarts(cluster, store_count=2)


@define_case("refused_starts")
def check_rerun_after_two_restarts_control(cluster: Cluster) -> Verdict:
    """The same if only one store has restarted."""
    return run_reruns_after_restarts(cluster, store_count=1)


if __name__ == "__main__":
    sys.exit(run_cases([sys.modules[__name__]]))
