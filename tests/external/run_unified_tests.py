"""Runs MongoDB's unified driver tests from a checkout of mongo-python-driver against a new cluster."""

import argparse
import os
import subprocess
import sys

from harness import run_cluster

# The transaction module includes the tests of the convenient API.
SUITES = ["crud", "transactions", "retryable_writes", "retryable_reads", "sessions"]


def run_unified_tests(checkout_directory: str, pytest_arguments: list[str]) -> int:
    with run_cluster(["us-east"], ["--enable-test-commands"]) as cluster:
        password = os.urandom(16).hex()
        admin = cluster.connect_client().admin
        admin.command("createUser", "tester", pwd=password, roles=["root"], autoCreateRegion="us-east")
        # The runner expects the second front on the next port.
        (host, port), second_address = sorted(admin.client.topology_description.server_descriptions())
        assert port and second_address == (host, port + 1)
        environment = {"DB_IP": host, "DB_PORT": str(port), "DB_USER": "tester", "DB_PASSWORD": password}
        paths = [*(f"test/test_{suite}_unified.py" for suite in SUITES), "test/test_change_stream.py"]
        command = [sys.executable, "-m", "pytest", *paths]
        return subprocess.call([*command, *pytest_arguments], cwd=checkout_directory, env=os.environ | environment)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, epilog="Further arguments go to pytest.")
    parser.add_argument("checkout_directory")
    arguments, remaining_arguments = parser.parse_known_args()
    sys.exit(run_unified_tests(arguments.checkout_directory, remaining_arguments))
