# mypy: disable-error-code="arg-type"
"""Runs the nodes of a harness cluster on emulated machines, which can lose power and have clocks of their own.

Needs `cc` on PATH, x86-64, and TMPDIR on a tmpfs.
"""

import os
import random
import shutil
import struct
import subprocess
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from faults.disk_faults import ManagedNode
from harness import PROGRAM_DIRECTORY, Cluster

SECTOR_BYTES = 512
KEEP_PROBABILITIES = (0, 0, 0.5, 0.9, 1)
# Maps a name to its inode number and to whether it is a directory.
Entries = dict[str, tuple[int, bool]]


def build_shim(cluster: Cluster, name: str) -> str:
    library = cluster.temporary_directory / f"{name}.so"
    if not library.exists():
        source = PROGRAM_DIRECTORY / f"power_{name}_shim.c"
        subprocess.run(["cc", "-O1", "-shared", "-fPIC", "-o", library, source], check=True)
    return str(library)


def list_entries(directory: Path) -> Entries:
    return {entry.name: (entry.inode(), entry.is_dir()) for entry in os.scandir(directory)}


class Machine(ManagedNode):
    """A node whose unsynced writes `discard_unsynced_writes` can drop, reorder or tear."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        state = cluster.get_node(name)
        self.cluster, self.name, self.role, self.region = cluster, name, state.role, state.region
        self.data_directory = Path(state.data_dir) if self.role != "front" else None  # type: ignore[assignment]
        self.log_path = Path(state.log_file)
        self.base_url = state.metrics_url.removesuffix("/metrics")
        self.process = None
        self.binary = cluster.binary
        self.arguments: list[str] = []
        self.state_directory = cluster.temporary_directory / f"{name}.durable"
        self.clock_path = cluster.temporary_directory / f"{name}.clock"
        self.clock_path.write_bytes(bytes(16))
        self.counts: Counter[str] = Counter()

    def start(self, *arguments: str) -> None:
        if self.data_directory and not self.state_directory.exists():
            self.mark_all_durable()
        environment = os.environ | {
            "LD_PRELOAD": f"{build_shim(self.cluster, 'disk')}:{build_shim(self.cluster, 'clock')}",
            "POWER_STATE_DIRECTORY": str(self.state_directory),
            "POWER_CLOCK_FILE": str(self.clock_path),
        }
        config_path = self.cluster.directory / "config" / f"{self.name}.toml"
        with self.log_path.open("ab") as log:
            command = [self.binary, self.role, "--config", config_path, *self.arguments, *arguments]
            self.process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        self.cluster.cleanup.callback(self.process.wait)
        self.cluster.cleanup.callback(self.process.kill)

    def write_clock_offset(self, index: int, offset_s: float) -> None:
        with self.clock_path.open("r+b") as file:
            os.pwrite(file.fileno(), struct.pack("q", int(offset_s * 1e9)), index * 8)

    def set_wall_clock_offset(self, offset_s: float) -> None:
        self.write_clock_offset(0, offset_s)

    def set_uptime(self, uptime_s: float) -> None:
        """The node must be stopped."""
        self.write_clock_offset(1, uptime_s - time.clock_gettime(time.CLOCK_BOOTTIME))

    def set_trigger(self, action: str, percent: int, pattern: str) -> None:
        (self.state_directory / "trigger").write_text(f"{action} {percent} {pattern}\n")

    def clear_trigger(self) -> None:
        (self.state_directory / "trigger").unlink(missing_ok=True)

    def mark_all_durable(self) -> None:
        shutil.rmtree(self.state_directory, ignore_errors=True)
        self.state_directory.mkdir()
        self.data_directory.mkdir(mode=0o700, exist_ok=True)
        for path in [self.data_directory, *self.data_directory.rglob("*")]:
            if path.is_dir():
                lines = [
                    f"{name} {inode} {is_directory:d}\n" for name, (inode, is_directory) in list_entries(path).items()
                ]
                (self.state_directory / f"directory-{path.stat().st_ino}").write_text("".join(lines))
            else:
                shutil.copyfile(path, self.state_directory / f"file-{path.stat().st_ino}")

    def read_durable_state(self, name: str) -> bytes:
        path = self.state_directory / name
        return path.read_bytes() if path.exists() else b""

    def discard_unsynced_writes(
        self, generator: random.Random, keep_probabilities: Sequence[float] = KEEP_PROBABILITIES
    ) -> None:
        """Replace the data directory of the stopped node by one that a power loss could have left."""
        if not self.data_directory:
            return
        paths = {path.stat().st_ino: path for path in [self.data_directory, *self.data_directory.rglob("*")]}
        name_probability, data_probability = generator.choices(keep_probabilities, k=2)

        def merge_contents(inode: int) -> bytes:
            durable = self.read_durable_state(f"file-{inode}")
            current = paths[inode].read_bytes() if inode in paths and paths[inode].is_file() else durable
            if current == durable:
                return durable
            self.counts[f"unsynced {paths[inode].suffix or paths[inode].name}"] += 1
            lengths = sorted([len(durable), len(current)])
            length = generator.choice([*lengths, generator.randint(*lengths)]) if data_probability else len(durable)
            result = bytearray(durable[:length].ljust(length, b"\0"))
            unit_bytes = generator.choice([SECTOR_BYTES, 4096, 65536])
            for offset in range(0, min(length, len(current)), unit_bytes):
                if generator.random() < data_probability:
                    end = min(offset + unit_bytes, length, len(current))
                    result[offset:end] = current[offset:end]
            return bytes(result)

        def merge_entries(inode: int) -> Entries:
            lines = map(str.split, self.read_durable_state(f"directory-{inode}").decode().splitlines())
            durable = {name: (int(number), kind == "1") for name, number, kind in lines}
            current, result = list_entries(paths[inode]) if inode in paths else {}, dict(durable)
            self.counts["unsynced directories"] += current != durable
            for name, entry in durable.items():
                if name not in current and entry not in current.values() and generator.random() < name_probability:
                    del result[name]
            for name, entry in current.items():
                if durable.get(name) != entry and generator.random() < name_probability:
                    # A rename is atomic.
                    result = {key: value for key, value in result.items() if value != entry} | {name: entry}
            return result

        def rebuild_directory(inode: int, target: Path) -> None:
            target.mkdir(mode=0o700)
            for name, (child, is_directory) in merge_entries(inode).items():
                if is_directory:
                    rebuild_directory(child, target / name)
                else:
                    (target / name).write_bytes(merge_contents(child))

        rebuilt_directory = self.cluster.temporary_directory / f"{self.name}.rebuilt"
        rebuild_directory(self.data_directory.stat().st_ino, rebuilt_directory)
        shutil.rmtree(self.data_directory)
        rebuilt_directory.rename(self.data_directory)
        self.mark_all_durable()
        self.counts["power losses"] += 1


def start_machines(cluster: Cluster, roles: Sequence[str] = ("store", "catalog", "front")) -> list[Machine]:
    """Restart the nodes that have one of `roles` with the shims."""
    machines = [Machine(cluster, node.name) for node in cluster.list_nodes() if node.role in roles]
    cluster.kill_running_nodes(*[machine.name for machine in machines])
    for machine in machines:
        machine.start()
    return machines


def kill_machines(machines: list[Machine]) -> None:
    for machine in machines:
        assert machine.process, f"machine {machine.name} has never started"
        machine.process.kill()
    for machine in machines:
        assert machine.process
        machine.process.wait()
