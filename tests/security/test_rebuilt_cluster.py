"""A user of a lost cluster reads nothing of its successor."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import (
    PASSWORD,
    REGIONS,
    Document,
    assert_promise,
    run_cluster,
    wait_until,
)
from markers import with_trigger
from outcomes import Failure, capture_outcome, capture_status
from scenarios.empty_restarts import restart_on_empty_disks


@pytest.mark.slow
@with_trigger
def test_pending_listing_across_a_rebuild(is_triggered: bool) -> None:
    """A user of a lost cluster gets no credentials of its successor. The control outlasts the front's proof."""
    with run_cluster(REGIONS[:1], ["--front-threads", 1]) as cluster, ThreadPoolExecutor(1) as executor:
        cluster.cleanup.callback(cluster.kill_running_nodes)
        cluster.create_user("former_owner", "root", "admin")
        options: Document = {"username": "former_owner", "password": PASSWORD, "retryReads": False, "timeoutMS": 20_000}
        admin = cluster.connect_client(front_index=0, serverSelectionTimeoutMS=2000, **options).admin
        admin.command("usersInfo", 1)
        old_front, new_front = cluster.list_nodes("front")
        nodes = cluster.list_nodes("store") + cluster.list_nodes("catalog")
        cluster.kill_nodes(new_front.name, *(node.name for node in nodes))
        start_time = time.monotonic()
        listing = executor.submit(capture_outcome, admin.command, "usersInfo", 1, showCredentials=True)
        time.sleep(0.2)
        cluster.pause_node(old_front.name)
        cluster.start_process("front", "--config", cluster.directory / "config" / f"{new_front.name}.toml")
        restart_on_empty_disks(cluster, nodes)
        new_admin = cluster.connect_client(front_index=1).admin
        wait_until(
            lambda: capture_status(new_admin.command, "createUser", "new_owner", pwd=PASSWORD, roles=[]) == "ok",
            "the new cluster has a user",
        )
        time.sleep(0 if is_triggered else 10)
        pause_s = time.monotonic() - start_time
        cluster.resume_node(old_front.name)
        reply = listing.result()
        users = [] if isinstance(reply, Failure) else [(user["user"], *user["credentials"]) for user in reply["users"]]
        assert_promise(not users, f"after a pause of {pause_s:.1f} s, former_owner has received {users}")
