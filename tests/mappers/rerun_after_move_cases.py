"""Checks Mongoose's reruns after a store's absence and after a move. overrides.js needs `mongoose`."""

import asyncio
import contextlib
import json
import subprocess
import time
from typing import Any

import pytest

from drivers.driver_cases import build_uri, start_proxy
from faults.harness import PROGRAM_DIRECTORY, Cluster, Verdict, define_case, require_condition
from faults.network import ProxiedNetwork
from faults.tcp_proxy import DROP_REQUEST, FORWARD, Command

LEADER_BALANCING_S = 5
RECONNECTION_S = 3


class ResettingNetwork(ProxiedNetwork):
    """Closes every connection between the two nodes in `cut_link`."""

    cut_link: frozenset[str] = frozenset()

    async def copy_stream(
        self, sender: str, receiver: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while (data := await reader.read(1 << 16)) and {sender, receiver} != self.cut_link:
                writer.write(data)
                await writer.drain()


def judge_scenario(uri: str, scenario: str, **options: Any) -> Verdict:
    command = ["node", str(PROGRAM_DIRECTORY / "overrides.js"), uri, json.dumps({"scenario": scenario, **options})]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    require_condition(result.returncode == 0, f"{scenario} succeeds, but it printed {result.stderr[-300:]!r}")
    report = json.loads(result.stdout)
    return report["storedCount"] >= report["acknowledgedCount"], str(report)


def run_saves_after_reset(cluster: Cluster, cuts_link: bool) -> Verdict:
    network, admin = ResettingNetwork(cluster), cluster.client.admin
    time.sleep(LEADER_BALANCING_S)
    cluster.create_database()
    home = admin.command("describeDatabase", "user_a")
    shards = admin.command("describeRegion", home["region"])["shards"]
    leader = next(shard["leader"] for shard in shards if shard["id"] == home["shard"])
    front, follower = (
        next(name for name, node in network.nodes.items() if node["role"] == role and name != leader)
        for role in ("front", "store")
    )

    def select_action(command: Command) -> str:
        if command.get("find") == "cut_link" and cuts_link:
            network.cut_link = frozenset([front, follower])
        if command.get("find") == "heal_link":
            time.sleep(1)
            network.cut_link = frozenset()
            time.sleep(RECONNECTION_S)
            # A front reconnects only when it has a message to send.
            for _ in range(10):
                cluster.client.user_a.events.insert_one({})
                time.sleep(0.1)
        return DROP_REQUEST if command.get("find") == "reset_connection" else FORWARD

    port = start_proxy(cluster, [cluster.options.base_port], select_action=select_action)
    return judge_scenario(build_uri(cluster, [port]), "saveAfterReset")


@pytest.mark.slow
@define_case()
def check_save_after_store_reconnection(cluster: Cluster) -> Verdict:
    """An acknowledged rerun after a reset stores its save, although one store was cut off during the first attempt."""
    return run_saves_after_reset(cluster, cuts_link=True)


@pytest.mark.slow
@define_case()
def check_save_after_store_reconnection_control(cluster: Cluster) -> Verdict:
    """The same if the front reaches all stores."""
    return run_saves_after_reset(cluster, cuts_link=False)


@pytest.mark.known_issue("An object mapper's rerun can lose a save")
@define_case(region_count=2)
def check_save_hook_during_move(cluster: Cluster) -> Verdict:
    """An acknowledged save behind isModified() is stored, although a move failed the statement of its post hook."""
    cluster.create_database()
    return judge_scenario(cluster.get_uri(), "saveWithHook", hasMove=True)


@pytest.mark.slow
@define_case(region_count=2)
def check_save_hook_during_move_control(cluster: Cluster) -> Verdict:
    """The same without the move."""
    cluster.create_database()
    return judge_scenario(cluster.get_uri(), "saveWithHook", hasMove=False)
