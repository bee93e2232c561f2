"""Views, `$out` and `$merge` with roles, transactions, schemas and backups, through a stock driver."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from control import PASSWORD, create_user, expect_error
from harness import Cluster, Database, Document, generate_name, run_cluster, run_hearthdb

TOTALS: list[Document] = [{"$group": {"_id": "$habit", "minutes": {"$sum": "$minutes"}}}]
EXPECTED_TOTALS = [{"_id": "read", "minutes": 5}, {"_id": "run", "minutes": 50}]


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"]) as running_cluster:
        yield running_cluster


def fill_checkins(database: Database) -> None:
    checkins = [("run", 20), ("run", 30), ("read", 5)]
    database.checkins.insert_many({"habit": habit, "minutes": minutes} for habit, minutes in checkins)


@pytest.mark.parametrize("stage", ["$out", "$merge"])
def test_output_needs_the_write_role_and_no_transaction(cluster: Cluster, database: Database, stage: str) -> None:
    fill_checkins(database)
    pipeline = [*TOTALS, {stage: "totals"}]
    reader, writer = (
        cluster.connect_client(username=create_user(database.client, role, database.name), password=PASSWORD)
        for role in ("read", "readWrite")
    )
    with expect_error(13):
        reader[database.name].checkins.aggregate(pipeline)
    with expect_error(13):
        writer[database.name].checkins.aggregate(pipeline, bypassDocumentValidation=True)
    with database.client.start_session() as session, expect_error(263):
        session.with_transaction(lambda _: database.checkins.aggregate(pipeline, session=session))
    with expect_error(20, "another database"):
        target = {"db": "other", "coll": "totals"}
        database.checkins.aggregate([{stage: target if stage == "$out" else {"into": target}}])
    assert database.list_collection_names() == ["checkins"]
    assert list(writer[database.name].checkins.aggregate(pipeline)) == []
    assert list(database.totals.find()) == EXPECTED_TOTALS


def test_merge_pipeline_reads_the_variables_of_the_command(database: Database) -> None:
    database.totals.insert_one({"_id": "run"})
    update = [{"$set": {"outer": "$$outer", "shadowed": "$$shadowed"}}]
    merge = {"into": "totals", "let": {"shadowed": "stage"}, "whenMatched": update}
    database.totals.aggregate([{"$merge": merge}], let={"outer": "command", "shadowed": "command"})
    assert database.totals.find_one() == {"_id": "run", "outer": "command", "shadowed": "stage"}


def test_output_obeys_a_schema_and_is_atomic(cluster: Cluster) -> None:
    schema, declaration = generate_name("schema"), {"validator": {"minutes": {"$gt": 10}}}
    cluster.connect_client().admin.command("applySchema", schema, collections={"totals": declaration})
    database = cluster.create_database(schema=schema)
    fill_checkins(database)
    database.totals.insert_one({"_id": "old", "minutes": 99})
    for stage in ("$out", "$merge"):
        with expect_error(121):
            database.checkins.aggregate([*TOTALS, {"$sort": {"minutes": -1}}, {stage: "totals"}])
    assert database.totals.distinct("_id") == ["old"]
    with expect_error(48):
        database.command("create", "totals", viewOn="checkins")


def test_view_is_read_in_a_transaction_and_restored(cluster: Cluster, database: Database, tmp_path: Path) -> None:
    fill_checkins(database)
    database.command("create", "totals", viewOn="checkins", pipeline=TOTALS)
    with database.client.start_session() as session:
        session.start_transaction()
        database.checkins.insert_one({"habit": "read", "minutes": 1}, session=session)
        assert database.totals.find_one("read", session=session) == {"_id": "read", "minutes": 6}
    listing = list(database.list_collections())
    run_hearthdb("backup", database.name, "--output", tmp_path / "backup", "--dir", cluster.directory)
    database.totals.drop()
    run_hearthdb("restore", "--input", tmp_path / "backup", "--drop", "--dir", cluster.directory)
    assert list(database.list_collections()) == listing
    assert list(database.totals.find(sort=[("_id", 1)])) == EXPECTED_TOTALS


def test_cycle_through_a_lookup_fails(database: Database) -> None:
    fill_checkins(database)
    database.command("create", "loop", viewOn="checkins", pipeline=[{"$unionWith": "loop"}])
    with expect_error(165, "cycle"):
        database.loop.count_documents({})


def test_change_stream_on_a_view_fails(database: Database) -> None:
    database.command("create", "totals", viewOn="checkins", pipeline=TOTALS)
    with expect_error(166, "is a view"):
        database.totals.watch()
