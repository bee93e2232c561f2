"""Checks that deleted values leave the target region of an unfinished move. Needs `unshare` on PATH."""

import contextlib
import os
import secrets
import socket
import threading
import time
from collections.abc import Sequence

import pytest

from documents import count_files_with_marker
from faults.deployment import Deployment
from faults.disk_faults import RateLimitedLink
from harness import REGIONS, Cluster, Database, poll_until, require_condition
from scenarios.operations import create_deployment, require_success
from scenarios.small_disks import SMALL_DISK_CONFIGURATION, limit_region_bandwidth, move_to_small_disks

ERASURE_DEADLINE_S = 15
ERASURE_TIMEOUT_S = ERASURE_DEADLINE_S + 7
CONFIGURATION = SMALL_DISK_CONFIGURATION.replace("seconds = 30", f"seconds = {ERASURE_DEADLINE_S}")
SOURCE_REGION, TARGET_REGION = REGIONS[:2]


def create_marked_database(deployment: Deployment, size_mb: int) -> tuple[Database, str]:
    """Return an incompressible database, and a random value that only its first document contains."""
    client, marker = deployment.create_client(), secrets.token_urlsafe(16)
    client.admin.command("createDatabase", "user_a", region=SOURCE_REGION)
    client.user_a.entries.insert_one({"_id": -1, "text": marker})
    for start in range(0, size_mb * 100, 100):
        client.user_a.entries.insert_many({"_id": start + index, "body": os.urandom(10_000)} for index in range(100))
    return client.user_a, marker


def count_marked_files(deployment: Deployment, marker: str, regions: Sequence[str] = REGIONS[:2]) -> dict[str, int]:
    return {
        region: sum(
            count_files_with_marker(deployment.directory / store, marker.encode())
            for store in deployment.initial_members[region]
        )
        for region in regions
    }


def start_move(deployment: Deployment, database: Database, marker: str) -> None:
    require_success(deployment, "move-database", database.name, "--to-region", TARGET_REGION, "--no-wait")
    has_arrived = poll_until(lambda: count_marked_files(deployment, marker, [TARGET_REGION])[TARGET_REGION], 20, 0.02)
    require_condition(has_arrived, "the target has the first part of the copy")


def count_moves(database: Database) -> int:
    return len(database.client.admin.command("listMoves")["moves"])


def erase_marked_document(deployment: Deployment, database: Database, marker: str) -> None:
    require_condition(database.entries.delete_one({"_id": -1}).deleted_count == 1, "the document is deleted")
    database.command("compact", "entries")
    is_erased = poll_until(lambda: not any(count_marked_files(deployment, marker).values()), ERASURE_TIMEOUT_S, 1)
    description = (
        f"files with the value at most {ERASURE_TIMEOUT_S} s after compact: {count_marked_files(deployment, marker)}; "
        f"unfinished moves: {count_moves(database)}"
    )
    assert is_erased, description


@pytest.mark.slow
@pytest.mark.parametrize("awaits_move", [False, True], ids=["trigger", "control"])
def test_compact_during_move(small_cluster: Cluster, awaits_move: bool) -> None:
    """A document that is deleted and compacted while its database moves leaves the files of both regions.

    Control: the same holds after the move.
    """
    deployment = create_deployment(small_cluster, region_count=2, extra_configuration=CONFIGURATION)
    limit_region_bandwidth(small_cluster, deployment, 2_500_000)
    database, marker = create_marked_database(deployment, size_mb=8)
    start_move(deployment, database, marker)
    poll_until(lambda: not awaits_move or count_moves(database) == 0, 30)
    require_condition((count_moves(database) == 0) == awaits_move, f"the move has ended only if {awaits_move=}")
    erase_marked_document(deployment, database, marker)


