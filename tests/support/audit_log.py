"""Reads the records that fronts log for control commands."""

import json
from pathlib import Path

from harness import Cluster, Document


def list_audit_records(cluster: Cluster, **expected_fields: str) -> list[Document]:
    """Returns the records of all fronts that have `expected_fields`."""
    texts = [Path(node.log_file).read_text() for node in cluster.list_nodes("front")]
    lines = [line for text in texts for line in text.splitlines(keepends=True) if line.endswith("\n")]
    records = [json.loads(line) for line in lines if '"message":"control command"' in line]
    return [record for record in records if expected_fields.items() <= record.items()]
