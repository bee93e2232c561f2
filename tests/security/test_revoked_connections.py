"""A revocation takes effect whatever the revoked user sends."""

import asyncio
import subprocess
import threading
import time
from collections import Counter

import pytest

from archives import is_listening
from faults.tenant_load import Load, create_user, encode_message, open_connection
from faults.wire_client import Connection, get_code
from harness import (
    PASSWORD,
    REGIONS,
    Cluster,
    assert_promise,
    run_small_cluster,
    wait_until,
)

LOG_READER_BYTES_PER_SECOND = 2 << 20

CASES = ["trigger", "control"]


@pytest.mark.slow
@pytest.mark.parametrize("is_control_command", [True, False], ids=CASES)
def test_reader_cannot_block_its_own_revocation(is_control_command: bool) -> None:
    """The front logs to a pipe whose reader never stalls. One connection of a `read` user sends refused commands."""
    with run_small_cluster() as cluster:
        cluster.create_named_database("tenant_1")
        create_user(cluster, "reader", ("read", "tenant_1"))
        create_user(cluster, "operator", ("root", "admin"))
        (front,) = cluster.list_nodes("front")
        cluster.close_clients()
        cluster.kill_nodes(front.name)
        command = [cluster.binary, "front", "--config", str(cluster.directory / "config" / f"{front.name}.toml")]
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, bufsize=0)
        cluster.cleanup.callback(process.wait)
        cluster.cleanup.callback(process.kill)

        def read_log() -> None:
            assert process.stderr
            while data := process.stderr.read(1 << 16):
                time.sleep(len(data) / LOG_READER_BYTES_PER_SECOND)

        threading.Thread(target=read_log, daemon=True).start()
        wait_until(lambda: is_listening(cluster.base_port), "the front listens")
        cluster.client.tenant_1.entries.find_one()
        names = ["x" * 250] * 4200
        if is_control_command:
            message = encode_message("admin", {"createUser": "x", "roles": names})
        else:
            message = encode_message("other", {"find": "entries", "filter": {"name": {"$in": names}}})

        async def drop_user_under_load() -> Counter[int]:
            load, operator = Load("reader", message, 1, 100), await open_connection(cluster.base_port, "operator")
            await load.send_requests(await open_connection(cluster.base_port, "reader"))
            print(f"load: {load.reply_codes}")
            codes: Counter[int] = Counter()
            deadline = time.monotonic() + 15
            while time.monotonic() < deadline and not codes[0]:
                codes[get_code(await operator.run_command("admin", {"dropUser": "reader"}))] += 1
                await asyncio.sleep(0.25)
            operator.close()
            return codes

        codes = asyncio.run(drop_user_under_load())
        assert_promise(codes[0], f"root's dropUser did not succeed within 15 s: codes={dict(codes)}")


@pytest.mark.slow
@pytest.mark.parametrize("sends_pings", [True, False], ids=CASES)
def test_revoked_connections_do_not_lock_out_the_new_password(sends_pings: bool) -> None:
    """The holder of the old password keeps the user's share of connections open, and in the trigger sends `ping`."""
    with run_small_cluster(arguments=["--set", "front.max_connections=200"]) as cluster:
        cluster.create_named_database("tenant_1")
        create_user(cluster, "app", ("readWrite", "tenant_1"))

        async def log_in_after_revocation() -> dict[str, object]:
            connections = []
            for _ in range(200):
                connection = Connection(cluster.base_port, "app", PASSWORD)
                if not (await connection.log_in())["ok"]:
                    connection.close()
                    break
                connections.append(connection)
            cluster.client.admin.command("updateUser", "app", pwd="new password")
            for _ in range(6):
                for connection in connections if sends_pings else []:
                    await connection.run_command("admin", {"ping": 1})
                await asyncio.sleep(4)
            owner = Connection(cluster.base_port, "app", "new password")
            reply = await owner.run_command("tenant_1", {"find": "entries"})
            for connection in [owner, *connections]:
                connection.close()
            return {**reply, "revoked_connection_count": len(connections)}

        reply = asyncio.run(log_in_after_revocation())
        assert_promise(reply["ok"], f"24 s after the password change, a login with the new password gets {reply}")


def test_revocations_pass_a_log_that_is_not_read(small_cluster: Cluster) -> None:
    """One tenant exhausts only its share of the log. Several fill it, and each can still be dropped."""
    names = [f"tenant_{index}" for index in range(5)]
    for name in names:
        create_user(small_cluster, name, ("dbOwner", name))
    (front,) = small_cluster.list_nodes("front")
    small_cluster.close_clients()
    small_cluster.kill_nodes(front.name)
    config_path = small_cluster.directory / "config" / f"{front.name}.toml"
    process = subprocess.Popen([small_cluster.binary, "front", "--config", config_path], stderr=subprocess.PIPE)
    small_cluster.cleanup.enter_context(process)
    small_cluster.cleanup.callback(process.kill)
    wait_until(lambda: is_listening(small_cluster.base_port), "the front listens")
    admin, command = small_cluster.client.admin, {"createDatabases": ["x" * 250] * 4000, "region": REGIONS[0]}

    def send_until_refused(name: str) -> str:
        tenant = small_cluster.connect_client(username=name, password=PASSWORD).admin
        replies = (tenant.command(command, check=False) for _ in range(100))
        return next(str(reply["errmsg"]) for reply in replies if reply.get("code") == 96)

    assert "the user's share" in send_until_refused(names[0])
    admin.command("listMoves")
    assert "because the front's log is full" in [send_until_refused(name) for name in names[1:]][-1]
    for name in names:
        admin.command("dropUser", name)


def test_cut_off_front_shows_no_roles(small_cluster: Cluster) -> None:
    """Such a front cannot know whether the credential has been revoked."""
    admin, (front,) = small_cluster.client.admin, small_cluster.list_nodes("front")
    assert admin.command("connectionStatus")["authInfo"]["authenticatedUserRoles"]
    small_cluster.isolate_target(front.name)
    wait_until(lambda: admin.command("connectionStatus", check=False).get("code") == 133, "the proof has expired", 20)
