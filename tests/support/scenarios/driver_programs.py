"""Runs Node.js programs against fronts, proxies and load balancers."""

import contextlib
import json
import re
import subprocess
import urllib.request
from collections.abc import Sequence
from typing import Any

from faults.fronts import start_front_process
from faults.tcp_proxy import Proxy
from harness import PROGRAM_DIRECTORY, Cluster, poll_until, require_condition


def start_second_front(cluster: Cluster) -> list[int]:
    """Start the front us-east-front-1, and return the ports of both fronts."""

    def is_ready() -> bool:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with contextlib.suppress(OSError), opener.open(f"http://127.0.0.1:{port + 1}/ready", timeout=2):
            return True
        return False

    port = cluster.base_port + 800
    start_front_process(cluster, port)
    require_condition(poll_until(is_ready, 30), f"the front on {port=} is ready")
    return [cluster.base_port, port]


def start_proxy(cluster: Cluster, target_ports: Sequence[int], **options: Any) -> int:
    proxy = Proxy(cluster.base_port + 900, target_ports, **options)
    cluster.cleanup.callback(proxy.close)
    return proxy.port


def build_uri(cluster: Cluster, ports: Sequence[int]) -> str:
    hosts = ",".join(f"127.0.0.1:{port}" for port in ports)
    return re.sub("@[^/]*/", f"@{hosts}/", cluster.get_uri())


def start_load_balancer(cluster: Cluster) -> str:
    """Return the URI of a TCP load balancer that gives new connections to two fronts in turn."""
    return build_uri(cluster, [start_proxy(cluster, start_second_front(cluster))])


def run_node_script(name: str, uri: str, *, timeout_s: float = 200, **options: Any) -> Any:
    command = ["node", str(PROGRAM_DIRECTORY / name), uri, json.dumps(options)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, check=False)
    require_condition(result.returncode == 0, f"{name} succeeds, but it printed {result.stderr[-300:]!r}")
    return json.loads(result.stdout)


def run_node_scenario(script_name: str, cluster: Cluster, uri: str, scenario: str, **options: Any) -> Any:
    """Create user_a, and run one scenario of a program."""
    cluster.create_named_database()
    return run_node_script(script_name, uri, timeout_s=120, scenario=scenario, **options)
