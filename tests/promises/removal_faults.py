"""A schedule that drains and removes the cluster's first region, which breaks ties and has a catalog node."""

import json
import re
from pathlib import Path

from harness import Cluster, generate_name, wait_until
from promises.faults import RECOVERY_TIMEOUT_S, FaultInjector

REMOVED_REGION = "sa-east"
# The last of the ports that `reserve_ports` has for catalog nodes and metrics, relative to the base port.
CATALOG_PORT_OFFSET, METRICS_PORT_OFFSET = 149, 649


class RemovalInjector(FaultInjector):
    """The recorded clients use the other regions, which must stay available."""

    def __init__(self, cluster: Cluster, directory: Path, seed: int) -> None:
        super().__init__(cluster, directory, seed)
        self._region = cluster.regions[1]
        self.scenarios["remove_region"] = ("minority", self._remove_region)
        self.scenarios["replace_catalog_node"] = ("minority", self._replace_catalog_node)

    def run_removal(self, is_extended: bool) -> None:
        """With `is_extended`, the region first has databases for longer, and its catalog node is replaced."""
        self._wait_for_recovery()
        self._hold_state(30 if is_extended else 5)
        steps = [("kill_cluster", 1), ("replace_catalog_node", 1)] if is_extended else []
        # The faults exercise the remaining promises. The launcher has no catalog node in the last region.
        steps += [("remove_region", 1), ("kill_catalog", 1), ("cut_off_region", -1), ("kill_cluster", 1)]
        for name, index in steps:
            self._region = self._cluster.regions[index]
            self._run_fault(name)
            if self._fault.error:
                return

    def _replace_catalog_node(self) -> None:
        """Replaces the dead catalog node of `REMOVED_REGION` by one in the last region, outside the launcher."""
        (old_name,), region = self._list_nodes("catalog", REMOVED_REGION), self._cluster.regions[-1]
        old_node, name = self._cluster.get_node(old_name), f"{region}-catalog-9"
        address, metrics_address = (
            f"127.0.0.1:{self._cluster.base_port + offset}" for offset in (CATALOG_PORT_OFFSET, METRICS_PORT_OFFSET)
        )
        config_path = self._cluster.directory / "config" / f"{old_name}.toml"
        text = config_path.read_text().replace(old_name, name).replace(old_node.address, address)
        text = re.sub(r"(?m)^metrics_listen = .*", f"metrics_listen = {json.dumps(metrics_address)}", text)
        config_path = config_path.with_stem(name)
        config_path.write_text(text.replace(f'region = "{REMOVED_REGION}"', f'region = "{region}"'))
        self._cluster.kill_nodes(old_name)
        self._removed_stores.add(old_name)
        self._cluster.start_process("catalog", "--config", config_path)
        admin = self._admins[self._region]
        admin.command("addCatalogNode", name, region=region, address=address, replaces=old_name)

        def is_replaced() -> bool:
            states = {replica["node"]: replica["state"] for replica in admin.command("describeCatalog")["replicas"]}
            return states.get(name) == "healthy" and old_name not in states

        wait_until(is_replaced, f"{name} has replaced {old_name}", RECOVERY_TIMEOUT_S, 0.5)
        self._hold_state(5)

    def _remove_region(self) -> None:
        admin, names = self._admins[self._region], [generate_name("resident") for _ in range(20)]
        admin.command("createDatabases", names, region=REMOVED_REGION)
        for name in names:
            admin.client[name].entries.insert_one({"_id": name})
        admin.command("configureRegion", REMOVED_REGION, draining=True)
        assert admin.command("moveDatabases", names, toRegion=self._region)["errors"] == []

        def is_drained() -> bool:
            databases = admin.command("listDatabases", filter={"region": REMOVED_REGION})["databases"]
            moves = admin.command("listMoves")["moves"]
            return not databases and not any(REMOVED_REGION in move.values() for move in moves)

        # The recorded clients move their own databases away.
        wait_until(is_drained, f"{REMOVED_REGION} has no database", RECOVERY_TIMEOUT_S, 0.5)
        admin.command("removeRegion", REMOVED_REGION)
        self._hold_state(10)
        self._cluster.kill_nodes(*self._list_nodes("catalog", REMOVED_REGION))
        self._removed_stores.update(self._list_nodes(region=REMOVED_REGION))
        self._hold_state(10)
        assert [admin.client[name].entries.find_one() for name in names] == [{"_id": name} for name in names]
