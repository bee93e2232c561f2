"""A name's databases are ordered whatever the stores' clocks read."""

import shutil
import time
from pathlib import Path

import pytest

from archives import list_shard_states
from faults.disk_faults import wait_until_ready
from faults.machines import start_machines
from harness import (
    assert_promise,
    require_condition,
    run_cluster,
    wait_until,
)
from markers import with_trigger
from scenarios.archived_regions import HOME, SMALL_CLUSTER, UPLOAD_DELAY_S, ArchiveDirectory, run_region_restore


@pytest.mark.slow
@with_trigger
def test_region_restore_has_the_databases_recreated_beside_a_wrong_clock(tmp_path: Path, is_triggered: bool) -> None:
    """One store's clock is 9 s ahead. Each name is created, dropped and created again. Needs `cc` on PATH."""
    archive, names = ArchiveDirectory(tmp_path), [f"user_{index}" for index in range(20)]
    with run_cluster([HOME], SMALL_CLUSTER) as source:
        machines = start_machines(source, ["store"])
        require_condition(wait_until_ready([*machines]), "the restarted stores are ready")
        source.wait_for_replicas(HOME)
        archive.configure_region(source)

        def find_leaders() -> dict[str, str]:
            """Maps the id of each shard to its leader, once the data shards have several leaders."""
            shards = source.client.admin.command("describeRegion", HOME)["shards"]
            data_shards = source.client.admin.command("describeArchives")["archives"][0]["shards"]
            data_shard_ids = {shard["id"] for shard in data_shards}
            leaders = {shard["id"]: shard.get("leader") for shard in shards if shard["id"] in data_shard_ids}
            return leaders if len(set(leaders.values())) > 1 and all(leaders.values()) else {}

        skewed_store = min(wait_until(find_leaders, "the data shards have several leaders").values())
        next(machine for machine in machines if machine.name == skewed_store).set_wall_clock_offset(9 * is_triggered)
        for name in names:
            source.create_named_database(name).entries.insert_one({"_id": "first"})
            source.client.drop_database(name)
            source.create_named_database(name).entries.insert_one({"_id": "second"})
        time.sleep(5 * UPLOAD_DELAY_S)
        require_condition(list_shard_states(source.client) == {"healthy"}, "every shard uploads")
        key_path = Path(shutil.copy(source.directory / "archive.key", tmp_path))
    with run_cluster([HOME], SMALL_CLUSTER) as target:
        exit_status, output = run_region_restore(target, archive.url, key_path)
        missing_names = set(names) - set(target.client.list_database_names())
        assert_promise(
            not missing_names, f"{len(missing_names)} of 20 are missing, exit status {exit_status}: {output}"
        )
