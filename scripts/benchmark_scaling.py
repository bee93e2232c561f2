"""Measures how one local region with three replicas grows and fails. Run it with `.venv/bin/python`.

`growth` adds stores one at a time under load, and waits until their bytes and requests are even.
`hot-shard` gives one shard ten times the load of the others, and waits until the stores' requests are even.
`failure` kills a store, and counts the stores that take over its leaders and that send its rebuild.
`start` measures the time until all shards are healthy, and the idle CPU time.

The load has the Node.js driver's handshake, and checks every answer. TMPDIR selects the file system of the data.
"""

import argparse
import contextlib
import json
import os
import signal
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from pymongo import MongoClient

Document = dict[str, Any]
REGION = "us-east"
MAX_DEVIATION = 0.2
RATE_SAMPLE_COUNT = 20
RATE_SAMPLE_INTERVAL_S = 0.5
IDLE_DURATION_S = 5
HOT_LOAD_FACTOR = 10


class Region:
    def __init__(self, binary: str, directory: str) -> None:
        self.binary, self.directory = binary, directory
        self.client = MongoClient[Document](self.read_cluster_file()["regions"][REGION]["uri"])

    def read_cluster_file(self) -> Document:
        cluster: Document = json.loads(Path(self.directory, "cluster.json").read_text())
        return cluster

    def list_stores(self) -> list[Document]:
        return [node for node in self.read_cluster_file()["nodes"] if node["role"] == "store"]

    def build_command(self, *arguments: object) -> list[str]:
        return [self.binary, *map(str, arguments), "--dir", self.directory]

    def run_command(self, *arguments: object) -> None:
        subprocess.run(self.build_command(*arguments), check=True, stdout=subprocess.DEVNULL)

    def build_bench_arguments(self, prefix: str) -> list[object]:
        return ["bench", "--json", "--threads", 1, "--model-file", Path(self.directory, f"{prefix}.model")]

    def load_databases(self, prefix: str, database_count: int, database_kb: int) -> None:
        sizes = ["--databases", database_count, "--database-kb", database_kb]
        self.run_command(*self.build_bench_arguments(prefix), "load", "--prefix", prefix, *sizes)

    @contextlib.contextmanager
    def run_load(self, prefix: str, rate: float, duration_s: int, zipf_exponent: float = 0.8) -> Iterator[None]:
        """Runs transactions for `duration_s`, and then compares every document with the generator's model."""
        bench = self.build_bench_arguments(prefix)
        options = ["--rate", int(rate), "--seconds", duration_s, "--zipf-exponent", zipf_exponent, "--connections", 64]
        with subprocess.Popen(self.build_command(*bench, "run", *options), stdout=subprocess.PIPE) as generator:
            try:
                yield
            except BaseException:
                generator.kill()
                raise
            output = generator.communicate()[0]
        if generator.returncode != 0:
            raise SystemExit(f"bench run exited with status {generator.returncode}")
        series = json.loads(output)["series"]["steady"]
        print(prefix, {key: value for key, value in series.items() if key != "timeline"}, flush=True)
        self.run_command(*bench, "verify")
        if series["failures"]:
            raise SystemExit(f"transactions failed: {series['failures']}")

    def list_data_shards(self) -> list[Document]:
        return list(self.client.admin.command("describeRegion", REGION)["shards"][2:])

    def wait_for_shards(self, is_expected: Callable[[list[Document]], bool] = bool) -> list[Document]:
        while True:
            shards = self.list_data_shards()
            if is_expected(shards) and not any(shard.get("waitingFor") for shard in shards):
                return shards
            time.sleep(1)

    def read_metric(self, node: Document, metric: str) -> float:
        with urllib.request.urlopen(node["metrics_url"], timeout=10) as response:
            lines = response.read().decode().splitlines()
        return sum(float(line.rpartition(" ")[2]) for line in lines if line.startswith(f"hearthdb_{metric}"))

    def measure_deviations(self) -> tuple[float, float]:
        """Prints and returns the stores' largest relative deviations from the mean, in bytes and in requests."""
        names = [store["name"] for store in self.list_stores()]
        sizes, rates, shard_rates = Counter[str](), Counter[str](), Counter[str]()
        for _ in range(RATE_SAMPLE_COUNT):
            for shard in self.list_data_shards():
                rates[shard["leader"]] += shard["requestsPerSecond"]
                shard_rates[shard["id"]] += shard["requestsPerSecond"]
                sizes.update({replica["node"]: shard["liveBytes"] for replica in shard["replicas"]})
            time.sleep(RATE_SAMPLE_INTERVAL_S)
        size_deviation, rate_deviation = (
            max(abs(values[name] * len(names) / max(values.total(), 1) - 1) for name in names)
            for values in (sizes, rates)
        )
        catalog_nodes = [node for node in self.read_cluster_file()["nodes"] if node["role"] == "catalog"]
        move_count = sum(self.read_metric(node, "catalog_rebalanced_databases_total") for node in catalog_nodes)
        shard_ratio = max(shard_rates.values()) / max(statistics.median(shard_rates.values()), 1)
        print(
            f"bytes {size_deviation:.0%}, requests {rate_deviation:.0%}, "
            f"busiest shard {shard_ratio:.1f} times the median, {move_count:.0f} moves",
            flush=True,
        )
        return size_deviation, rate_deviation

    def observe_balance(self, end_time: float, includes_bytes: bool) -> None:
        """Fails unless the stores are even from some time until `end_time`, and prints that time."""
        start_time, even_since_s = time.monotonic(), None
        while time.monotonic() + RATE_SAMPLE_COUNT * RATE_SAMPLE_INTERVAL_S < end_time:
            print(f"{time.monotonic() - start_time:4.0f} s: ", end="")
            size_deviation, rate_deviation = self.measure_deviations()
            is_even = max(size_deviation * includes_bytes, rate_deviation) <= MAX_DEVIATION
            even_since_s = (even_since_s or time.monotonic() - start_time) if is_even else None
        if even_since_s is None:
            raise SystemExit(f"the stores deviate by more than {MAX_DEVIATION:.0%}")
        print(f"within {MAX_DEVIATION:.0%} of even after {even_since_s:.0f} s")


