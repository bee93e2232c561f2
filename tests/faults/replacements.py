"""Checks nodes that are replaced under their names at new addresses."""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from administration import assign_new_addresses, create_databases, create_deployment
from harness import Cluster, Verdict, capture_status, define_case, require_condition, run_cases
from operations_deployment import Deployment

GROUP = "replacements"


def replace_node(deployment: Deployment, name: str, signal_number: int) -> None:
    """Signal the node `name`, and start another one under that name on an empty disk at a new address."""
    deployment.processes[name].send_signal(signal_number)
    time.sleep(2)
    assign_new_addresses(deployment, [name])
    arguments = deployment.arguments[name]
    arguments[arguments.index("--data-dir") + 1] = deployment.directory / f"{name}-replacement"
    deployment.start_node(name)


def run_replacement(cluster: Cluster, signal_number: int) -> Verdict:
    deployment = create_deployment(cluster)
    client, store = deployment.create_client(retryWrites=False), deployment.list_nodes("store")[0]
    names = create_databases(client, 24)
    replace_node(deployment, store, signal_number)
    require_condition(deployment.wait_until_ready(store, 60), "the replacement is ready")
    # The replacement gets its leaders back within this time.
    time.sleep(20)
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(names)) as executor:
        statuses = list(executor.map(lambda name: capture_status(client[name].entries.insert_one, {}), names))
    failures = [status for status in statuses if status != "ok"]
    duration_s, readiness = time.monotonic() - start_time, deployment.get_readiness("us-east-front-0")
    return not failures and duration_s < 5, (
        f"{len(failures)} of {len(names)} inserts failed in {duration_s:.1f} s {failures[:1]}; front {readiness=}"
    )


@define_case(GROUP)
def check_paused_store_replaced_at_new_address(cluster: Cluster) -> Verdict:
    """A front reaches the replacement of a paused store at its new address."""
    return run_replacement(cluster, signal.SIGSTOP)


@define_case(GROUP)
def check_paused_store_replaced_at_new_address_control(cluster: Cluster) -> Verdict:
    """The same holds if the first process was killed."""
    return run_replacement(cluster, signal.SIGKILL)


def run_catalog_replacements(cluster: Cluster, signal_number: int) -> Verdict:
    deployment = create_deployment(cluster)
    admin = deployment.create_client().admin
    for name in deployment.list_nodes("catalog"):
        replace_node(deployment, name, signal_number)
        require_condition(deployment.wait_until_ready(name, 60), f"the replacement of {name} is ready")
        time.sleep(5)
    time.sleep(10)
    status = capture_status(admin.command, "createDatabase", "user_a", region="us-east")
    return status == "ok", f"createDatabase gives {status}"


@define_case(GROUP)
def check_paused_catalog_nodes_replaced_at_new_addresses(cluster: Cluster) -> Verdict:
    """A front reaches the replacements of paused catalog nodes at their new addresses."""
    return run_catalog_replacements(cluster, signal.SIGSTOP)


@define_case(GROUP)
def check_paused_catalog_nodes_replaced_at_new_addresses_control(cluster: Cluster) -> Verdict:
    """The same holds if the first processes were killed."""
    return run_catalog_replacements(cluster, signal.SIGKILL)


if __name__ == "__main__":
    sys.exit(run_cases([sys.modules[__name__]]))
