"""The operator's commands."""

import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from pymongo.errors import OperationFailure

from harness import (
    Cluster,
    Document,
    generate_name,
    replace_credentials,
    run_hearthdb,
    wait_until,
)


def run_json_command(cluster: Cluster, *arguments: object) -> list[Document]:
    output = run_hearthdb(*arguments, "--dir", cluster.directory, "--json").stdout
    return [json.loads(line) for line in output.splitlines()]


def test_exit_code_classifies_the_failure(cluster: Cluster) -> None:
    uri, name = cluster.get_uri(), cluster.create_database("us-east").name
    for arguments, expected_code, expected_text in [
        (["create-database", generate_name(), "--region", "mars", "--uri", uri], 1, "mars"),
        (["list-databases", "--region", "mars", "--uri", uri], 1, "mars"),
        (["status", "--uri", "http://127.0.0.1"], 2, "mongodb://"),
        (["status", "--uri", replace_credentials(uri, "root", "incorrect")], 4, "AuthenticationFailed"),
        (["describe-database", "missing", "--uri", uri], 5, "missing"),
        (["drop-user", "missing", "--uri", uri], 5, "missing"),
        (["create-database", name, "--region", "eu-west", "--uri", uri], 6, "us-east"),
        (["create-user", "root", "--uri", uri], 6, "root"),
    ]:
        result = run_hearthdb(*arguments, check=False)
        assert (result.returncode, result.stdout) == (expected_code, ""), result.stderr
        assert expected_text in result.stderr


def test_bulk_create_reports_each_rejected_name_and_listing_spans_pages(cluster: Cluster, tmp_path: Path) -> None:
    prefix = generate_name("bulk")
    names = [f"{prefix}_{index:05}" for index in range(20_100)]
    names_path = tmp_path / "names.txt"
    names_path.write_text("\ufeff" + " \r\n\r\n".join([*names[:5], "in/valid", *names[5:]]))
    arguments = ["--file", names_path, "--region", "ap-south", "--dir", cluster.directory, "--json"]
    result = run_hearthdb("create-database", *arguments, check=False)
    failure, summary = map(json.loads, result.stdout.splitlines())
    assert (result.returncode, failure["name"], summary) == (1, "in/valid", {"succeeded": len(names), "failed": 1})

    def list_names(*options: object) -> list[str]:
        return [item["name"] for item in run_json_command(cluster, "list-databases", "--prefix", prefix, *options)]

    assert list_names() == names
    assert list_names("--after", names[9], "--limit", 3) == names[10:13]
    assert run_json_command(cluster, "move-database", *names[:150], "--to", "us-east")[0]["succeeded"] == 150
    assert list_names("--region", "us-east") == names[:150]


def test_schema_file_keeps_the_order_of_index_fields(cluster: Cluster, tmp_path: Path) -> None:
    name, path = generate_name("schema"), tmp_path / "schema.json"
    path.write_text('{"checkins": {"indexes": [{"key": {"habit_id": 1, "day": -1}, "name": "by_day"}]}}', "utf-16")
    assert run_json_command(cluster, "apply-schema", name, "--file", path) == [{"version": 1}]
    indexes = cluster.create_database(schema=name).checkins.index_information()
    assert indexes["by_day"]["key"] == [("habit_id", 1), ("day", -1)]


def test_generated_password_authenticates_until_it_is_changed(cluster: Cluster, tmp_path: Path) -> None:
    user, database, password_path = generate_name("app"), cluster.create_database().name, tmp_path / "password"
    [reply] = run_json_command(cluster, "create-user", user, "--roles", f"read@{database}")
    old_uri = replace_credentials(cluster.get_uri(), user, reply["password"])
    assert run_hearthdb("list-databases", "--name-only", "--uri", old_uri).stdout == f"{database}\n"

    password_path.write_text("replacement\r\n")
    run_json_command(cluster, "update-user", user, "--password-file", password_path)

    def get_exit_codes() -> list[int]:
        uris = [old_uri, replace_credentials(old_uri, user, "replacement")]
        return [run_hearthdb("list-databases", "--uri", uri, check=False).returncode for uri in uris]

    wait_until(lambda: get_exit_codes() == [4, 0], "only the new password authenticates")


