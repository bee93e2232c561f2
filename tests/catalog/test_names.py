"""Creating, listing and dropping databases and users."""

import itertools
from concurrent.futures import ThreadPoolExecutor

from pymongo.errors import OperationFailure

from control import PASSWORD, connect_regions, create_user, expect_error
from counter_writers import increment_counter, read_counter, run_counter_writers
from harness import REGIONS, Client, Cluster, Database, generate_name, run_cluster, run_hearthdb, wait_until


def test_new_names_work_everywhere_at_once(cluster: Cluster, database: Database) -> None:
    clients = connect_regions(cluster)

    def sign_up(creator: Client, home_region: str, user_region: str) -> None:
        name, root_client = generate_name(), clients[REGIONS.index(user_region)]
        with expect_error(26):
            read_counter(root_client[name])
        creator.admin.command("createDatabase", name, region=home_region)
        assert (
            root_client[name].command("insert", "entries", documents=[{}]).get("homeRegion", user_region) == home_region
        )
        user = create_user(creator, "read", name)
        assert cluster.connect_client(user_region, username=user, password=PASSWORD)[name].entries.find_one()

    with run_counter_writers([client[database.name] for client in clients]), ThreadPoolExecutor(9) as executor:
        for future in [executor.submit(sign_up, *item) for item in itertools.product(clients, REGIONS, REGIONS)]:
            future.result()


def test_concurrent_creates_leave_one_home(cluster: Cluster) -> None:
    clients = dict(zip(REGIONS, connect_regions(cluster), strict=True))
    names = [generate_name() for _ in range(5)]
    with ThreadPoolExecutor(len(names) * len(REGIONS)) as executor:
        creates = {
            name: [
                executor.submit(clients[region].admin.command, "createDatabase", name, region=region)
                for region in REGIONS
            ]
            for name in names
        }
    for name, futures in creates.items():
        [home_region] = [future.result()["region"] for future in futures if not future.exception()]
        for error in filter(None, (future.exception() for future in futures)):
            assert isinstance(error, OperationFailure) and error.code == 48 and home_region in str(error)
        assert [increment_counter(client[name]) for client in clients.values()] == [1, 2, 3]
        assert clients[REGIONS[0]].admin.command("createDatabase", name, region=home_region)["epoch"] == 1


def test_errors_name_their_cause(database: Database) -> None:
    admin = database.client.admin
    with expect_error(2, "unknown region.*mars.*us-east"):
        admin.command("createDatabase", generate_name(), region="mars")
    with expect_error(2, "unknown schema.*missing"):
        admin.command("createDatabase", generate_name(), region=REGIONS[0], schema="missing")
    with expect_error(26, "missing.* does not exist"):
        admin.command("moveDatabase", "missing", toRegion=REGIONS[0])
    with expect_error(11, "missing.* not found"):
        admin.command("dropUser", "missing")
    with expect_error(51003, "root.* already exists"):
        admin.command("createUser", "root", pwd=PASSWORD, roles=[])


def test_last_root_user_is_kept(cluster: Cluster) -> None:
    client = cluster.connect_client()
    client.admin.command("dropUser", create_user(client, "root", "admin"))
    with expect_error(20, "last one with the root role"):
        client.admin.command("dropUser", "root")
    with expect_error(20, "last one with the root role"):
        client.admin.command("updateUser", "root", roles=[])


def test_list_databases_in_pages(cluster: Cluster) -> None:
    admin, prefix = cluster.connect_client(REGIONS[1]).admin, generate_name()
    names = [f"{prefix}_{index}" for index in range(2500)]
    assert admin.command("createDatabases", names, region=REGIONS[2])["n"] == len(names)
    pages = [admin.command("listDatabases", prefix=prefix, limit=1000)]
    while "next" in pages[-1]:
        pages.append(admin.command("listDatabases", prefix=prefix, limit=1000, after=pages[-1]["next"]))
    assert [len(page["databases"]) for page in pages] == [1000, 1000, 500]
    assert [database["name"] for page in pages for database in page["databases"]] == sorted(names)


def test_new_region_loads_a_snapshot_while_the_others_serve() -> None:
    with run_cluster(REGIONS[:2]) as cluster:
        database, new_region = cluster.create_database(), REGIONS[2]
        admin = database.client.admin
        for prefix in ("first", "second"):
            names = [f"{prefix}_{index}" for index in range(10_000)]
            assert admin.command("createDatabases", names, region=REGIONS[0])["errors"] == []
        with run_counter_writers([database]):
            run_hearthdb("cluster", "add-region", new_region, "--dir", cluster.directory)
            admin.command("moveDatabase", database.name, toRegion=new_region)
        wait_until(
            lambda: admin.command("describeCatalog")["regions"][2]["lag"]["names"] == 0, "the region has caught up"
        )
        assert cluster.sum_metric("hearthdb_directory_snapshot_rows_total", "store", new_region) >= 20_000

        cluster.kill_nodes(*(node.name for node in cluster.list_nodes("catalog")))
        client = cluster.connect_client(new_region)
        assert "homeRegion" not in client[database.name].command("count", "counters")
        assert [increment_counter(client[name]) for name in ("first_0", "second_9999")] == [1, 1]
