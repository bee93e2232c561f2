"""The pytest plugin that puts the clusters' temporary directories on tmpfs.

Parallel clusters on one disk delay each other's syncs until unrelated timeouts expire. The disk is still used by tests
with the marker `real_disk`, by `tmp_path`, if `TMPDIR` is set, and if `/dev/shm` is unsuitable.
"""

import os
import shutil
import tempfile
from collections.abc import Generator

import pytest

TMPFS_PATH = "/dev/shm"
MIN_FREE_BYTES = 8 << 30
TMPFS_DIRECTORY_KEY = pytest.StashKey[str]()


def is_tmpfs_usable() -> bool:
    """Stores need `O_DIRECT`, which tmpfs has since Linux 6.6. Some tests load libraries from their directories."""
    try:
        os.close(os.open(TMPFS_PATH, os.O_TMPFILE | os.O_RDWR | os.O_DIRECT))
    except OSError:
        return False
    return not os.statvfs(TMPFS_PATH).f_flag & os.ST_NOEXEC and shutil.disk_usage(TMPFS_PATH).free >= MIN_FREE_BYTES


def pytest_configure(config: pytest.Config) -> None:
    if "TMPDIR" not in os.environ and is_tmpfs_usable():
        # pytest keeps `tmp_path` after the run, so on tmpfs it would retain memory.
        os.environ.setdefault("PYTEST_DEBUG_TEMPROOT", tempfile.gettempdir())
        directory = tempfile.TemporaryDirectory(prefix="hearthdb-", dir=TMPFS_PATH, ignore_cleanup_errors=True)
        config.add_cleanup(directory.cleanup)
        config.stash[TMPFS_DIRECTORY_KEY] = directory.name


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Generator[None, object, object]:
    with pytest.MonkeyPatch.context() as patch:
        if TMPFS_DIRECTORY_KEY in item.config.stash and not item.get_closest_marker("real_disk"):
            patch.setenv("TMPDIR", item.config.stash[TMPFS_DIRECTORY_KEY])
            patch.setattr(tempfile, "tempdir", item.config.stash[TMPFS_DIRECTORY_KEY])
        return (yield)
