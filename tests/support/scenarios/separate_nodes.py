"""Builds deployments of separately started nodes for the tests of the operator's tools."""

import contextlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pymongo
from pymongo.errors import PyMongoError

from faults.deployment import Deployment
from faults.disk_faults import UNSHARE_COMMAND
from harness import BINARY_PATH, PROGRAM_DIRECTORY, REGIONS, Client, require_condition, reserve_ports


@contextlib.contextmanager
def define_deployment(
    region_count: int = 1, catalog_node_count: int = 3, store_count: int = 3, binary: str = str(BINARY_PATH)
) -> Iterator[Deployment]:
    """Yields a deployment whose nodes are defined, but not started."""
    with (
        reserve_ports() as base_port,
        tempfile.TemporaryDirectory(prefix="hearthdb-") as directory,
        contextlib.ExitStack() as cleanup,
    ):
        deployment = Deployment(binary, Path(directory), base_port, cleanup)
        for index in range(catalog_node_count):
            name = deployment.define_node(f"catalog-{index}", "catalog")
            deployment.catalog_regions[name] = REGIONS[index % region_count]
        for region in REGIONS[:region_count]:
            deployment.define_region(region, store_count)
        yield deployment


def bootstrap_deployment(deployment: Deployment) -> None:
    deployment.write_configuration()
    deployment.bootstrap_cluster()
    require_condition(deployment.wait_until_healthy(), "the deployment is healthy after its first start")


def require_success(deployment: Deployment, *arguments: object) -> str:
    result = deployment.run_cli(*arguments)
    require_condition(result.returncode == 0, f"{arguments} succeeds, but it printed {result.stderr!r}")
    return result.stdout


def start_with_fault_shim(deployment: Deployment, name: str) -> Path:
    """Starts the node `name` with the disk fault shim, and returns the path of the shim's control file."""
    library, control_path = deployment.directory / "fault_shim.so", deployment.directory / f"{name}.fault"
    source = PROGRAM_DIRECTORY / "durability_fault_shim.c"
    subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", library, source], check=True)
    command = [deployment.binary, *deployment.arguments[name], "--config", deployment.configuration_path]
    environment = {**os.environ, "LD_PRELOAD": str(library), "DISK_FAULT_FILE": str(control_path)}
    with (deployment.directory / f"{name}.log").open("ab") as log:
        process = subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, env=environment)
    deployment.processes[name] = process
    deployment.cleanup.callback(process.wait)
    deployment.cleanup.callback(process.kill)
    return control_path


def mount_small_disk(deployment: Deployment, name: str, size_mib: int) -> Path:
    """Moves the data directory of the stopped node `name` to a tmpfs of `size_mib`, and returns that."""
    path = deployment.directory / f"disk-{name}"
    path.mkdir()
    script = f'mount -t tmpfs -o size={size_mib}m tmpfs "$0" && echo && read line'
    command = [*UNSHARE_COMMAND, "sh", "-c", script, str(path)]
    child = deployment.cleanup.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
    require_condition(child.stdout and child.stdout.readline(), "a user namespace can mount a tmpfs")
    disk, data_directory = Path(f"/proc/{child.pid}/root{path}"), deployment.directory / name
    data_directory.symlink_to(shutil.move(data_directory, disk / "data"))
    return disk


def insert_document(client: Client, database_name: str, timeout_s: float = 10) -> str:
    """Returns "ok", or a description of the error."""
    try:
        with pymongo.timeout(timeout_s):
            client[database_name].entries.insert_one({})
    except PyMongoError as error:
        return f"{type(error).__name__} {getattr(error, 'code', '')}".strip()
    return "ok"
