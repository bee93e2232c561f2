"""A generated secret survives a power loss that directly follows the command."""

import re
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import BINARY_PATH


@pytest.mark.skipif(not shutil.which("strace"), reason="needs strace")
def test_directories_of_a_new_secret_are_synced(tmp_path: Path) -> None:
    trace_path, secret_path = tmp_path / "trace", tmp_path.resolve() / "new" / "config" / "cluster.secret"
    command = ["strace", "-fy", "-o", str(trace_path), "-e", "trace=/sync|rename", str(BINARY_PATH)]
    subprocess.run([*command, "generate-secret", str(secret_path)], check=True)
    trace = trace_path.read_text()
    assert set(re.findall(r"fsync\(\d+<(.*)>\) += 0", trace)) >= set(map(str, secret_path.parents[:3]))
    assert f"<{secret_path.parent}>" in trace.rpartition(secret_path.name)[2]