@contextlib.contextmanager
def run_region(options: argparse.Namespace, store_count: int, *settings: str) -> Iterator[Region]:
    settings += ("placement.replica_count=3", f"placement.min_shard_count={options.shards}", *options.set)
    # The stores share one file system, on which each reserves log segments and free space.
    settings += ("raft_log.max_segment_bytes=2097152", "storage.min_free_disk_bytes=1048576")
    with tempfile.TemporaryDirectory() as directory:
        command = [options.binary, "cluster", "start", "--dir", directory, "--regions", REGION, "--fronts", "1"]
        command += ["--stores", str(store_count), "--store-threads", str(options.threads), "--front-threads", "1"]
        command += ["--base-port", str(options.base_port), *(f"--set={setting}" for setting in settings)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as launcher:
            try:
                if not any("mongodb://" in line for line in launcher.stdout or []):
                    raise SystemExit("`hearthdb cluster start` printed no connection string")
                while not Path(directory, "cluster.json").exists():
                    time.sleep(0.1)
                region = Region(options.binary, directory)
                with region.client:
                    region.wait_for_shards(lambda shards: len(shards) >= options.shards)
                    yield region
            finally:
                launcher.terminate()
                launcher.communicate()


def add_stores(region: Region, options: argparse.Namespace) -> None:
    while len(region.list_stores()) < options.stores:
        region.run_command("cluster", "add-store", REGION)
        shard_count = 2 * options.threads * len(region.list_stores())
        region.wait_for_shards(lambda shards, count=shard_count: len(shards) >= count)  # type: ignore[misc]


def measure_growth(options: argparse.Namespace) -> None:
    with run_region(options, 3) as region:
        region.load_databases("user_", options.databases, options.database_kb)
        start_time = time.monotonic()
        with region.run_load("user_", options.rate, options.seconds):
            add_stores(region, options)
            print(f"{options.stores} stores after {time.monotonic() - start_time:.0f} s")
            region.observe_balance(start_time + options.seconds, includes_bytes=True)


def create_on_shard(region: Region, names: list[str], shard_id: str) -> None:
    """Creates each database again until it is on `shard_id`."""
    admin = region.client.admin
    while names:
        admin.command("createDatabases", names, region=REGION)
        names = [name for name in names if admin.command("describeDatabase", name)["shard"] != shard_id]
        for name in names:
            region.client.drop_database(name)


def measure_hot_shard(options: argparse.Namespace) -> None:
    with run_region(options, options.stores) as region:
        shards = region.list_data_shards()
        hot_count = options.databases // len(shards)
        create_on_shard(region, [f"hot_{index}" for index in range(hot_count)], shards[0]["id"])
        region.load_databases("hot_", hot_count, options.database_kb)
        region.load_databases("user_", options.databases, options.database_kb)
        shard_rate = options.rate / (len(shards) + HOT_LOAD_FACTOR - 1)
        with (
            region.run_load("user_", shard_rate * len(shards), options.seconds, zipf_exponent=0),
            region.run_load("hot_", shard_rate * (HOT_LOAD_FACTOR - 1), options.seconds),
        ):
            region.observe_balance(time.monotonic() + options.seconds, includes_bytes=False)


def count_sent_replicas(store: Document) -> int:
    return Path(store["log_file"]).read_text().count("sending a snapshot")


def measure_failure(options: argparse.Namespace) -> None:
    initial_count = options.initial_stores or options.stores
    with run_region(options, initial_count, "placement.dead_store_timeout_ms=15000") as region:
        add_stores(region, options)
        time.sleep(IDLE_DURATION_S * (4 if options.initial_stores else 1))
        shards = region.wait_for_shards()
        *survivors, store = region.list_stores()
        led_ids = {shard["id"] for shard in shards if shard["leader"] == store["name"]}
        initial_counts = [count_sent_replicas(survivor) for survivor in survivors]
        os.kill(store["pid"], signal.SIGKILL)
        share = len(led_ids) / len(survivors)
        # The first reading follows the elections. By the second, placement has evened out the survivors' leaders.
        for delay_s in (2, 3):
            time.sleep(delay_s)
            successors = Counter(shard.get("leader") for shard in region.list_data_shards() if shard["id"] in led_ids)
            print(f"leaders per successor: {sorted(successors.values())}, limit {max(2 * share, share + 1):.1f}")
        region.wait_for_shards(lambda shards: store["name"] + '"' not in json.dumps(shards))
        counts = [count_sent_replicas(node) - count for node, count in zip(survivors, initial_counts, strict=True)]
        print(f"{sum(count > 0 for count in counts)} of {options.stores} stores sent {sum(counts):.0f} replicas")


def measure_start(options: argparse.Namespace) -> None:
    start_time = time.monotonic()
    with run_region(options, options.stores) as region:
        print(f"{len(region.list_data_shards())} healthy shards after {time.monotonic() - start_time:.1f} s")
        time.sleep(IDLE_DURATION_S)
        stores, metric = region.list_stores(), "process_cpu_microseconds_total"
        readings = [(time.monotonic(), region.read_metric(store, metric)) for store in stores]
        time.sleep(IDLE_DURATION_S)
        shares = [
            (region.read_metric(store, metric) - used_us) / 1e6 / (time.monotonic() - reading_time)
            for store, (reading_time, used_us) in zip(stores, readings, strict=True)
        ]
        print(f"idle CPU per store: median {statistics.median(shares):.1%}, maximum {max(shares):.1%}")


def main() -> None:
    measurements = {
        "growth": measure_growth,
        "hot-shard": measure_hot_shard,
        "failure": measure_failure,
        "start": measure_start,
    }
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("measurement", choices=measurements)
    parser.add_argument("--binary", default="target/release/hearthdb")
    parser.add_argument("--stores", type=int, default=12)
    parser.add_argument("--initial-stores", type=int, help="for `failure`, grow the region from this many")
    parser.add_argument("--threads", type=int, default=1, help="per store")
    parser.add_argument("--shards", type=int, default=1, help="the least number of data shards")
    parser.add_argument("--databases", type=int, default=2000)
    parser.add_argument("--database-kb", type=int, default=256)
    parser.add_argument("--rate", type=int, default=1500, help="transactions per second")
    parser.add_argument("--seconds", type=int, default=300, help="the duration of the load")
    parser.add_argument("--base-port", type=int, default=27017)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    options = parser.parse_args()
    measurements[options.measurement](options)


if __name__ == "__main__":
    main()
