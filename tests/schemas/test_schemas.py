"""One `applySchema` changes the validators and indexes of every database that names the schema."""

from concurrent.futures import ThreadPoolExecutor

from control import PASSWORD, connect_regions, create_user, expect_error
from counter_writers import run_counter_writers
from harness import REGIONS, Client, Cluster, Document, generate_name, wait_until
from scenarios.schema_versions import describe_after_use


def apply_schema(client: Client, name: str, max_score: int, index: Document) -> int:
    score = {"properties": {"score": {"bsonType": "int", "maximum": max_score}}}
    entries = {"validator": {"$jsonSchema": {"properties": {"mood": score}}}, "indexes": [index]}
    return int(client.admin.command("applySchema", name, collections={"entries": entries})["version"])


def test_change_active_idle_and_moving_databases(cluster: Cluster) -> None:
    clients, schema = connect_regions(cluster), generate_name("schema")
    assert apply_schema(clients[0], schema, 10, {"key": {"created_at": -1}, "name": "by_time"}) == 1
    active, idle, moving = databases = [cluster.create_database(region, schema=schema) for region in REGIONS]
    unused, unrelated = cluster.create_database(schema=schema), cluster.create_database()
    for database in databases:
        with expect_error(121, r"mood\.score"):
            database.entries.insert_one({"mood": {"score": 11}})
        database.entries.insert_one({"_id": 0, "mood": {"score": 9}})
    idle.entries.create_index("title", name="own_index")

    with run_counter_writers([active, moving]), ThreadPoolExecutor() as executor:
        move = executor.submit(clients[2].admin.command, "moveDatabase", moving.name, toRegion=REGIONS[0])
        for _repetition in range(2):
            assert apply_schema(clients[1], schema, 5, {"key": {"mood.score": 1}, "name": "by_score"}) == 2
        move.result()

    for database in [*databases, unused]:
        with expect_error(121, r"mood\.score"):
            database.entries.insert_one({"mood": {"score": 6}})
        expected_indexes = {"_id_", "by_score"} | ({"own_index"} if database is idle else set())
        assert set(database.entries.index_information()) == expected_indexes
        assert database.entries.count_documents({"mood.score": 9}, hint="by_score") == int(database is not unused)
        description = describe_after_use(database)
        assert (description["schema"], description["schemaVersion"]) == (schema, 2)
    unrelated.entries.insert_one({"mood": {"score": 11}})


def test_violated_unique_index_is_listed_and_the_validators_apply(cluster: Cluster) -> None:
    client, schema = cluster.connect_client(), generate_name("schema")
    apply_schema(client, schema, 10, {"key": {"created_at": -1}, "name": "by_time"})
    database = cluster.create_database(schema=schema)
    database.entries.insert_many([{"_id": 0, "day": "private"}, {"_id": 1, "day": "private"}])
    apply_schema(client, schema, 5, {"key": {"day": 1}, "name": "by_day", "unique": True})

    def list_failures() -> list[Document]:
        return list(client.admin.command("listSchemaFailures", prefix=database.name)["failures"])

    assert "private" in wait_until(lambda: describe_after_use(database).get("schemaError"), "the adoption has failed")
    assert describe_after_use(database)["schemaVersion"] == 1
    assert set(database.entries.index_information()) == {"_id_", "by_time"}
    with expect_error(121):
        database.entries.insert_one({"mood": {"score": 9}})
    assert cluster.sum_metric("hearthdb_schema_adoption_failures_total", "store") >= 1
    [failure] = wait_until(list_failures, "the failure is listed")
    assert (failure["schema"], failure["adoptedVersion"], failure["failedVersion"]) == (schema, 1, 2)
    assert failure["reason"].endswith("index: by_day")
    assert client.admin.command("describeCatalog")["schemaFailureCount"] >= 1
    monitor = cluster.connect_client(username=create_user(client, "clusterMonitor", "admin"), password=PASSWORD)
    assert monitor.admin.command("describeDatabase", database.name)["schemaError"] == "cannot adopt version 2"

    client.admin.command("moveDatabase", database.name, toRegion=REGIONS[1])
    database.entries.update_one({"_id": 1}, {"$set": {"day": 2}})
    wait_until(lambda: describe_after_use(database)["schemaVersion"] == 2, "the corrected database adopts the schema")
    with expect_error(11000):
        database.entries.insert_one({"day": 2})
    wait_until(lambda: not list_failures(), "the failure is no longer listed")


def test_large_schema(cluster: Cluster) -> None:
    admin, schema = cluster.connect_client().admin, generate_name("schema")
    for field in ("title", "text"):
        validator = {"$jsonSchema": {"required": [field], "description": "x" * 1_000_000}}
        admin.command("applySchema", schema, collections={"entries": {"validator": validator}})
    with expect_error(121, "text"):
        cluster.create_database(REGIONS[2], schema=schema).entries.insert_one({"title": ""})
    assert [(item["name"], item["version"]) for item in admin.command("listSchemas", prefix=schema)["schemas"]] == [
        (schema, 2)
    ]
