"""`hearthdb bench` and `hearthdb demo` run every scenario and detect wrong answers. No test asserts a speed."""

import json
import os
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import pytest
from bson import ObjectId

from harness import (
    BINARY_PATH,
    REGIONS,
    REPOSITORY_DIRECTORY,
    Cluster,
    Document,
    generate_name,
    reserve_ports,
    run_cluster,
    run_hearthdb,
)

SHORT_RUN = ("run", "--rate", 100, "--seconds", 2, "--warmup-seconds", 0, "--queue-timeout-ms", 60_000)


@dataclass
class Dataset:
    prefix: str
    arguments: tuple[object, ...]

    def run_bench(self, *arguments: object) -> Document:
        report: Document = json.loads(run_hearthdb(*self.arguments, "--json", *arguments).stdout)
        return report

    def run_without_failures(self, *arguments: object) -> Document:
        report = self.run_bench(*arguments)
        assert {name: series["failures"] for name, series in report["series"].items() if series["failures"]} == {}
        assert self.run_bench("verify")["count"] == 20
        return report


def load_dataset(cluster: Cluster, model_directory: Path) -> Dataset:
    arguments = ("bench", "--dir", cluster.directory, "--region", "us-east", "--threads", 2)
    dataset = Dataset(generate_name() + "_", (*arguments, "--model-file", model_directory / "model"))
    dataset.run_bench("load", "--databases", 20, "--database-kb", 64, "--prefix", dataset.prefix)
    return dataset


@pytest.fixture
def dataset(cluster: Cluster, tmp_path: Path) -> Dataset:
    return load_dataset(cluster, tmp_path)


def test_merge_histogram_files(dataset: Dataset, tmp_path: Path) -> None:
    paths = [tmp_path / "first.json", tmp_path / "second.json"]
    reports = [dataset.run_without_failures(*SHORT_RUN, "--histogram-file", path) for path in paths]
    parts = [report["series"]["steady"] for report in reports]
    merged = dataset.run_bench("merge", *paths)["series"]["steady"]
    assert merged["commits_per_second"] == sum(part["commits_per_second"] for part in parts) > 0
    assert merged["max_ms"] == max(part["max_ms"] for part in parts)


@pytest.mark.parametrize("command", [SHORT_RUN, ("verify",)], ids=["run", "verify"])
def test_detect_changed_document(cluster: Cluster, dataset: Dataset, command: tuple[object, ...]) -> None:
    client = cluster.connect_client()
    for index in range(20):
        client[f"{dataset.prefix}{index}"].habits.update_one({"_id": 3}, {"$inc": {"streak": 1}})
    result = run_hearthdb(*dataset.arguments, *command, check=False)
    assert result.returncode != 0
    assert f"wrong answer from database {dataset.prefix}" in result.stderr


@pytest.mark.parametrize(
    ("arguments", "series"),
    [
        (("--family", "append", "--writers", 20), "family_writers"),
        (("--family", "read_append", "--writers", 10, "--journals", 2), "family_writers"),
        (("--family", "rmw", "--writers", 20, "--readers", 2, "--immediate-retry"), "family_readers"),
        (("--slow-rate", 100, "--slow-seconds", 1, "--share-connections"), "slow_writers"),
        (("--moves-per-minute", 300, "--move-to", "eu-west"), "moves"),
        (("--abusive-connections", 4), "abusive_scans"),
    ],
    ids=["append", "read_append", "rmw", "slow", "migration", "abuse"],
)
def test_run_scenario(dataset: Dataset, arguments: tuple[object, ...], series: str) -> None:
    report = dataset.run_without_failures(*SHORT_RUN, *arguments)
    assert report["series"][series]["p50_ms"] > 0


@pytest.mark.parametrize("fault", ["kill", "pause", "isolate"])
def test_run_failover(private_cluster: Cluster, tmp_path: Path, fault: str) -> None:
    load = ("run", "--rate", 100, "--seconds", 5, "--warmup-seconds", 0, "--queue-timeout-ms", 60_000)
    event = ("--failover", fault, "--event-at-seconds", 1, "--event-seconds", 3)
    report = load_dataset(private_cluster, tmp_path).run_without_failures(*load, *event)
    assert len(report["series"]["failed_over"]["phases"]) == 3


