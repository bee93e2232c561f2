"""A store sheds an overload that is spread over many fronts and shards, and loses no commit."""

import json
from pathlib import Path

from harness import run_cluster, run_hearthdb, wait_until

DATABASE_COUNT = 1000
# Each front thread sees only a few requests per shard. The store's thread sees all of them.
CLUSTER_ARGUMENTS = (
    *("--stores", 1, "--zones", 1, "--fronts", 4, "--front-threads", 2, "--set", "placement.min_shard_count=48"),
    *("--set", "front.overload_target_delay_ms=1", "--set", "front.max_burst_wait_ms=0"),
)


def test_store_refuses_an_overload_and_empties_its_queue(tmp_path: Path) -> None:
    with run_cluster(["us-east"], CLUSTER_ARGUMENTS) as cluster:
        bench = ("bench", "--dir", cluster.directory, "--threads", 2, "--json", "--model-file", tmp_path / "model")
        run_hearthdb(*bench, "load", "--databases", DATABASE_COUNT, "--database-kb", 16)
        initial_refusal_count = cluster.sum_metric("hearthdb_store_admission_refusals_total", "store")

        def run_until_refusal() -> bool:
            # The generator checks every reply, and finally compares the documents with its acknowledged commits.
            report = json.loads(run_hearthdb(*bench, "run", "--warmup-seconds", 0, "--seconds", 2).stdout)
            assert report["series"]["steady"]["commits_per_second"] > 0
            return cluster.sum_metric("hearthdb_store_admission_refusals_total", "store") > initial_refusal_count

        wait_until(run_until_refusal, "the store refuses a transaction")
        wait_until(lambda: cluster.sum_metric("hearthdb_store_admission_waiters", "store") == 0, "no request waits")
        entries = cluster.create_database().entries
        entries.insert_one({"_id": 1})
        assert entries.count_documents({}) == 1
