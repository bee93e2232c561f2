"""Misses of a front's route cache, which the replicas of the directory answer."""

from harness import REGIONS, run_cluster, wait_until

FOUND_ROUTES = "hearthdb_store_found_routes_total"


def test_replicas_serve_route_misses_and_stale_routes_are_corrected() -> None:
    with run_cluster(REGIONS[:1], ["--store-threads", 4]) as cluster:
        creator, reader = (cluster.connect_client(front_index=index) for index in range(2))
        names = [f"journal_{index}" for index in range(200)]

        def create_database(name: str, generation: int) -> None:
            creator.admin.command("createDatabase", name, region=REGIONS[0])
            creator[name].entries.insert_one({"_id": generation, "owner": name})

        def check_database(name: str, generation: int) -> None:
            assert list(reader[name].entries.find()) == [{"_id": generation, "owner": name}]

        for name in names:
            create_database(name, 1)

        def is_served_by_replica() -> bool:
            initial_count = cluster.sum_metric(FOUND_ROUTES, "store")
            check_database(names.pop(), 1)
            return cluster.sum_metric(FOUND_ROUTES, "store") > initial_count

        wait_until(is_served_by_replica, "a replica answers a miss")
        # A replica's snapshot still has the route of the dropped database.
        for name in names[:10]:
            creator.drop_database(name)
            create_database(name, 2)
            check_database(name, 2)
        cluster.pause_node(cluster.list_nodes("store")[0].name)
        for name in names[10:30]:
            check_database(name, 1)
        cluster.resume_node(cluster.list_nodes("store")[0].name)
