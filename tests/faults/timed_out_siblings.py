"""Checks a Mongoose rerun whose first read is lost, and whose second read has `maxTimeMS`."""

import json
import subprocess
import sys
from pathlib import Path

from harness import Cluster, Verdict, define_case, require_condition, run_cases
from history import build_uri, list_front_ports
from lost_statements import RequestDroppingProxy

GROUP = "timed_out_siblings"


def run_save(cluster: Cluster, max_time_ms: int) -> Verdict:
    cluster.create_database()
    proxy = RequestDroppingProxy(cluster, list_front_ports(cluster))
    command = ["node", str(Path(__file__).with_suffix(".js")), build_uri(cluster, proxy.port), str(max_time_ms)]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.cleanup.callback(client.kill)
    require_condition(client.stdout and client.stdout.readline() == "waiting\n", "the first attempt conflicts")
    proxy.marker = b"startTransaction"
    outcome, stored_value, read_codes = json.loads(client.communicate("", timeout=60)[0])
    require_condition(read_codes[1][0] == "MongoNetworkError", f"the rerun's first read is lost, but {read_codes=}")
    return stored_value == (1 if outcome == "ok" else 0), f"{outcome=}, {stored_value=}, {read_codes=}"


@define_case(GROUP)
def check_rerun_after_timed_out_sibling(cluster: Cluster) -> Verdict:
    """A transaction does not succeed without its save after a rerun's first read is lost and its second gets 50."""
    return run_save(cluster, max_time_ms=100)


@define_case(GROUP)
def check_rerun_after_timed_out_sibling_control(cluster: Cluster) -> Verdict:
    """The same if `maxTimeMS` exceeds the front's wait for the first read."""
    return run_save(cluster, max_time_ms=20_000)


if __name__ == "__main__":
    sys.exit(run_cases([sys.modules[__name__]]))
