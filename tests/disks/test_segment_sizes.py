"""Checks the log with a `raft_log.max_segment_bytes` that is not a multiple of 4,096.

`erasure_with_unaligned_segments` shows its bug only if TMPDIR requires aligned direct I/O, as ext4 does.
`sole_voter_with_unaligned_segments` shows its bug only if TMPDIR does not, as with tmpfs.
"""

import os
import secrets
import signal

import pytest

from documents import count_files_with_marker
from faults.deployment import Deployment
from harness import REGIONS, Cluster, poll_until, require_condition
from outcomes import capture_outcome
from scenarios.operations import create_deployment

UNALIGNED_BYTES = 1_000_000
ALIGNED_BYTES = 1_048_576
DOCUMENT_COUNT = 40
ERASURE_DEADLINE_S = 15


def create_filled_deployment(cluster: Cluster, segment_bytes: int, extra_configuration: str = "") -> Deployment:
    configuration = f"[raft_log]\nmax_segment_bytes = {segment_bytes}\n{extra_configuration}"
    deployment = create_deployment(cluster, extra_configuration=configuration)
    client = deployment.create_client()
    client.admin.command("createDatabase", "user_a", region=REGIONS[0])
    for _ in range(DOCUMENT_COUNT):
        client.user_a.entries.insert_one({"body": os.urandom(60_000)})
    return deployment


@pytest.mark.slow
@pytest.mark.parametrize("segment_bytes", [UNALIGNED_BYTES, ALIGNED_BYTES], ids=["trigger", "control"])
def test_sole_voter_with_unaligned_segments(small_cluster: Cluster, segment_bytes: int) -> None:
    """A shard's only voter restarts after SIGTERM with all its commits, and reports no corruption.

    Control: the same holds with a multiple of 4,096.
    """
    deployment = create_filled_deployment(small_cluster, segment_bytes)
    survivor, *lost_names = deployment.list_nodes("store")
    deployment.stop_nodes([survivor, *lost_names], signal.SIGTERM)
    deployment.start_survivor(survivor, lost_names)
    require_condition(deployment.wait_until_ready(survivor), "the survivor is ready after the override")
    entries = deployment.create_client().user_a.later_entries
    require_condition(poll_until(lambda: capture_outcome(entries.find_one) is None, 20), "the survivor serves")
    for _ in range(DOCUMENT_COUNT):
        entries.insert_one({"body": os.urandom(60_000)})
    deployment.stop_nodes([survivor], signal.SIGTERM)
    process = deployment.start_survivor(survivor, lost_names)
    poll_until(lambda: process.poll() is not None or deployment.get_readiness(survivor)[0] == 200, 20)
    if process.poll() is not None:
        pytest.fail(f"exit code {process.returncode}: {deployment.read_log(survivor)[-1]}")
    document_count = capture_outcome(entries.count_documents, {})
    report_count = sum("the log is corrupt" in line for line in deployment.read_log(survivor))
    assert (document_count, report_count) == (DOCUMENT_COUNT, 0), f"{document_count=}, corruption {report_count=}"


@pytest.mark.slow
@pytest.mark.parametrize("segment_bytes", [UNALIGNED_BYTES, ALIGNED_BYTES], ids=["trigger", "control"])
def test_erasure_with_unaligned_segments(small_cluster: Cluster, segment_bytes: int) -> None:
    """A dropped database leaves the log within the erasure deadline.

    Control: the same holds with a multiple of 4,096.
    """
    storage_table = f"[storage]\nerasure_deadline_seconds = {ERASURE_DEADLINE_S}"
    deployment = create_filled_deployment(small_cluster, segment_bytes, storage_table)
    client, marker = deployment.create_client(), secrets.token_bytes(24)
    client.user_a.entries.insert_one({"body": marker})
    require_condition(count_files_with_marker(deployment.directory, marker), "the files contain the marker")
    client.drop_database("user_a")
    timeout_s = ERASURE_DEADLINE_S + 7
    is_erased = poll_until(lambda: count_files_with_marker(deployment.directory, marker) == 0, timeout_s, 1)
    warnings = [line for line in deployment.read_log("us-east-store-0") if "cannot prepare a log segment" in line]
    assert is_erased, f"{is_erased=} within {timeout_s} s; {len(warnings)} warnings: {warnings[:1]}"
