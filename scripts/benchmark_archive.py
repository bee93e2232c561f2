#!/usr/bin/env python3
"""Measures continuous backup and the region feed in new one-region clusters. Run it with `.venv/bin/python`.

`main-job` saturates two clusters in turns. One has an archive and a consumer of the feed, and its lag is sampled.
`restore` restores one database, and then the whole region into a new cluster.
"""

import argparse
import contextlib
import json
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from benchmark_scenarios import run_cluster
from benchmark_streams import Document, read_cpu_seconds
from pymongo import MongoClient

REGION = "us-east"
WARMUP_SECONDS = 2
SAMPLE_INTERVAL_S = 0.25
# Checkpoints and uploads continue after a load or a restore.
SETTLING_TIME_S = 4
ARCHIVE_TIMEOUT_S = 600


@dataclass
class Cluster:
    arguments: argparse.Namespace
    directory: str
    manifest: Document
    client: MongoClient[Any]

    def start_program(self, *command: str | Path) -> subprocess.Popen[str]:
        prefix = ["taskset", "-c", self.arguments.generator_cpus]
        return subprocess.Popen([*prefix, *command, "--dir", self.directory], stdout=subprocess.PIPE, text=True)

    def start_hearthdb(self, command: str) -> subprocess.Popen[str]:
        return self.start_program(self.arguments.binary, *command.split(), "--json")

    def start_load(self) -> subprocess.Popen[str]:
        size = f"--databases {self.arguments.databases} --database-kb {self.arguments.database_kb}"
        return self.start_hearthdb(f"bench load {size}")

    def list_archive_shards(self) -> list[Document]:
        archives = self.client.admin.command("describeArchives")["archives"]
        return [shard for archive in archives for shard in archive["shards"]]

    def wait_for_archive(self) -> None:
        """Waits until the archive has every earlier commit, and then for the base images that those have caused."""
        start_time = time.monotonic()
        while not all(
            shard["state"] == "healthy" and shard["lagSeconds"] < time.monotonic() - start_time
            for shard in self.list_archive_shards()
        ):
            assert time.monotonic() < start_time + ARCHIVE_TIMEOUT_S, f"shards={self.list_archive_shards()}"
            time.sleep(SAMPLE_INTERVAL_S)
        time.sleep(SETTLING_TIME_S)


def read_output(process: subprocess.Popen[str]) -> str:
    output = process.communicate()[0]
    if process.returncode != 0:
        raise SystemExit(f"{process.args!r} exited with status {process.returncode}: {output[-500:]}")
    return output.strip()


@contextlib.contextmanager
def open_cluster(arguments: argparse.Namespace, index: int, has_archive: bool) -> Iterator[Cluster]:
    flags = (
        f"--base-port {arguments.base_port + 1000 * index} {'--archive' * has_archive} {arguments.cluster_arguments}"
    )
    with run_cluster(argparse.Namespace(**vars(arguments) | {"cluster_arguments": flags})) as directory:
        manifest = json.loads(Path(directory, "cluster.json").read_text())
        with MongoClient[Any](manifest["regions"][REGION]["uri"]) as client:
            yield Cluster(arguments, directory, manifest, client)


def measure_saturation(cluster: Cluster, has_consumer: bool) -> tuple[float, str]:
    """Returns the transactions per second, and a description of the run."""
    seconds, script = cluster.arguments.seconds, Path(__file__).with_name("benchmark_streams.py")
    feed_command = [sys.executable, str(script), "feed", "--seconds", str(seconds + WARMUP_SECONDS + 1)]
    consumer = cluster.start_program(*feed_command) if has_consumer else None
    generator = cluster.start_hearthdb(
        f"bench run --seconds {seconds} --warmup-seconds {WARMUP_SECONDS} {cluster.arguments.run_arguments}"
    )
    lags_s: list[float] = []
    while generator.poll() is None:
        lags_s += [shard["lagSeconds"] for shard in cluster.list_archive_shards()]
        time.sleep(SAMPLE_INTERVAL_S)
    report = json.loads(read_output(generator))
    series = report["series"]["steady"]
    parts = [f"{series['commits_per_second']:.0f}/s, {report['server_cpu_us_per_commit']} us"]
    parts += [f"failures={series['failures']}"] if series["failures"] else []
    parts += [f"archive lag at most {max(lags_s):.1f} s"] if lags_s else []
    parts += [read_output(consumer)] if consumer else []
    time.sleep(SETTLING_TIME_S)
    return series["commits_per_second"], "; ".join(parts)


