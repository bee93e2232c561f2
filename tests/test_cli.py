"""The operator's commands."""

import json
import re
import subprocess
from pathlib import Path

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


def test_bulk_create_reports_each_refused_name_and_listing_spans_pages(cluster: Cluster, tmp_path: Path) -> None:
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
