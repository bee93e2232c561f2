"""The metrics show where a request's time goes."""

import re

from harness import Cluster, Database
from journal_writers import write_entry


def sum_samples(cluster: Cluster, role: str, pattern: str) -> float:
    texts = [node.fetch_endpoint("/metrics") for node in cluster.list_nodes(role)]
    return sum(float(value) for text in texts for value in re.findall(rf"^hearthdb_{pattern} (\S+)$", text, re.M))


def test_every_stage_and_step_is_measured(cluster: Cluster, database: Database) -> None:
    # One request in 17 is sampled, on each of at most 4 threads.
    for _ in range(100):
        write_entry(database)
    for role, stages, steps in [
        ("front", ["front_wait", "statement_round_trip", "commit_round_trip"], ["client_data", "response"]),
        ("store", ["log_sync", "store_statement", "store_commit"], ["request", "replication", "flush"]),
    ]:
        for stage in stages:
            assert sum_samples(cluster, role, f'request_stage_seconds_count{{stage="{stage}"}}') > 0, stage
        for step in [*steps, "socket_read", "socket_write"]:
            assert sum_samples(cluster, role, f'loop_step_microseconds_total{{.*step="{step}".*}}') > 0, step
        assert sum_samples(cluster, role, "loop_iteration_seconds_sum{.*}") > 0
        assert sum_samples(cluster, role, "loop_iteration_cpu_seconds_sum{.*}") > 0
