"""Measures control commands on a running local cluster. Run it with `.venv/bin/python`, which `scripts/test` creates.

`moves` moves the databases to the second region and back, and prints the rate and the cost per move.
`revocations` drops users that are reading in every region, and prints how long the fronts kept accepting them.
"""

import argparse
import json
import os
import statistics
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from pymongo import MongoClient
from pymongo.collection import Collection
from pymongo.errors import OperationFailure

Document = dict[str, Any]
Client = MongoClient[Document]
# The cost of a move includes this much time afterwards, in which the source deletes and the target checkpoints.
CLEANUP_DURATION_S = 4
REVOCATION_CODES = (13, 18)


def read_usage(cluster: Document) -> tuple[float, float]:
    """Returns the CPU milliseconds and the megabytes written to disk, over all nodes."""
    cpu_ticks = written_bytes = 0
    for node in cluster["nodes"]:
        cpu_ticks += sum(map(int, Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()[11:13]))
        written_bytes += int(Path(f"/proc/{node['pid']}/io").read_text().partition("\nwrite_bytes:")[2].split()[0])
    return cpu_ticks * 1000 / os.sysconf("SC_CLK_TCK"), written_bytes / 1e6


def measure_moves(cluster: Document, client: Client, round_count: int, prefix: str) -> None:
    names = [name for name in client.list_database_names() if name.startswith(prefix)]
    for region in list(cluster["regions"])[1::-1] * round_count:
        start_usage, start_time = read_usage(cluster), time.monotonic()
        if errors := client.admin.command("moveDatabases", names, toRegion=region)["errors"]:
            raise SystemExit(f"{len(errors)} moves failed, the first with {errors[0]}")
        rate = len(names) / (time.monotonic() - start_time)
        time.sleep(CLEANUP_DURATION_S)
        cpu_ms, written_mb = (
            (end - start) / len(names) for start, end in zip(start_usage, read_usage(cluster), strict=True)
        )
        print(
            f"to {region}: {rate:.0f} moves/s, each {cpu_ms:.1f} ms of CPU and {written_mb:.1f} MB written", flush=True
        )


def read_until_revoked(collection: Collection[Document]) -> float:
    """Returns the time at which the last accepted read was sent."""
    accepted_time = time.monotonic()
    with collection.database.client:
        try:
            while True:
                send_time = time.monotonic()
                collection.find_one()
                accepted_time = send_time
                time.sleep(0.005)
        except OperationFailure as error:
            if error.code not in REVOCATION_CODES:
                raise
    return accepted_time


def measure_revocations(cluster: Document, client: Client, round_count: int) -> None:
    for region in cluster["regions"]:
        client.admin.command("createDatabase", f"probe_{region}", region=region)
    reply_delays, read_delays = [], []
    for _ in range(round_count):
        user, password = uuid.uuid4().hex, uuid.uuid4().hex
        client.admin.command("createUser", user, pwd=password, roles=[{"role": "read", "db": "probe_*"}])
        collections = [
            Client(description["uri"], username=user, password=password)[f"probe_{region}"].entries
            for region, description in cluster["regions"].items()
        ]
        with ThreadPoolExecutor(len(collections)) as executor:
            accepted_times = executor.map(read_until_revoked, collections)
            time.sleep(1)
            start_time = time.monotonic()
            client.admin.command("dropUser", user)
            reply_delays.append(time.monotonic() - start_time)
            read_delays.append(max(accepted_times) - start_time)
    for label, delays in (("the reply", reply_delays), ("the last accepted read", read_delays)):
        print(f"from dropUser to {label}: median {statistics.median(delays):.2f} s, maximum {max(delays):.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["moves", "revocations"])
    parser.add_argument("--dir", type=Path, required=True, help="the directory of the running cluster")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--prefix", default="", help="of the names of the databases to move")
    arguments = parser.parse_args()
    cluster = json.loads((arguments.dir / "cluster.json").read_text())
    with Client(next(iter(cluster["regions"].values()))["uri"]) as client:
        if arguments.measurement == "moves":
            measure_moves(cluster, client, arguments.rounds, arguments.prefix)
        else:
            measure_revocations(cluster, client, arguments.rounds)


if __name__ == "__main__":
    main()
