# mypy: disable-error-code="arg-type, misc"
"""Injects faults of whole machines: clock steps, half-open connections and slow links."""

import asyncio
import contextlib
import os
import random
import shutil
import signal
import struct
import subprocess
import time
from collections import Counter
from collections.abc import Sequence

from faults.disk_faults import build_fault_shim, mount_small_disk
from faults.machines import build_shim
from faults.mixed_fault_checker import Outage
from faults.network import PROXY_PORT_OFFSET
from harness import Cluster, poll_until
from scenarios.mixed_faults import DISK_MIB, FaultInjector

# The TCP_USER_TIMEOUT of a peer connection, and the time after which its keepalive fails.
USER_TIMEOUT_S, KEEPALIVE_TIMEOUT_S = 3, 70
SECOND_INSTANCE_PORT_OFFSET = 900


class MachineFaultInjector(FaultInjector):
    def __init__(self, cluster: Cluster, fault_names: Sequence[str], time_scale: float) -> None:
        self.crash_counts: Counter[str] = Counter()
        self.offline_names: set[str] = set()
        self.bytes_per_second: dict[str, float] = {}
        self.next_send_times: dict[tuple[str, bool], float] = {}
        self.listen_ports: dict[str, int] = {}
        self.instance_arguments: dict[str, list[str]] = {}
        super().__init__(cluster, fault_names, time_scale)

    def write_clock_offset(self, name: str, index: int, offset_s: float) -> None:
        with (self.cluster.temporary_directory / f"{name}.clock").open("r+b") as file:
            os.pwrite(file.fileno(), struct.pack("q", int(offset_s * 1e9)), index * 8)

    def start_node(self, name: str) -> None:
        node, clock_path = self.nodes[name], self.cluster.temporary_directory / f"{name}.clock"
        if not clock_path.exists():
            clock_path.write_bytes(bytes(16))
        config_path = self.cluster.directory / "config" / f"{node.name}.toml"
        command = [self.cluster.binary, node.role, "--config", config_path]
        command += self.front_arguments.get(name, []) + self.instance_arguments.get(name, [])
        for peer, port in self.peer_ports.items():
            command += ["--set", f'peer_addresses.{peer}="127.0.0.1:{port + PROXY_PORT_OFFSET}"']
        environment = os.environ | {
            "LD_PRELOAD": build_shim(self.cluster, "clock"),
            "POWER_CLOCK_FILE": str(clock_path),
        }
        if machine := self.machines.get(name):
            environment["LD_PRELOAD"] += f":{build_shim(self.cluster, 'disk')}"
            environment["POWER_STATE_DIRECTORY"] = str(machine.state_directory)
        elif name in self.replicas:
            environment["LD_PRELOAD"] += f":{build_fault_shim(self.cluster)}"
            environment["DISK_FAULT_FILE"] = str(self.replicas[name].fault_path)
        with (self.record_directory / f"{name}.log").open("ab") as log:
            process = self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, env=environment)
        self.cluster.cleanup.callback(process.wait)
        self.cluster.cleanup.callback(process.kill)

    async def forward_connection(
        self, acceptor: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            header = await reader.readexactly(9)
            initiator = (await reader.readexactly(header[8])).decode()
            await self.wait_for_link(initiator, acceptor)
            while acceptor in self.offline_names:
                await asyncio.sleep(1)
            port = self.listen_ports.get(acceptor, self.peer_ports[acceptor])
            peer_reader, peer_writer = await asyncio.open_connection("127.0.0.1", port)
            peer_writer.write(header + initiator.encode())
            tasks = [
                asyncio.create_task(self.copy_stream(initiator, acceptor, reader, peer_writer)),
                asyncio.create_task(self.copy_stream(acceptor, initiator, peer_reader, writer)),
            ]
            for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[1]:
                task.cancel()

    async def copy_stream(
        self, sender: str, receiver: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        """A crashed machine sends no FIN. Its peer gets a reset once it writes to the restarted one, or times out."""
        crash_counts = self.crash_counts.copy()
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while True:
                data = b""
                with contextlib.suppress(OSError):
                    data = await reader.read(1 << 16)
                if self.crash_counts[sender] != crash_counts[sender]:
                    return await asyncio.sleep(KEEPALIVE_TIMEOUT_S)
                if self.crash_counts[receiver] != crash_counts[receiver]:
                    return await asyncio.sleep(USER_TIMEOUT_S if receiver in self.offline_names else 0)
                await self.wait_for_link(sender, receiver)
                if not data:
                    return None
                for name in (sender, receiver):
                    if rate := self.bytes_per_second.get(name):
                        key, now = (name, name == sender), time.monotonic()
                        self.next_send_times[key] = max(now, self.next_send_times.get(key, 0)) + len(data) / rate
                        await asyncio.sleep(self.next_send_times[key] - now)
                writer.write(data)
                await writer.drain()

    def step_clocks(self) -> None:
        for name in random.sample(list(self.nodes), random.randint(1, len(self.nodes))):
            offset_s = random.choice([-1, 1]) * random.choice([0, 0.5, 3, 20, 600, 3600, 86_400 * 30])
            self.log_fault("clock", name, offset_s)
            self.write_clock_offset(name, 0, offset_s)

    def crash_machines(self) -> None:
        """Leave the connections half-open, and restart with another uptime."""
        candidates = random.choice([list(self.nodes), self.choose_group()])
        with self.reserve_nodes(candidates, random.choice([1, 1, 1, 2, 7])) as names:
            for name in names:
                self.offline_names.add(name)
                self.crash_counts[name] += 1
                self.processes[name].kill()
            for name in names:
                self.processes[name].wait()
                if machine := self.machines.get(name):
                    machine.discard_unsynced_writes(random.Random())
            self.sleep_for_fault()
            for name in names:
                self.write_clock_offset(name, 1, random.choice([1, 5, 30]) - time.clock_gettime(time.CLOCK_BOOTTIME))
                self.offline_names.discard(name)

    def limit_bandwidth(self) -> None:
        name, rate = random.choice(list(self.replicas)), random.choice([250_000, 1_250_000, 5_000_000])
        self.log_fault("bytes_per_second", name, rate)
        with self.record_outage(Outage({name})):
            self.bytes_per_second[name] = rate
            self.sleep_for_fault()
            self.signal_nodes(next(group for group in self.groups.values() if name in group), 1, signal.SIGKILL)
            self.sleep_for_fault()
            self.bytes_per_second.pop(name, None)

    def start_second_instance(self) -> None:
        """Replace a paused node, on an empty or copied disk, and resume it while another node of its group crashes."""
        with self.reserve_nodes(self.minority_names) as names:
            for name in names:
                node, old_process = self.replicas[name], self.processes[name]
                old_process.send_signal(signal.SIGSTOP)
                old_directory, old_port = node.data_directory.readlink(), self.listen_ports.get(name, node.port)
                parent = self.cluster.temporary_directory / f"disk-{old_process.pid}"
                parent.mkdir()
                directory = mount_small_disk(self.cluster, f"{old_process.pid}/disk-{name}", DISK_MIB) / "data"
                has_copy = random.random() < 0.5
                shutil.copytree(old_directory, directory) if has_copy else directory.mkdir(mode=0o700)
                node.data_directory = parent / "data"
                node.data_directory.symlink_to(directory)
                port = self.cluster.base_port + SECOND_INSTANCE_PORT_OFFSET + 4 * self.minority_names.index(name)
                port += 2 * (port == old_port)
                self.listen_ports[name], node.base_url = port, f"http://127.0.0.1:{port + 1}"
                self.instance_arguments[name] = [
                    *("--listen", f"127.0.0.1:{port}", "--metrics-listen", f"127.0.0.1:{port + 1}"),
                    *("--data-dir", str(node.data_directory)),
                ]
                self.start_node(name)
                self.log_fault("second instance", name, f"{has_copy=}")
                self.sleep_for_fault()
                with self.reserve_nodes(next(group for group in self.groups.values() if name in group)) as others:
                    self.listen_ports[name] = random.choice([port, old_port])
                    for other in others:
                        self.kill_process(other)
                    old_process.send_signal(signal.SIGCONT)
                    self.sleep_for_fault()
                poll_until(lambda process=old_process: process.poll() is not None, 2)
                self.log_fault("instance exit codes", name, old_process.poll(), self.processes[name].poll())
                old_process.kill()
                old_process.wait()
                self.listen_ports[name] = port
                shutil.rmtree(old_directory)
                time.sleep(2)

    def corrupt_running_replica(self) -> None:
        """Overwrite, truncate or delete files of a node that keeps running."""
        with self.reserve_nodes(self.minority_names) as names:
            for name in names * random.choice([1, 1, 5]):
                with contextlib.suppress(OSError, IndexError):
                    directory = self.replicas[name].data_directory
                    path = random.choice([path for path in directory.glob("*/**/*") if path.is_file()])
                    offset = random.randrange(len(path.read_bytes().rstrip(b"\0")) + 1)
                    action = random.choice(["overwrite", "zero", "truncate", "delete"])
                    self.log_fault(action, path, offset)
                    if action in ("overwrite", "zero"):
                        with path.open("r+b") as file:
                            os.pwrite(file.fileno(), bytes(4096) if action == "zero" else os.urandom(8), offset)
                    else:
                        os.truncate(path, offset) if action == "truncate" else path.unlink()
            time.sleep(2)
