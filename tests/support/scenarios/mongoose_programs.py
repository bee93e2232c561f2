"""Runs the Mongoose programs of the tests."""

import json
import subprocess
from typing import Any

from harness import PROGRAM_DIRECTORY, Cluster, require_condition


def run_scenario(
    cluster: Cluster, uri: str, scenario: str, is_triggered: bool, program_name: str = "mongoose_reruns.mjs"
) -> dict[str, Any]:
    database_name = cluster.create_named_database().name
    options = {"scenario": scenario, "isTrigger": is_triggered, "observerUri": cluster.get_uri()}
    command = ["node", str(PROGRAM_DIRECTORY / program_name), uri, database_name, json.dumps(options)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=100, check=False)
    require_condition(result.returncode == 0, f"the program succeeds, but it printed {result.stderr[-300:]!r}")
    return dict(json.loads(result.stdout))
