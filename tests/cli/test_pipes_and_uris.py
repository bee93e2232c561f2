"""Backups through pipes, and the options of connection strings."""

import json
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import BINARY_PATH, Cluster, Database, generate_name, run_cluster, run_hearthdb


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--tls"]) as running_cluster:
        yield running_cluster


def run_script(cluster: Cluster, directory: Path, script: str) -> subprocess.CompletedProcess[str]:
    environment = {**os.environ, "HEARTHDB_URI": cluster.get_uri()}
    command = ["bash", "-o", "pipefail", "-c", script, str(BINARY_PATH)]
    return subprocess.run(command, cwd=directory, env=environment, capture_output=True, text=True)


def test_restore_a_backup_that_has_passed_through_pipes(cluster: Cluster, database: Database, tmp_path: Path) -> None:
    documents = [{"_id": index, "data": os.urandom(50_000)} for index in range(60)]
    database.entries.insert_many(documents)
    for script in (
        "$0 backup {name} -o - | tee copy | gzip -1 | gunzip | $0 restore -i - --as {copy} --region us-east",
        "$0 backup {name} -o /dev/fd/1 | cat >copy && $0 restore -i <(cat copy) --as {copy} --region us-east",
    ):
        copy_name = generate_name()
        result = run_script(cluster, tmp_path, script.format(name=database.name, copy=copy_name))
        assert result.returncode == 0, result.stderr
        assert json.loads(result.stderr.splitlines()[0])["sizeBytes"] == (tmp_path / "copy").stat().st_size
        assert list(database.client[copy_name].entries.find().sort("_id")) == documents
    assert os.listdir(tmp_path) == ["copy"]

    for size in ("40", "100000", "-1"):
        result = run_script(cluster, tmp_path, f"head -c {size} copy | $0 restore -i - --drop")
        assert (result.returncode, "truncated" in result.stderr) == (1, True), result.stderr
        assert "no entry is missing" not in result.stderr
    assert run_script(cluster, tmp_path, f"$0 backup {database.name} -o - | head -c 1 >/dev/null").returncode == 141
    assert list(database.entries.find().sort("_id")) == documents


def test_warn_of_ignored_options_and_connect_without_a_timeout(cluster: Cluster) -> None:
    uri = f"{cluster.get_uri()}&appName=tool&w=majority&maxPoolSize=5&connectTimeoutMS=0&serverSelectionTimeoutMS=x"
    result = run_hearthdb("list-users", "--uri", uri)
    assert result.stdout.startswith("root")
    assert re.findall(r'option "(\w+)"', result.stderr) == ["appName", "w", "maxPoolSize", "serverSelectionTimeoutMS"]


def test_trust_the_authorities_of_the_system(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    uri = cluster.get_uri().partition("?")[0] + "?tls=true"
    run_hearthdb("generate-certificate", "other", "--dir", tmp_path, "--hosts", "127.0.0.1")
    for directory, exit_code in [(tmp_path, 3), (cluster.directory / "config", 0)]:
        monkeypatch.setenv("SSL_CERT_FILE", str(directory / "ca.pem"))
        assert run_hearthdb("list-users", "--uri", uri, check=False).returncode == exit_code