@pytest.mark.slow
@pytest.mark.parametrize("cancels_move", [False, True], ids=["trigger", "control"])
def test_compact_during_blocked_move(small_cluster: Cluster, cancels_move: bool) -> None:
    """A deleted and compacted document leaves the target of a move that waits for disk space.

    Control: the same holds if the move is cancelled first.
    """
    deployment = create_deployment(small_cluster, region_count=2, extra_configuration=CONFIGURATION)
    move_to_small_disks(small_cluster, deployment, deployment.initial_members[TARGET_REGION], 100)
    database, marker = create_marked_database(deployment, size_mb=60)
    start_move(deployment, database, marker)
    time.sleep(5)
    require_condition(count_moves(database) == 1, "the move waits for disk space")
    if cancels_move:
        require_success(deployment, "cancel-move", database.name)
    erase_marked_document(deployment, database, marker)


def create_linked_deployment(cluster: Cluster, link: RateLimitedLink) -> Deployment:
    """Route the source's stores and the target's to each other through `link`. The other nodes reach both directly."""
    deployment = create_deployment(cluster, region_count=3, extra_configuration=CONFIGURATION)
    # Both nodes send over a connection, whichever has opened it.
    for local_region, remote_region in ((SOURCE_REGION, TARGET_REGION), (TARGET_REGION, SOURCE_REGION)):
        overrides = []
        for name in deployment.initial_members[remote_region]:
            port = deployment.ports[name]
            link.forward_port(cluster, port + 100, port)
            overrides.append(f"--set=peer_addresses.{name}=127.0.0.1:{port + 100}")
        deployment.stop_nodes(deployment.initial_members[local_region])
        for name in deployment.initial_members[local_region]:
            deployment.start_node(name, *overrides)
        require_condition(deployment.wait_until_healthy(), f"the stores of {local_region} have restarted")
    return deployment


@pytest.mark.slow
@pytest.mark.parametrize("cancels_move", [False, True], ids=["trigger", "control"])
def test_compact_during_stalled_move(small_cluster: Cluster, cancels_move: bool) -> None:
    """A deleted and compacted document leaves the target of a move whose source can no longer reach that target.

    Control: the same holds if the move is cancelled first.
    """
    link = RateLimitedLink(2_500_000)
    deployment = create_linked_deployment(small_cluster, link)
    database, marker = create_marked_database(deployment, size_mb=8)
    start_move(deployment, database, marker)
    with link.lock:
        require_condition(count_moves(database) == 1, "the move is unfinished")
        if cancels_move:
            require_success(deployment, "cancel-move", database.name)
        erase_marked_document(deployment, database, marker)


class TriggeredLink(RateLimitedLink):
    """Forwards the first data that contains `trigger`, and nothing afterwards in either direction."""

    def __init__(self, bytes_per_second: float, trigger: bytes) -> None:
        super().__init__(bytes_per_second)
        self.trigger, self.stall_event = trigger, threading.Event()

    def copy_stream(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError), source:
            while data := source.recv(1 << 16):
                if self.stall_event.is_set():
                    continue
                if self.trigger in data:
                    self.stall_event.set()
                time.sleep(len(data) / self.bytes_per_second)
                destination.sendall(data)


@pytest.mark.slow
def test_compact_after_lost_reply_to_last_part(small_cluster: Cluster) -> None:
    """A deleted and compacted document leaves a target whose copy is complete, but whose answer is lost."""
    trigger = secrets.token_urlsafe(16)
    link = TriggeredLink(2_500_000, trigger.encode())
    deployment = create_linked_deployment(small_cluster, link)
    database, marker = create_marked_database(deployment, size_mb=8)
    start_move(deployment, database, marker)
    # The last part has the few changes that the snapshot lacks.
    database.entries.insert_one({"text": trigger})
    require_condition(link.stall_event.wait(30), "the source has sent the last part")
    has_arrived = poll_until(lambda: count_marked_files(deployment, trigger, [TARGET_REGION])[TARGET_REGION], 5, 0.02)
    require_condition(has_arrived and count_moves(database) == 1, "the target has the last part of an unfinished move")
    erase_marked_document(deployment, database, marker)
