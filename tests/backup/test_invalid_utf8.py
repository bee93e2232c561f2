"""A dump with a string that is not UTF-8."""

import subprocess
from pathlib import Path

import bson
import pytest

from harness import (
    Cluster,
    Database,
    assert_promise,
    generate_name,
)
from markers import with_trigger


@pytest.mark.slow
@pytest.mark.known_issue("One string that is not UTF-8 ends a mongorestore")
@with_trigger
def test_restore_continues_after_invalid_utf8(
    cluster: Cluster, database: Database, tmp_path: Path, is_triggered: bool
) -> None:
    """One Windows-1252 string in a dump does not lose the 99 valid documents. MongoDB restores all 100."""
    contents = b"".join(bson.encode({"_id": index, "note": "cafX" if index == 50 else "tea"}) for index in range(100))
    path = tmp_path / f"{generate_name('dump')}.bson"
    path.write_bytes(contents.replace(b"cafX", b"caf\xe9") if is_triggered else contents)
    command = ["mongorestore", "--uri", cluster.get_uri(), "--db", database.name, "--collection", "entries", str(path)]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=60, check=False)
    valid_count = database.entries.count_documents({"note": "tea"})
    assert_promise(valid_count == 99, f"{valid_count} of 99 valid documents are restored: {result.stderr[-250:]}")