def test_create_databases_and_users(cluster: Cluster) -> None:
    prefix = generate_name() + "_"
    target = ("--dir", cluster.directory, "--region", "eu-west")
    run_hearthdb("bench", *target, "create", "--databases", 200, "--users", 5, "--prefix", prefix)
    admin = cluster.connect_client().admin
    assert admin.command("describeDatabase", f"{prefix}199")["region"] == "eu-west"
    assert admin.command("usersInfo", f"{prefix}4")["users"][0]["roles"] == [{"role": "readWrite", "db": f"{prefix}4"}]


@pytest.mark.exclusive
@pytest.mark.real_disk
def test_run_demo() -> None:
    with reserve_ports() as base_port:
        output = run_hearthdb("demo", "--base-port", base_port, "--seconds", 1).stdout
    assert all(expected in output for expected in (*REGIONS, "commits/s", "p99 ms"))


def test_verify_accepts_only_the_drafts_with_an_unknown_outcome(tmp_path: Path) -> None:
    with run_cluster(["us-east"], ["--fronts", 1, "--enable-test-commands"]) as cluster:
        dataset, client = load_dataset(cluster, tmp_path), cluster.connect_client()
        # Each commit takes effect, and its reply says that the outcome is unknown.
        data = {"failCommands": ["commitTransaction"], "writeConcernError": {"code": 64, "errmsg": "timeout"}}
        client.admin.command("configureFailPoint", "failCommand", mode="alwaysOn", data=data)
        slow_clients = ("--slow-rate", 50, "--slow-seconds", 1, "--no-reconcile")
        dataset.run_bench("run", "--rate", 0, "--seconds", 1, "--warmup-seconds", 0, *slow_clients)
        client.admin.command("configureFailPoint", "failCommand", mode="off")
        profiles = [client[f"{dataset.prefix}{index}"].profile for index in range(20)]
        profile = max(profiles, key=lambda profile: profile.count_documents({}))
        draft = profile.find_one({"_id": {"$type": "objectId"}})
        assert draft is not None
        assert dataset.run_bench("verify")["count"] == 20
        for wrong_draft in ({**draft, "_id": ObjectId()}, {**draft, "author_id": -1}):
            profile.replace_one({"_id": wrong_draft["_id"]}, wrong_draft, upsert=True)
            assert "wrong answer" in run_hearthdb(*dataset.arguments, "verify", check=False).stderr
            profile.delete_one({"_id": wrong_draft["_id"]})
        assert dataset.run_bench("verify")["count"] == 20


def test_expensive_tenants_cause_no_failure(cluster: Cluster, dataset: Dataset) -> None:
    tenants = ("--expensive-tenants", 2, "--expensive-size-percent", 1, "--expensive-max-time-ms", 300)
    load = ("run", "--rate", 50, "--seconds", 8, "--warmup-seconds", 0, "--queue-timeout-ms", 60_000)
    report = dataset.run_without_failures(*load, *tenants)
    assert report["counters"]["expensive_completed"] > 0
    assert {node.state for node in cluster.list_nodes()} == {"running"}
    assert not [name for name in cluster.connect_client().list_database_names() if name.startswith("expensive_")]


@pytest.mark.slow
def test_measure_a_scaled_shape(tmp_path: Path) -> None:
    cpus = ",".join(map(str, os.sched_getaffinity(0)))
    with reserve_ports() as base_port:
        options = f"""visits --scale 0.1 --database-kb 4 --preload-seconds 0 --runs 1 --rates 100:1:evicted --details
            --binary {BINARY_PATH} --dir {tmp_path} --server-cpus {cpus} --generator-cpus {cpus}"""
        command = [sys.executable, f"{REPOSITORY_DIRECTORY}/scripts/benchmark_main_job.py", *options.split()]
        command += ["--cluster-arguments", f"--base-port {base_port} --store-threads 1 --front-threads 1"]
        output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
    assert re.match(r"visits 100:1:evicted: \d+/s .* blocks=.*\n  us cpu/kernel/queued: .*store\.worker=", output)
