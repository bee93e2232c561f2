"""`hearthdb status --check` fails unless every store and catalog node serves."""

import signal
import time

import pytest

from harness import assert_promise, poll_until, require_condition
from scenarios.separate_nodes import bootstrap_deployment, define_deployment


@pytest.mark.slow
@pytest.mark.parametrize("name", ["catalog-0", "us-east-store-0"], ids=["trigger", "control"])
def test_status_with_node_without_inbound_connections(name: str) -> None:
    """`status --check` fails while no node can connect to a catalog node, whose `/ready` says so.

    Control: the same holds for a store.
    """
    with define_deployment() as deployment:
        bootstrap_deployment(deployment)
        deployment.stop_nodes([name], signal.SIGTERM)
        wrong_address, metrics_address = f"127.0.0.1:{deployment.next_port}", f"127.0.0.1:{deployment.ports[name] + 1}"
        deployment.start_node(name, "--listen", wrong_address, "--metrics-listen", metrics_address)
        is_reported = poll_until(lambda: "able to connect" in deployment.get_readiness(name)[1], 30)
        require_condition(is_reported, f"/ready of {name} reports that no node can connect")
        time.sleep(10)

        result, readiness = deployment.run_cli("status", "--check"), deployment.get_readiness(name)
        assert_promise(result.returncode == 1, f"status --check exits with {result.returncode}, and {readiness=}")
