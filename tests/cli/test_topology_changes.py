"""Changes of a running cluster's shards and regions."""

import signal
import time

import pytest

from harness import (
    PASSWORD,
    REGIONS,
    Cluster,
    assert_promise,
    poll_until,
    require_condition,
    run_hearthdb,
    wait_until,
)
from scenarios.separate_nodes import bootstrap_deployment, define_deployment, insert_document, require_success


@pytest.mark.slow
@pytest.mark.parametrize("shard_count", [10_000, 1_000], ids=["trigger", "control"])
def test_region_serves_after_growth_to_many_shards(shard_count: int) -> None:
    """A region of three stores serves within 45 s of `configure-region --min-shards 10000`, or refuses the command.

    Control: the same holds for 1,000 shards.
    """
    with define_deployment() as deployment:
        bootstrap_deployment(deployment)
        client = deployment.create_client()
        client.admin.command("createDatabase", "user_1", region=REGIONS[0])
        deployment.run_cli("configure-region", REGIONS[0], "--min-shards", shard_count)
        time.sleep(10)

        is_serving = poll_until(lambda: all(insert_document(client, "user_1", 2) == "ok" for _ in range(20)), 35)
        readiness = [deployment.get_readiness(name) for name in deployment.list_nodes("store")]
        assert_promise(is_serving, f"inserts still fail 45 s after the command; /ready of the stores: {readiness}")


@pytest.mark.slow
@pytest.mark.parametrize("has_failed_removal", [True, False], ids=["trigger", "control"])
def test_repeated_removal_of_auto_create_region(has_failed_removal: bool) -> None:
    """`remove-region` does not remove the `autoCreateRegion` of a user that was created after an earlier attempt.

    The earlier attempt fails because another region does not answer. Control: there is no earlier attempt.
    """
    paused_region, removed_region = REGIONS[1:]
    with define_deployment(region_count=3) as deployment:
        bootstrap_deployment(deployment)
        require_success(deployment, "configure-region", removed_region, "--draining", "true")
        if has_failed_removal:
            paused_processes = [deployment.processes[name] for name in deployment.initial_members[paused_region]]
            for process in paused_processes:
                process.send_signal(signal.SIGSTOP)
            time.sleep(3)
            exit_code = deployment.run_cli("remove-region", removed_region).returncode
            for process in paused_processes:
                process.send_signal(signal.SIGCONT)
            require_condition(exit_code == 3, f"the first attempt fails as unavailable, but {exit_code=}")
            require_condition(deployment.wait_until_healthy(), "the paused region has returned")
        password_path = deployment.directory / "app.password"
        password_path.write_text(PASSWORD)
        options = [
            "--password-file",
            password_path,
            "--roles",
            "dbOwner@user_*",
            "--auto-create-region",
            removed_region,
        ]
        is_user_created = deployment.run_cli("create-user", "app", *options).returncode == 0

        is_removed = deployment.run_cli("remove-region", removed_region).returncode == 0
        if is_user_created and is_removed:
            outcome = insert_document(deployment.create_client(username="app", password=PASSWORD), "user_1")
            assert_promise(outcome == "ok", f"remove-region succeeded, and the user's first write gave {outcome}")


@pytest.mark.slow
@pytest.mark.cluster_settings(region_count=3)
@pytest.mark.parametrize("removed_region", [REGIONS[0], REGIONS[2]], ids=["trigger", "control"])
def test_dir_option_after_removal_of_first_region(small_cluster: Cluster, removed_region: str) -> None:
    """A command with `--dir` reaches a local cluster whose first region has been removed.

    Control: the last region has been removed.
    """
    remaining_uri = small_cluster.get_uri(REGIONS[1])
    run_hearthdb("configure-region", removed_region, "--draining", "true", "--uri", remaining_uri)
    run_hearthdb("remove-region", removed_region, "--uri", remaining_uri)
    [front] = small_cluster.list_nodes("front", removed_region)
    wait_until(lambda: small_cluster.get_node(front.name).state == "exited", f"{front.name} has exited")

    outcome = small_cluster.run_cli("status", check=False)
    assert_promise(outcome == "ok", f"`hearthdb status --dir` gave {outcome}")
