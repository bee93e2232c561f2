"""A control command that reaches a stopping front."""

import os
import signal

import pytest
from pymongo import monitoring
from pymongo.server_description import ServerDescription

from harness import generate_name, run_cluster, wait_until
from node_status import get_unreadiness
from region_helpers import REGION

NOT_PRIMARY_OR_SECONDARY = 13436


class FailureRecorder(monitoring.CommandListener):
    def __init__(self) -> None:
        self.codes: list[int | None] = []

    def started(self, event: monitoring.CommandStartedEvent) -> None:
        pass

    def succeeded(self, event: monitoring.CommandSucceededEvent) -> None:
        pass

    def failed(self, event: monitoring.CommandFailedEvent) -> None:
        self.codes.append(event.failure.get("code"))


@pytest.mark.parametrize("command_name", ["createDatabase", "describeDatabase"])
def test_driver_retries_a_control_command_on_another_front(command_name: str) -> None:
    with run_cluster([REGION], ["--fronts=2", "--front-threads=1"]) as cluster:
        database, front, recorder = cluster.create_database(), cluster.list_nodes("front")[0], FailureRecorder()
        front_port = int(cluster.get_uri().rpartition("@")[2].partition(",")[0].rpartition(":")[2])

        def select_front(servers: list[ServerDescription]) -> list[ServerDescription]:
            return servers if recorder.codes else [server for server in servers if server.address[1] == front_port]

        client = cluster.connect_client(server_selector=select_front, event_listeners=[recorder])
        client.admin.command("ping")
        command = {"createDatabase": generate_name(), "region": REGION}
        if command_name == "describeDatabase":
            command = {command_name: database.name}
        writer = cluster.connect_client(front_index=0, serverSelectionTimeoutMS=1000)
        with writer.start_session() as session:
            session.start_transaction()
            # The open transaction keeps the front running for 2 s.
            writer[database.name].entries.find_one(session=session)
            os.kill(front.pid, signal.SIGTERM)
            wait_until(lambda: "shutting down" in (get_unreadiness(cluster, front.name) or ""), "the front is stopping")
            assert client.admin.command(command)["region"] == REGION
            assert recorder.codes == [NOT_PRIMARY_OR_SECONDARY]
