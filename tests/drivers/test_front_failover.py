"""Drivers and the command line leave a front that is cut off or silent."""

import subprocess
from collections.abc import Iterator

import pytest
from pymongo.errors import OperationFailure

from control import PASSWORD, create_user, expect_error
from harness import BINARY_PATH, Client, Cluster, run_cluster, wait_until

HOST_UNREACHABLE, UNAVAILABLE_CODE, UNAVAILABLE_EXIT_CODE = 6, 133, 3


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--fronts", 2, "--set", "front.enable_test_commands=true"]) as running_cluster:
        yield running_cluster


def count_failed_reads(client: Client, database_name: str, read_count: int) -> int:
    failure_count = 0
    for _ in range(read_count):
        try:
            client[database_name].entries.find_one()
        except OperationFailure:
            failure_count += 1
    return failure_count


def test_driver_prefers_a_front_that_is_not_cut_off(cluster: Cluster) -> None:
    name = cluster.create_database().name
    client = cluster.connect_client(heartbeatFrequencyMS=500)
    single_front_client = cluster.connect_client(front_index=0, heartbeatFrequencyMS=500)
    assert count_failed_reads(client, name, 50) + count_failed_reads(single_front_client, name, 1) == 0
    cluster.isolate_target(cluster.list_nodes("front")[0].name)
    wait_until(lambda: count_failed_reads(single_front_client, name, 1), "the front is cut off")
    wait_until(lambda: count_failed_reads(client, name, 50) == 0, "the driver uses only the other front", timeout_s=40)
    with expect_error(UNAVAILABLE_CODE):
        single_front_client[name].entries.find_one()


def test_cut_off_front_does_not_report_a_new_password_as_wrong(cluster: Cluster) -> None:
    name, admin = cluster.create_database().name, cluster.connect_client(front_index=1).admin
    user = create_user(admin.client, "read", name)
    client = cluster.connect_client(front_index=0, username=user, password=PASSWORD)
    client[name].entries.find_one()
    cluster.isolate_target(cluster.list_nodes("front")[0].name)
    admin.command("updateUser", user, pwd="new password")

    def lacks_proof() -> bool:
        return "cannot verify credentials" in client[name].command("count", "entries", check=False).get("errmsg", "")

    wait_until(lacks_proof, "the front's revocation proof has expired")
    with expect_error(HOST_UNREACHABLE, "cannot verify credentials"):
        cluster.connect_client(front_index=0, username=user, password="new password")[name].entries.find_one()


def test_command_line_fails_if_its_front_stops_answering(cluster: Cluster) -> None:
    front, admin = cluster.list_nodes("front")[0], cluster.connect_client(front_index=0).admin
    blocking = {"failCommands": ["dropUser"], "blockConnection": True, "blockTimeMS": 600_000}
    admin.command("configureFailPoint", "failCommand", mode="alwaysOn", data=blocking)
    user_info = cluster.get_uri().rpartition("@")[0]
    command = [str(BINARY_PATH), "drop-user", "missing", "--uri", f"{user_info}@{front.address}/?connectTimeoutMS=2000"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            # A front that answers `hello` may take any time for a command.
            with pytest.raises(subprocess.TimeoutExpired):
                process.wait(timeout=6)
            cluster.pause_node(front.name)
            assert process.wait(timeout=50) == UNAVAILABLE_EXIT_CODE
        finally:
            process.kill()
            cluster.resume_node(front.name)
