"""Drivers and the command line leave a front that is cut off or silent."""

import json
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

import pytest
from pymongo.errors import OperationFailure

from control import PASSWORD, create_user, expect_error
from harness import BINARY_PATH, REPOSITORY_DIRECTORY, Client, Cluster, assert_promise, run_cluster, wait_until
from markers import with_trigger
from scenarios.driver_programs import run_node_script

HOST_UNREACHABLE, UNAVAILABLE_CODE, UNAVAILABLE_EXIT_CODE = 6, 133, 3
PROGRAM_DIRECTORY = REPOSITORY_DIRECTORY / "tests/support/programs"
# Longer than a front holds its requests, and than the drivers' default interval between two checks of a front.
ISOLATION_DURATION_S = 12
# Between the detection of an outage and the end of the wait for a restart.
PAUSE_DURATION_S = 3


@pytest.fixture
def cluster(request: pytest.FixtureRequest) -> Iterator[Cluster]:
    """The optional parameter is the number of each front's threads."""
    thread_arguments = ["--front-threads", request.param] if hasattr(request, "param") else []
    with run_cluster(
        ["us-east"], ["--fronts", 2, *thread_arguments, "--set", "front.enable_test_commands=true"]
    ) as running_cluster:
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
    # A retry opens a connection to any thread, and one through which the user has never logged in answers with error 6.
    for _ in range(16):
        cluster.connect_client(front_index=0).admin.command("ping")
    cluster.isolate_target(cluster.list_nodes("front")[0].name)
    wait_until(lambda: count_failed_reads(single_front_client, name, 1), "the front is cut off")
    wait_until(lambda: count_failed_reads(client, name, 50) == 0, "the driver uses only the other front", timeout_s=40)
    with expect_error(UNAVAILABLE_CODE):
        single_front_client[name].entries.find_one()


@pytest.mark.parametrize("program", ["paced_requests.js", "paced_requests.py"])
def test_driver_with_default_settings_leaves_a_cut_off_front(cluster: Cluster, program: str) -> None:
    database = cluster.create_database()
    interpreter = "node" if program.endswith(".js") else sys.executable
    command = [interpreter, str(PROGRAM_DIRECTORY / program), cluster.get_uri(), database.name]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None and process.stdout.readline() == "ready\n"
        cluster.isolate_target(cluster.list_nodes("front")[0].name)
        time.sleep(ISOLATION_DURATION_S)
        outcome_counts = json.loads(process.communicate()[0])
    request_count = sum(outcome_counts.values())
    assert outcome_counts["ok"] > 0.99 * request_count, outcome_counts
    # Only a write that was in flight may fail, with an unknown outcome.
    assert set(outcome_counts) <= {"ok", str(HOST_UNREACHABLE)}, outcome_counts
    written_count = cluster.connect_client(front_index=1)[database.name].entries.count_documents({})
    write_count = sum(index % 3 > 0 for index in range(request_count))
    assert written_count >= write_count - (request_count - outcome_counts["ok"])


@pytest.mark.known_issue("Node.js does not rerun a transaction that waits for a connection when its pool is cleared")
@pytest.mark.cluster_settings(arguments=("--set", "front.enable_test_commands=true"))
@with_trigger
def test_queued_transaction_at_a_redirect(small_cluster: Cluster, is_triggered: bool) -> None:
    small_cluster.create_named_database()
    status = run_node_script("queued_transaction.js", small_cluster.get_uri(), isTrigger=is_triggered)
    assert_promise(status == "ok", f"{status=}")


@pytest.mark.parametrize("cluster", [1], indirect=True, ids=["one_thread"])
def test_cut_off_front_does_not_report_a_new_password_as_wrong(cluster: Cluster) -> None:
    """Its front has one thread, because each thread caches only the users that have logged in through it."""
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


def test_command_line_fails_if_its_front_stops_responding(cluster: Cluster) -> None:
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


def test_single_front_serves_requests_through_a_pause_of_all_stores(cluster: Cluster) -> None:
    """The front redirects the first attempts, and must hold their retries."""
    name = cluster.create_database().name
    entries = cluster.connect_client(front_index=0)[name].entries
    entries.insert_one({"_id": 0})

    def run_transaction() -> None:
        with entries.database.client.start_session() as session:
            session.with_transaction(lambda session: entries.insert_one({"_id": 2}, session=session))

    stores = cluster.list_nodes("store")
    for store in stores:
        cluster.pause_node(store.name)
    with ThreadPoolExecutor() as executor:
        operations: list[Callable[[], object]] = [
            entries.find_one,
            lambda: entries.insert_one({"_id": 1}),
            run_transaction,
        ]
        requests = [executor.submit(operation) for operation in operations]
        time.sleep(PAUSE_DURATION_S)
        for store in stores:
            cluster.resume_node(store.name)
    assert [request.exception() for request in requests] == [None] * 3
    assert entries.count_documents({}) == 3
