"""The metrics of real nodes, and the alert rules and the dashboard that use them."""

import json
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import REPOSITORY_DIRECTORY, Cluster, run_cluster, run_hearthdb, wait_until

ALERTS_PATH = REPOSITORY_DIRECTORY / "packaging/monitoring/alerts.yml"
DASHBOARD_PATH = REPOSITORY_DIRECTORY / "packaging/monitoring/dashboard.json"


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--tls"]) as running_cluster:
        yield running_cluster


def list_metric_names(text: str) -> set[str]:
    return set(re.findall(r"hearthdb_\w+", text))


def test_describe_every_metric() -> None:
    paths = [path for pattern in ("src/**/*.rs", "crates/*/src/**/*.rs") for path in REPOSITORY_DIRECTORY.glob(pattern)]
    names = {name for path in paths for name in re.findall(r'"hearthdb_([a-z_]+)"', path.read_text())}
    descriptions = (REPOSITORY_DIRECTORY / "crates/runtime/src/metric_descriptions.rs").read_text()
    assert set(re.findall(r'\(\s*"([a-z_]+)",\s*"[A-Z0-9]', descriptions)) == names


def test_export_every_metric_of_an_alert_before_any_request(cluster: Cluster) -> None:
    def list_missing_names() -> set[str]:
        text = "".join(node.fetch_endpoint("/metrics") for node in cluster.list_nodes())
        return list_metric_names(ALERTS_PATH.read_text()) - list_metric_names(text)

    wait_until(lambda: not list_missing_names(), f"the nodes export {list_missing_names()}", timeout_s=20)
    store = cluster.list_nodes("store")[0]
    text, release = store.fetch_endpoint("/metrics"), run_hearthdb("--version").stdout.split()[1]
    assert f'hearthdb_build_info{{release="{release}"}} 1\n' in text
    assert "hearthdb_store_damaged_replicas_total 0\n" in text
    [available_bytes] = set(re.findall(r'storage_available_bytes\{directory="worker-0\S* (\d+)', text))
    assert 0 < int(available_bytes) <= shutil.disk_usage(store.data_dir).total


def test_pass_the_lint_of_prometheus(cluster: Cluster) -> None:
    for node in cluster.list_nodes():
        text = node.fetch_endpoint("/metrics")
        result = subprocess.run(["promtool", "check", "metrics"], input=text, capture_output=True, text=True)
        # Released names stay, because users' queries have them.
        assert [line for line in result.stderr.splitlines() if 'instead of "microseconds"' not in line] == []


def test_raise_each_alert_only_for_the_failing_node() -> None:
    tests_path = Path(__file__).with_name("alert_tests.yml")
    subprocess.run(["promtool", "test", "rules", tests_path], check=True)
    alert_names = re.findall(r"alert: (\w+)", ALERTS_PATH.read_text())
    assert re.findall(r'alertname="(\w+)"', tests_path.read_text()) == alert_names


def test_query_only_existing_metrics_in_the_dashboard(cluster: Cluster, tmp_path: Path) -> None:
    panels = json.loads(DASHBOARD_PATH.read_text())["panels"]
    queries = [target["expr"].replace("$__rate_interval", "1m") for panel in panels for target in panel["targets"]]
    rules = [{"record": f"query_{index}", "expr": query} for index, query in enumerate(queries)]
    (tmp_path / "rules.yml").write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    subprocess.run(["promtool", "check", "rules", tmp_path / "rules.yml"], check=True)
    cluster.connect_client().admin.command("describeDatabase", "missing", check=False)
    text = "".join(node.fetch_endpoint("/metrics") for node in cluster.list_nodes())
    assert list_metric_names(" ".join(queries)) - list_metric_names(text) == set()
