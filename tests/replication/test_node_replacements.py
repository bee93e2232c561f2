"""Checks paused nodes that are replaced at new addresses, and writes that a front answers for a missing database.

The tests with a host name need `unshare` on PATH.
"""

import os
import shlex
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pymongo import MongoClient

from faults.deployment import Deployment
from faults.disk_faults import UNSHARE_COMMAND
from faults.fronts import start_second_front
from harness import PASSWORD, Client, Cluster, Document, poll_until, require_condition
from outcomes import capture_status
from scenarios.administration import assign_new_addresses, create_databases
from scenarios.operations import create_deployment


def replace_node(deployment: Deployment, name: str, signal_number: int) -> None:
    """Signal the node `name`, and start another one under that name on an empty disk at a new address."""
    deployment.processes[name].send_signal(signal_number)
    time.sleep(2)
    assign_new_addresses(deployment, [name])
    arguments = deployment.arguments[name]
    arguments[arguments.index("--data-dir") + 1] = deployment.directory / f"{name}-replacement"
    deployment.start_node(name)


def assert_inserts(deployment: Deployment, client: Client, store: str, names: list[str]) -> None:
    """Insert into each database in `names`, once the replacement of `store` leads its shards."""
    require_condition(deployment.wait_until_ready(store, 60), "the replacement is ready")
    # The replacement gets its leaders back within this time.
    time.sleep(20)
    start_time = time.monotonic()
    with ThreadPoolExecutor(len(names)) as executor:
        statuses = list(executor.map(lambda name: capture_status(client[name].entries.insert_one, {}), names))
    failures = [status for status in statuses if status != "ok"]
    duration_s, readiness = time.monotonic() - start_time, deployment.get_readiness("us-east-front-0")
    assert not failures and duration_s < 5, (
        f"{len(failures)} of {len(names)} inserts failed in {duration_s:.1f} s {failures[:1]}; front {readiness=}"
    )


@pytest.mark.parametrize(
    "signal_number",
    [pytest.param(signal.SIGSTOP, id="trigger"), pytest.param(signal.SIGKILL, id="control", marks=pytest.mark.slow)],
)
def test_paused_store_replaced_at_new_address(small_cluster: Cluster, signal_number: int) -> None:
    """A front reaches the replacement of a paused store at its new address.

    Control: the same holds if the first process was killed.
    """
    deployment = create_deployment(small_cluster)
    client, store = deployment.create_client(retryWrites=False), deployment.list_nodes("store")[0]
    names = create_databases(client, 24)
    replace_node(deployment, store, signal_number)
    assert_inserts(deployment, client, store, names)


def create_hosts_wrapper(cluster: Cluster, hosts_path: Path) -> str:
    """Return an executable that runs the binary in its own mount namespace, where `hosts_path` is /etc/hosts."""
    script = 'mount --bind "$0" /etc/hosts && exec "$@"'
    command = shlex.join([*UNSHARE_COMMAND, "sh", "-c", script, str(hosts_path), cluster.binary])
    wrapper_path = cluster.temporary_directory / "hearthdb-with-hosts"
    wrapper_path.write_text(f'#!/bin/sh\nexec {command} "$@"\n')
    wrapper_path.chmod(0o700)
    return str(wrapper_path)


@pytest.mark.parametrize(
    "signal_number",
    [pytest.param(signal.SIGSTOP, id="trigger"), pytest.param(signal.SIGKILL, id="control", marks=pytest.mark.slow)],
)
def test_paused_store_replaced_under_host_name(small_cluster: Cluster, signal_number: int) -> None:
    """A front reaches the replacement of a paused store under the same host name, with another IP address.

    Control: the same holds if the first process was killed.
    """
    hosts_path = small_cluster.temporary_directory / "hosts"
    hosts_path.write_text("127.0.0.1 store.test\n")
    deployment = create_deployment(small_cluster, create_hosts_wrapper(small_cluster, hosts_path))
    store = deployment.list_nodes("store")[0]
    port, configuration = deployment.ports[store], deployment.configuration_path.read_text()
    deployment.stop_nodes()
    deployment.erase_disks(deployment.list_nodes("store") + deployment.list_nodes("catalog"))
    deployment.configuration_path.write_text(configuration.replace(f"127.0.0.1:{port}", f"store.test:{port}"))
    deployment.bootstrap_cluster()
    require_condition(deployment.wait_until_healthy(), "the deployment with a host name is healthy")
    client = deployment.create_client(retryWrites=False)
    names = create_databases(client, 24)
    deployment.processes[store].send_signal(signal_number)
    time.sleep(2)
    # A bind mount follows the inode, and a truncated file would make a lookup fail.
    with hosts_path.open("r+") as hosts_file:
        hosts_file.write("127.0.0.2")
    arguments = deployment.arguments[store]
    arguments[arguments.index("--data-dir") + 1] = deployment.directory / f"{store}-replacement"
    deployment.ports[store] = deployment.next_port
    deployment.start_node(store, "--metrics-listen", f"127.0.0.1:{deployment.next_port + 1}")
    assert_inserts(deployment, client, store, names)


@pytest.mark.slow
@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL], ids=["trigger", "control"])
def test_paused_catalog_nodes_replaced_at_new_addresses(small_cluster: Cluster, signal_number: int) -> None:
    """A front reaches the replacements of paused catalog nodes at their new addresses.

    Control: the same holds if the first processes were killed.
    """
    deployment = create_deployment(small_cluster)
    admin = deployment.create_client().admin
    for name in deployment.list_nodes("catalog"):
        replace_node(deployment, name, signal_number)
        require_condition(deployment.wait_until_ready(name, 60), f"the replacement of {name} is ready")
        time.sleep(5)
    time.sleep(10)
    status = capture_status(admin.command, "createDatabase", "user_a", region="us-east")
    assert status == "ok", f"createDatabase gives {status}"


@pytest.mark.parametrize(
    "has_database", [pytest.param(False, id="trigger"), pytest.param(True, id="control", marks=pytest.mark.slow)]
)
def test_late_delete_on_missing_database(small_cluster: Cluster, has_database: bool) -> None:
    """A delete that was acknowledged for a missing database does not delete a later insert.

    A paused front holds a delete's first attempt until its retry and a later insert are acknowledged.

    Control: the same holds for an empty database.
    """
    ports, front_pid = start_second_front(small_cluster), small_cluster.get_node("us-east-front-0").pid
    roles = [{"role": "dbOwner", "db": "user_*"}]
    small_cluster.client.admin.command("createUser", "importer", pwd=PASSWORD, roles=roles, autoCreateRegion="us-east")
    if has_database:
        small_cluster.create_named_database()
    preferred_ports = ports[:1]
    client = MongoClient[Document](
        [f"127.0.0.1:{port}" for port in ports],
        username="importer",
        password=PASSWORD,
        socketTimeoutMS=1000,
        server_selector=lambda servers: [one for one in servers if one.address[1] in preferred_ports] or servers,
    )
    with client:
        require_condition(poll_until(lambda: len(client.nodes) == 2, 10), "the driver knows both fronts")
        profiles = client.user_a.profiles
        profiles.find_one()
        os.kill(front_pid, signal.SIGSTOP)
        deleted_count = profiles.delete_one({"_id": "ada"}).deleted_count
        preferred_ports[:] = ports[1:]
        profiles.insert_one({"_id": "ada"})
        require_condition(deleted_count == 0 and profiles.find_one(), "the insert follows the delete")
        os.kill(front_pid, signal.SIGCONT)
        time.sleep(3)
        document = profiles.find_one()
    assert document is not None, f"{document=} after the front resumed"