def measure_main_job(arguments: argparse.Namespace) -> None:
    with open_cluster(arguments, 0, False) as plain, open_cluster(arguments, 1, True) as archived:
        for cluster in (plain, archived):
            read_output(cluster.start_load())
        archived.wait_for_archive()
        ratios = []
        # The first pair brings checkpoints and merges to their steady state.
        for run_index in range(arguments.runs + 1):
            plain_rate, plain_text = measure_saturation(plain, False)
            archived_rate, archived_text = measure_saturation(archived, not arguments.without_consumer)
            if run_index > 0:
                ratios.append(archived_rate / plain_rate)
                print(f"without: {plain_text}\nwith: {archived_text}", flush=True)
        print(f"median loss: {1 - statistics.median(ratios):.1%}")


def measure_region_restore(source: Cluster, url: str) -> str:
    names = source.client.list_database_names()
    size_mb = len(names) * source.client[names[0]].command("dbStats")["dataSize"] / 1e6
    command = f"restore --archive {url} --key-file {source.directory}/archive.key --region {REGION}"
    with open_cluster(source.arguments, 1, False) as target:
        start_time, start_cpu_s = time.monotonic(), read_cpu_seconds(target.manifest, "store")
        summary = json.loads(read_output(target.start_hearthdb(command)))
        duration_s = time.monotonic() - start_time
        time.sleep(SETTLING_TIME_S)
        cpu_s = read_cpu_seconds(target.manifest, "store") - start_cpu_s
        assert summary["databases"] == len(names), f"summary={summary} database_count={len(names)}"
        for name in names[:: max(len(names) // 10, 1)]:
            expected, actual = (cluster.client[name].entries.find().to_list() for cluster in (source, target))
            assert actual == expected, f"the restored entries differ: database={name}"
    return f"{size_mb:.0f} MB at {size_mb / duration_s:.0f} MB/s, {size_mb / cpu_s:.0f} MB per CPU second of the stores"


def measure_restores(arguments: argparse.Namespace) -> None:
    with open_cluster(arguments, 0, True) as source:
        read_output(source.start_load())
        source.wait_for_archive()
        admin = source.client.admin
        for name in source.client.list_database_names()[: arguments.runs]:
            start_time = time.monotonic()
            admin.command({"restoreDatabase": name, "atTime": datetime.now(UTC), "as": "copy"})
            print(f"one database: {time.monotonic() - start_time:.3f} s", flush=True)
            admin.command("eraseDatabase", "copy")
        # The first archive has the commits of the load. A new one starts with a base image of each database.
        urls = {"commits": f"file://{source.directory}/archive", "base images": f"file://{source.directory}/images"}
        admin.command("configureRegion", REGION, archive={"url": urls["base images"]})
        source.wait_for_archive()
        for contents, url in list(urls.items()) * arguments.runs:
            print(f"region from {contents}: {measure_region_restore(source, url)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=["main-job", "restore"])
    parser.add_argument("--databases", type=int, required=True)
    parser.add_argument("--database-kb", type=int, required=True)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=15, help="of each run of the main job")
    parser.add_argument("--without-consumer", action="store_true", help="measure the cost of the archive alone")
    parser.add_argument("--binary", default="target/release/hearthdb")
    parser.add_argument("--server-cpus", default="0-8")
    parser.add_argument("--generator-cpus", default="9-31")
    parser.add_argument("--base-port", type=int, default=12000, help="the first of 2,000 ports")
    parser.add_argument("--cluster-arguments", default="", help="for example '--store-threads 2'")
    parser.add_argument("--run-arguments", default="", help="for `hearthdb bench run`")
    arguments = parser.parse_args()
    (measure_main_job if arguments.benchmark == "main-job" else measure_restores)(arguments)


if __name__ == "__main__":
    main()
