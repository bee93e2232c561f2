"""A restore from an earlier copy of a cluster's archives does not depend on what the original has recorded since."""

import shutil
from pathlib import Path

import pytest

from archives import FAST_UPLOADS, list_objects
from harness import assert_promise, run_cluster, wait_until
from scenarios.archived_regions import (
    HOME,
    NEAR_REGIONS,
    OTHER_REGION,
    SMALL_CLUSTER,
    ArchiveDirectory,
    flush_archives,
    run_region_restore,
)


@pytest.mark.parametrize("case", ["trigger", "continued", "unavailable", "control"])
def test_copy_keeps_a_database_that_has_moved_since(tmp_path: Path, case: str) -> None:
    """The target may first continue the copy, or the second region's copy may be unreadable during the first restore.

    The control deletes the original archives. Only the archive names the second region.
    """
    archive, regions = ArchiveDirectory(tmp_path), [HOME, OTHER_REGION]
    with run_cluster(regions, [*NEAR_REGIONS, *FAST_UPLOADS]) as source:
        for region in regions:
            archive.configure_region(source, region)
        for name, region in [("later", HOME), ("earlier", HOME)]:
            source.create_named_database(name, region).entries.insert_one({})
        source.client.admin.command("moveDatabase", "earlier", toRegion=OTHER_REGION)
        source.client.earlier.entries.insert_one({})
        wait_until(lambda: len(list_objects(archive.objects, "*.base-*")) == 3, "each stream has a base image")
        wait_until(lambda: len(list_objects(archive.objects, "schemas")) == 2, "each region has listed the archives")
        flush_archives(source)
        stores = [node.name for node in source.list_nodes("store")]
        for name in stores:
            source.pause_node(name)
        shutil.copytree(archive.objects, tmp_path / "copy")
        for name in stores:
            source.resume_node(name)
        source.client.admin.command("moveDatabase", "later", toRegion=OTHER_REGION)
        source.client.later.entries.insert_one({})
        flush_archives(source)
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    if case == "control":
        shutil.rmtree(archive.objects)
    with run_cluster([HOME], [*SMALL_CLUSTER, *FAST_UPLOADS, "--set", f"archive.key_file={key_path}"]) as target:
        if case == "continued":
            options = {"url": f"file://{tmp_path}/copy", "takeOver": True, "retentionSeconds": 3600}
            target.client.admin.command("configureRegion", HOME, archive=options)
            wait_until(lambda: len(list_objects(tmp_path / "copy", "schemas")) >= 3, "the target has listed the copy")
            flush_archives(target)
        if case == "unavailable":
            manifest_path = tmp_path / "copy" / OTHER_REGION / "manifest"
            manifest_path.rename(tmp_path / "manifest")
            manifest_path.symlink_to(manifest_path)
            exit_status, output = run_region_restore(target, f"file://{tmp_path}/copy", key_path)
            assert_promise(exit_status == 1 or "later" in target.client.list_database_names(), output)
            (tmp_path / "manifest").replace(manifest_path)
        for region in regions[::-1]:
            exit_status, output = run_region_restore(
                target, f"file://{tmp_path}/copy", key_path, region, "--to-region", HOME
            )
            assert exit_status == 0, output
        counts = {name: target.client[name].entries.count_documents({}) for name in target.client.list_database_names()}
        assert_promise(counts == {"earlier": 2, "later": 1}, f"{counts=}")
