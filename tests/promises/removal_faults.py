"""A schedule that drains and removes the cluster's first region, which breaks ties and has a catalog node."""

from pathlib import Path

from harness import Cluster, generate_name
from promises.faults import FaultInjector

REMOVED_REGION = "sa-east"


class RemovalInjector(FaultInjector):
    """The recorded clients use the other regions, which must stay available."""

    def __init__(self, cluster: Cluster, directory: Path, seed: int) -> None:
        super().__init__(cluster, directory, seed)
        self._region = cluster.regions[1]
        self.scenarios["remove_region"] = ("minority", self._remove_region)

    def run_removal(self) -> None:
        self._wait_for_recovery()
        self._hold_state(5)
        # The faults exercise the remaining promises. The last region has no catalog node.
        for name, index in [("remove_region", 1), ("kill_catalog", 1), ("cut_off_region", -1), ("kill_cluster", 1)]:
            self._region = self._cluster.regions[index]
            self._run_fault(name)
            if self._fault.error:
                return

    def _remove_region(self) -> None:
        admin, names = self._admins[self._region], [generate_name("resident") for _ in range(20)]
        admin.command("createDatabases", names, region=REMOVED_REGION)
        for name in names:
            admin.client[name].entries.insert_one({"_id": name})
        admin.command("configureRegion", REMOVED_REGION, draining=True)
        assert admin.command("moveDatabases", names, toRegion=self._region)["errors"] == []
        admin.command("removeRegion", REMOVED_REGION)
        self._hold_state(10)
        self._cluster.kill_nodes(*self._list_nodes("catalog", REMOVED_REGION))
        self._removed_stores.update(self._list_nodes(region=REMOVED_REGION))
        self._hold_state(10)
        assert [admin.client[name].entries.find_one() for name in names] == [{"_id": name} for name in names]
