"""Defaults under the limits of a control group, and the Kubernetes manifests' configuration."""

import contextlib
import json
import os
import re
import resource
import subprocess
import textwrap
from pathlib import Path

import pytest
from pymongo import MongoClient

from bootstrap import run_init
from harness import BINARY_PATH, REPOSITORY_DIRECTORY, Client, Document, reserve_ports, run_hearthdb, wait_until

MANIFEST_TEXT = (REPOSITORY_DIRECTORY / "packaging/kubernetes/hearthdb.yaml").read_text()
POD_NAMES = [*(f"{role}-{index}" for role in ("catalog", "store") for index in range(3)), "front-0"]


def prepare_pods(directory: Path, base_port: int) -> dict[str, list[str]]:
    """Writes the manifests' files to `directory`, and returns each pod's arguments, with loopback ports."""
    ports = {name: base_port + 2 * index for index, name in enumerate(POD_NAMES)}
    configuration = textwrap.dedent(MANIFEST_TEXT.partition("hearthdb.toml: |\n")[2].partition("---")[0])
    configuration = re.sub(
        r"([\w-]+)\.nodes\.hearthdb\.svc:7100", lambda match: f"127.0.0.1:{ports[match[1]]}", configuration
    )
    (directory / "hearthdb.toml").write_text(configuration)
    for name in ("cluster.secret", "root.password"):
        run_hearthdb("generate-secret", directory / name)
    run_hearthdb("generate-certificate", "node", "--dir", directory, "--hosts", "127.0.0.1")
    arguments = {}
    for name, port in ports.items():
        [text] = re.findall(rf"args:\n( +- {name.partition('-')[0]}\n(?: +- --.*\n)+)", MANIFEST_TEXT)
        text = re.sub(r"0\.0\.0\.0:\d+", f"127.0.0.1:{port}", text.replace("0.0.0.0:7101", f"127.0.0.1:{port + 1}"))
        text = text.replace("/etc/hearthdb", str(directory)).replace("/var/lib/hearthdb", str(directory / name))
        arguments[name] = text.replace("$(POD_NAME)", name).split()[1::2]
    return arguments


def start_process(cleanup: contextlib.ExitStack, command: list[str | Path], log_path: Path) -> None:
    with log_path.open("w") as log:
        cleanup.callback(cleanup.enter_context(subprocess.Popen(command, stderr=log)).kill)


def test_serve_with_the_arguments_of_the_manifests(tmp_path: Path) -> None:
    with reserve_ports() as base_port, contextlib.ExitStack() as cleanup:
        for name, arguments in prepare_pods(tmp_path, base_port).items():
            start_process(cleanup, [BINARY_PATH, *arguments], tmp_path / f"{name}.log")
        run_init(tmp_path / "hearthdb.toml")
        password, port = (tmp_path / "root.password").read_text().strip(), base_port + 2 * POD_NAMES.index("front-0")
        uri = f"mongodb://root:{password}@127.0.0.1:{port}/?tlsCAFile={tmp_path / 'ca.pem'}"
        wait_until(
            lambda: run_hearthdb("status", "--check", "--uri", uri, check=False).returncode == 0, "it is healthy"
        )
        client: Client = cleanup.enter_context(MongoClient(uri))
        client.admin.command("createDatabase", "user_1", region="us-east")
        client.user_1.entries.insert_one({"_id": 1})
        assert list(client.user_1.entries.find()) == [{"_id": 1}]


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ([], (256 << 20, 64 << 20, 2)),
        (["storage.memory_budget_bytes=500000000", "runtime.query_threads=9"], (500_000_000, 64 << 20, 9)),
    ],
)
def test_lower_only_the_defaults_to_the_limits(tmp_path: Path, settings: list[str], expected: tuple[int, ...]) -> None:
    """The node runs in its own mount namespace, in which a tmpfs has the files of a control group."""
    script = (
        "mount -t tmpfs tmpfs /sys/fs/cgroup && echo 536870912 >/sys/fs/cgroup/memory.max && "
        'echo 450000 100000 >/sys/fs/cgroup/cpu.max && exec "$@"'
    )
    with reserve_ports() as base_port, contextlib.ExitStack() as cleanup:
        arguments = [*prepare_pods(tmp_path, base_port)["store-0"], *(f"--set={setting}" for setting in settings)]
        log_path = tmp_path / "store.log"
        start_process(cleanup, ["unshare", "-rm", "sh", "-c", script, "sh", BINARY_PATH, *arguments], log_path)
        wait_until(lambda: '"starting"' in log_path.read_text(), "the store starts")
        record: Document = json.loads(log_path.read_text().splitlines()[0])
        assert (record["memory_budget_bytes"], record["max_request_memory_bytes"], record["query_threads"]) == expected
        assert ("the kernel may kill the node" in log_path.read_text()) == bool(settings)


@pytest.mark.parametrize(("host", "expected"), [("192.0.2.1", (3 << 30, 4500)), ("127.0.0.1", (2 << 30, 4096))])
def test_raise_the_defaults_of_a_sole_store(tmp_path: Path, host: str, expected: tuple[int, int]) -> None:
    """The node also has its own network namespace, without any interface that is up."""
    physical_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    if physical_bytes < 12 << 30 or resource.getrlimit(resource.RLIMIT_NOFILE)[1] < 18_000:
        pytest.skip("the machine has less than 12 GiB or 18,000 descriptors")
    script = (
        f"mount -t tmpfs tmpfs /sys/fs/cgroup && echo {12 << 30} >/sys/fs/cgroup/memory.max && "
        'ulimit -n 18000 && exec "$@"'
    )
    arguments = prepare_pods(tmp_path, 7100)["store-0"]
    configuration_path, log_path = tmp_path / "hearthdb.toml", tmp_path / "store.log"
    address = f"127.0.0.1:{7100 + 2 * POD_NAMES.index('store-0')}"
    configuration_path.write_text(configuration_path.read_text().replace(address, f"{host}:7300"))
    with contextlib.ExitStack() as cleanup:
        start_process(cleanup, ["unshare", "-rmn", "sh", "-c", script, "sh", BINARY_PATH, *arguments], log_path)
        wait_until(lambda: "\n" in log_path.read_text(), "the store logs its defaults")
    record: Document = json.loads(log_path.read_text().splitlines()[0])
    assert (record["memory_budget_bytes"], record["max_open_files"]) == expected
