"""Reads a list of machines, and writes the directory of configuration and secrets that each of them needs."""

import json
import subprocess
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

# Each node serves its metrics one port above its own.
PORT_OFFSETS = {"store": 0, "catalog": 2, "front": 4}
EXCHANGE_PORT_OFFSET = 6
LOAD_ROLES = ("generator", "mover")


class BenchmarkError(Exception):
    pass


@dataclass(frozen=True)
class Machine:
    host: str
    region: str
    # The thread count of each role, or None for its default.
    roles: dict[str, int | None]

    def list_thread_options(self, role: str) -> list[str]:
        return [] if self.roles[role] is None else ["--threads", str(self.roles[role])]


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    machine: Machine
    port: int

    def get_address(self) -> str:
        return f"{self.machine.host}:{self.port}"


def parse_machine(fields: list[str]) -> Machine:
    if len(fields) < 3:
        raise BenchmarkError("expected HOST REGION ROLE[:THREADS]...")
    roles: dict[str, int | None] = {}
    for field in fields[2:]:
        role, separator, threads = field.partition(":")
        if role not in (*PORT_OFFSETS, *LOAD_ROLES) or role in roles:
            raise BenchmarkError(f"the role {role!r} is repeated, or none of {', '.join([*PORT_OFFSETS, *LOAD_ROLES])}")
        if separator and (role == "catalog" or not threads.isdecimal() or int(threads) == 0):
            raise BenchmarkError(f"{field!r}: a thread count is a positive integer, and a catalog node takes none")
        roles[role] = int(threads) if separator else None
    return Machine(fields[0], fields[1], roles)


def parse_machines(text: str) -> list[Machine]:
    machines: dict[str, Machine] = {}
    for number, line in enumerate(text.splitlines(), start=1):
        if fields := line.partition("#")[0].split():
            try:
                if fields[0] in machines:
                    raise BenchmarkError(f"the host {fields[0]!r} is repeated")
                machines[fields[0]] = parse_machine(fields)
            except BenchmarkError as error:
                raise BenchmarkError(f"line {number} of the machine list: {error}") from None
    for region in {machine.region for machine in machines.values()}:
        roles = Counter(role for machine in machines.values() if machine.region == region for role in machine.roles)
        if roles["store"] < 3 or not roles["front"]:
            raise BenchmarkError(f"the region {region!r} needs at least 3 stores and a front")
    if not any("catalog" in machine.roles for machine in machines.values()):
        raise BenchmarkError("no machine has the role 'catalog'")
    return list(machines.values())


@dataclass(frozen=True)
class Deployment:
    directory: Path
    machine_list: str
    base_port: int
    uses_tls: bool

    @classmethod
    def read_from(cls, directory: Path) -> "Deployment":
        return cls(directory.resolve(), **json.loads((directory / "deployment.json").read_text()))

    def list_machines(self) -> list[Machine]:
        return parse_machines(self.machine_list)

    def list_regions(self) -> list[str]:
        return list(dict.fromkeys(machine.region for machine in self.list_machines()))

    def get_move_target(self, region: str) -> str:
        """Returns the region to which the movers of `region` move their databases."""
        regions = self.list_regions()
        return regions[(regions.index(region) + 1) % len(regions)]

    def list_nodes(self) -> list[Node]:
        nodes, counts = [], Counter[str]()
        for machine in self.list_machines():
            for role in (role for role in machine.roles if role in PORT_OFFSETS):
                prefix = f"{machine.region}-{role}"
                nodes.append(Node(f"{prefix}-{counts[prefix]}", role, machine, self.base_port + PORT_OFFSETS[role]))
                counts[prefix] += 1
        return nodes

    def build_uri(self, region: str, client: Machine) -> str:
        """Names the front on the machine `client` if it is in `region`, and otherwise all fronts of `region`."""
        fronts = [node for node in self.list_nodes() if (node.role, node.machine.region) == ("front", region)]
        fronts = [front for front in fronts if front.machine == client] or fronts
        password = (self.directory / "root.password").read_text().strip()
        tls_options = f"&tls=true&tlsCAFile={self.directory}/certificates/ca.pem" if self.uses_tls else ""
        return f"mongodb://root:{password}@{','.join(map(Node.get_address, fronts))}/?authSource=admin{tls_options}"

    def list_configuration_options(self, machine: Machine) -> list[str]:
        options = ["--config", str(self.directory / "hearthdb.toml")]
        if self.uses_tls:
            prefix = self.directory / "certificates" / f"machine-{self.list_machines().index(machine)}"
            options += ["--set", f"tls.ca_file={prefix.with_name('ca.pem')}"]
            options += ["--set", f"tls.certificate_file={prefix}.crt", "--set", f"tls.key_file={prefix}.key"]
        return options

    def format_configuration(self, replica_count: int) -> str:
        def format_nodes(nodes: list[Node]) -> str:
            entries = []
            for node in nodes:
                field = f'zone = "{node.name}"' if node.role == "store" else f'region = "{node.machine.region}"'
                entries.append(f'    {{ name = "{node.name}", {field}, address = "{node.get_address()}" }},\n')
            return f"[\n{''.join(entries)}]"

        nodes = self.list_nodes()
        lines = [
            'cluster_id = "benchmark"',
            'secret_file = "cluster.secret"',
            'root_password_file = "root.password"',
            f"insecure_no_tls = {json.dumps(not self.uses_tls)}",
            f"placement.replica_count = {replica_count}",
            f"catalog_nodes = {format_nodes([node for node in nodes if node.role == 'catalog'])}",
        ]
        for region in self.list_regions():
            stores = [node for node in nodes if (node.role, node.machine.region) == ("store", region)]
            lines += ["[[regions]]", f'name = "{region}"', f"stores = {format_nodes(stores)}"]
        return "\n".join(lines) + "\n"

    def write_files(self, binary: str, replica_count: int) -> None:
        configuration = self.format_configuration(replica_count)
        self.directory.mkdir(parents=True)
        (self.directory / "hearthdb.toml").write_text(configuration)
        fields = {"machine_list": self.machine_list, "base_port": self.base_port, "uses_tls": self.uses_tls}
        (self.directory / "deployment.json").write_text(json.dumps(fields))
        commands = [["generate-secret", str(self.directory / name)] for name in ("cluster.secret", "root.password")]
        for index, machine in enumerate(self.list_machines() if self.uses_tls else []):
            options = ["--dir", str(self.directory / "certificates"), "--hosts", machine.host]
            commands.append(["generate-certificate", f"machine-{index}", *options])
        for command in commands:
            subprocess.run([binary, *command], stdout=subprocess.DEVNULL, check=True)
