"""A schedule that upgrades every node, rolls all back, upgrades them again, and finalizes the upgrade."""

from functools import partial
from pathlib import Path

from harness import BINARY_PATH, Cluster, run_hearthdb
from promises.faults import FaultInjector


class UpgradeInjector(FaultInjector):
    """Each step is a scenario of its own in one region, so that the other regions must stay available."""

    def __init__(self, cluster: Cluster, directory: Path, seed: int, next_binary: Path) -> None:
        super().__init__(cluster, directory, seed)
        self.scenarios["upgrade"] = ("restart", partial(self._replace_binaries, next_binary))
        self.scenarios["rollback"] = ("restart", partial(self._replace_binaries, BINARY_PATH))
        self.scenarios["finalize"] = ("minority", self._finalize_upgrade)

    def run_upgrade(self, is_extended: bool) -> None:
        """With `is_extended`, nodes also crash on mixed versions, and return on disks from before the finalization."""
        self._wait_for_recovery()
        regions = self._cluster.regions
        upgrade, rollback = ([(name, region) for region in regions] for name in ("upgrade", "rollback"))
        crashes = [("old_disk", regions[0]), ("kill_cluster", regions[0])] if is_extended else []
        # `kill_catalog` and `cut_off_region` exercise the remaining promises.
        steps = [*upgrade, *rollback, ("kill_catalog", regions[0]), upgrade[0], *crashes, *upgrade[1:]]
        steps += [("finalize", regions[0]), *crashes]
        for name, region in [*steps, ("cut_off_region", regions[1])]:
            self._region = region
            self._run_fault(name)
            if self._fault.error:
                return

    def _replace_binaries(self, binary: Path) -> None:
        self._binaries.update(dict.fromkeys(self._list_nodes(region=self._region), binary))
        self._restart_gracefully()

    def _finalize_upgrade(self) -> None:
        version = self._admins[self._region].command("describeNodes")["clusterVersion"]
        output = run_hearthdb("upgrade", "finalize", "--dir", self._cluster.directory).stdout
        assert output == f"clusterVersion: {version + 1}\n", output
        self._hold_state(15)
