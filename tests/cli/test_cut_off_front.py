"""The command line uses another front of its connection string when one is cut off from the cluster."""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import assert_promise, require_condition, run_cluster, run_hearthdb

REGION = "us-east"
DATABASE_NAMES = [f"user_{index}" for index in range(10)]


@pytest.mark.parametrize(
    ("fault", "front_index"),
    [
        pytest.param("isolation", 0),
        pytest.param("isolation", 1),
        pytest.param("crash", 0, id="control"),
    ],
)
def test_backup_and_restore_beside_failed_front(tmp_path: Path, fault: str, front_index: int) -> None:
    """The connection string has two fronts, and one fails. Control: that front has exited instead."""
    with run_cluster([REGION], ["--front-threads", 1]) as cluster:
        cluster.cleanup.callback(cluster.kill_running_nodes)
        uri, client = cluster.get_uri(), cluster.connect_client()
        client.admin.command("createDatabases", DATABASE_NAMES, region=REGION)
        for name in DATABASE_NAMES:
            client[name].entries.insert_one({})
        run_hearthdb("backup", "--all", "--output", tmp_path / "first.backup", "--uri", uri)

        front = f"{REGION}-front-{front_index}"
        if fault == "isolation":
            cluster.isolate_target(front)
        else:
            cluster.kill_nodes(front)
        time.sleep(10)
        client = cluster.connect_client()
        document_counts = [len(list(client[name].entries.find())) for name in DATABASE_NAMES]
        require_condition(set(document_counts) == {1}, "a driver with the same connection string reads all databases")

        commands: list[list[object]] = [
            ["status", "--check"],
            ["backup", "--all", "--output", tmp_path / "second.backup"],
            ["restore", "--input", tmp_path / "first.backup", "--drop"],
        ]
        results = {command[0]: run_hearthdb(*command, "--uri", uri, check=False) for command in commands}

        failures = {name: result.stderr[:200] for name, result in results.items() if result.returncode != 0}
        assert_promise(not failures, f"all commands succeed through the other front: {failures=}")


@pytest.mark.slow
@pytest.mark.parametrize("is_isolated", [True, False], ids=["trigger", "control"])
def test_backup_and_restore_at_the_start_of_a_cut(tmp_path: Path, is_isolated: bool) -> None:
    """The same holds if the commands log in to that front before it has noticed the cut. Control: it has exited."""
    with run_cluster([REGION], ["--front-threads", 1]) as cluster:
        cluster.cleanup.callback(cluster.kill_running_nodes)
        uri, client = cluster.get_uri(), cluster.connect_client()
        saved_names = [f"saved_{name}" for name in DATABASE_NAMES]
        client.admin.command("createDatabases", DATABASE_NAMES + saved_names, region=REGION)
        for name in DATABASE_NAMES + saved_names:
            client[name].entries.insert_one({})
        run_hearthdb("backup", *DATABASE_NAMES, "--output", tmp_path / "first.backup", "--uri", uri)

        (cluster.isolate_target if is_isolated else cluster.kill_nodes)(f"{REGION}-front-0")
        commands: list[list[object]] = [
            ["backup", *saved_names, "--output", tmp_path / "second.backup"],
            ["restore", "--input", tmp_path / "first.backup", "--drop"],
        ]
        with ThreadPoolExecutor() as executor:
            results = executor.map(lambda command: run_hearthdb(*command, "--uri", uri, check=False), commands)

        failures = {result.args[1]: result.stderr[:200] for result in results if result.returncode != 0}
        assert_promise(not failures, f"both commands succeed through the other front: {failures=}")
