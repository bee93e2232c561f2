"""Change streams of a client that has two fronts, one of which is cut off."""

import json
import subprocess

import pytest

from harness import PROGRAM_DIRECTORY, REGIONS, assert_promise, require_condition, run_cluster
from markers import with_trigger

CLIENT_COUNT = 32


@pytest.mark.slow
@with_trigger
def test_node_stream_resumes_on_the_other_front(is_triggered: bool) -> None:
    """The driver resumes only once, and selects its front at random. The control cuts off no front."""
    with run_cluster(REGIONS[:1], ["--fronts", 2, "--front-threads", 1]) as cluster:
        name = cluster.create_named_database().name
        command = ["node", str(PROGRAM_DIRECTORY / "resumed_streams.js"), cluster.get_uri(), name, str(CLIENT_COUNT)]
        process = cluster.cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        cluster.cleanup.callback(process.kill)
        require_condition(process.stdout and process.stdout.readline() == "ready\n", "the streams are open")
        if is_triggered:
            cluster.isolate_target(cluster.list_nodes("front")[0].name)
            cluster.cleanup.callback(cluster.heal_network)
        cluster.connect_client(front_index=1)[name].entries.insert_one({})
        outcomes = json.loads(process.communicate(timeout=60)[0])
        assert_promise(outcomes == ["insert"] * CLIENT_COUNT, f"{outcomes=}")