def test_status_names_a_dead_store_and_an_isolated_region(private_cluster: Cluster) -> None:
    def check_status() -> subprocess.CompletedProcess[str]:
        return run_hearthdb("status", "--check", "--dir", private_cluster.directory, check=False)

    wait_until(lambda: check_status().returncode == 0, "the cluster is healthy")
    private_cluster.kill_nodes("eu-west-store-1")
    private_cluster.isolate_target("ap-south")
    expected_pattern = r"(?s)eu-west-store-1 +zone-1 +down.*eu-west-store-1 \(down.*Region ap-south: UNAVAILABLE"
    wait_until(lambda: re.search(expected_pattern, check_status().stdout), "the status shows both failures")
    assert check_status().returncode == 1
    arguments = ["create-database", generate_name(), "--region", "ap-south", "--dir", private_cluster.directory]
    assert run_hearthdb(*arguments, check=False).returncode == 3
    private_cluster.kill_nodes("us-east-front-0", "us-east-front-1")
    assert check_status().returncode == 3


def test_ambiguous_names_and_repeated_keys_change_nothing(cluster: Cluster, tmp_path: Path) -> None:
    prefix, path = generate_name("list"), tmp_path / "input"
    path.write_text(f"{prefix}_1\u200b\n{prefix}_2,eu-west\n{prefix}_3\n")
    arguments = ["--file", path, "--dir", cluster.directory]
    result = run_hearthdb("create-database", "--region", "us-east", *arguments, check=False)
    assert result.returncode == 1 and re.search(r"(?s)line 1: .*U\+200B.*line 2: .*','", result.stderr)
    assert [item["name"] for item in run_json_command(cluster, "list-databases", "--prefix", prefix)] == [f"{prefix}_3"]
    assert "line 1" in run_hearthdb("backup", "--output", tmp_path / "backup", *arguments, check=False).stderr

    path.write_text('{"notes": {"validator": {"day": {"$gt": 0},\n"day": {"$lt": 8}}}}')
    assert 'line 2: the key "day" is repeated' in run_hearthdb("apply-schema", prefix, *arguments, check=False).stderr
    assert run_json_command(cluster, "list-schemas", "--prefix", prefix) == []


def test_failed_schema_adoption_is_listed_and_fails_the_check(cluster: Cluster, tmp_path: Path) -> None:
    schema, path = generate_name("schema"), tmp_path / "schema.json"

    def apply_schema(definition: Document, expected_version: int) -> int:
        path.write_text(json.dumps({"notes": definition}))
        arguments = ["--file", path, "--expected-version", expected_version, "--dir", cluster.directory]
        return run_hearthdb("apply-schema", schema, *arguments, check=False).returncode

    def check_status() -> subprocess.CompletedProcess[str]:
        database.notes.find_one()
        return run_hearthdb("status", "--check", "--dir", cluster.directory, check=False)

    assert apply_schema({}, 0) == 0
    database = cluster.create_database(schema=schema)
    database.notes.insert_many([{"title": "same"}, {"title": "same"}])
    unique_title = {"indexes": [{"key": {"title": 1}, "name": "by_title", "unique": True}]}
    assert [apply_schema(unique_title, version) for version in (0, 2, 1)] == [1, 1, 0]
    wait_until(lambda: database.name in check_status().stdout, "the status lists the database")
    assert check_status().returncode == 1
    [failure] = run_json_command(cluster, "list-schema-failures")
    assert (failure["database"], failure["adoptedVersion"], failure["failedVersion"]) == (database.name, 1, 2)
    database.notes.delete_one({})
    wait_until(lambda: check_status().returncode == 0, "the database has adopted version 2")


def test_slow_operation_is_listed_and_killed(cluster: Cluster) -> None:
    database = cluster.create_database()
    database.notes.insert_many({} for _ in range(2000))
    join = {"$lookup": {"from": "notes", "let": {"id": "$_id"}, "as": "notes", "pipeline": [{"$count": "count"}]}}
    slow_filter = {"$expr": {"$in": ["$$id", {"$range": [0, 100_000]}]}}
    join["$lookup"]["pipeline"].insert(0, {"$match": slow_filter})  # type: ignore[attr-defined]

    def find_item(field: str, value: str, *arguments: object) -> Document | None:
        return next((item for item in run_json_command(cluster, *arguments) if item.get(field) == value), None)

    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(database.command, "aggregate", "notes", pipeline=[join], cursor={}, comment="report")
        operation = wait_until(lambda: find_item("comment", "report", "list-operations"), "the operation is listed")
        assert f"{database.name}.notes" in run_hearthdb("list-operations", "--dir", cluster.directory).stdout
        wait_until(lambda: find_item("name", database.name, "list-top-databases", "--limit", 1), "it uses the most CPU")
        assert run_json_command(cluster, "kill-operation", operation["opid"]) == [{"killed": True}]
        with pytest.raises(OperationFailure, match="Interrupted"):
            result.result()
