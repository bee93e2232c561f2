"""`hearthdb restore --archive`, from a real S3-compatible server."""

import json
import os
import shutil
from pathlib import Path

import pytest

from archives import BUCKET, FAST_UPLOADS, mark_time, read_state, restore_copy, run_s3_server, wait_for_archive
from control import PASSWORD, create_user, expect_error
from harness import generate_name, run_cluster, run_hearthdb

REGION = "eu-west"
URL = f"s3://{BUCKET}/production"


def test_restore_a_region_into_a_new_cluster(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with run_s3_server() as server:
        for name, value in server.build_environment().items():
            monkeypatch.setenv(name, value)
        with run_cluster([REGION], FAST_UPLOADS) as cluster:
            client, schema = cluster.connect_client(), generate_name("schema")
            indexes = [{"key": {"day": 1}, "name": "by_day"}]
            client.admin.command("applySchema", schema, collections={"entries": {"indexes": indexes}})
            user = create_user(client, "readWrite", "user_*")
            databases = [cluster.create_database(schema=schema) for _ in range(5)]
            databases[0].entries.insert_many({"day": day, "data": os.urandom(1000)} for day in range(7000))
            client.admin.command("configureRegion", REGION, archive={"url": URL})
            databases += [cluster.create_database() for _ in range(5)]
            for database in databases:
                database.entries.insert_one({"day": -1})
            first_time, first_states = mark_time(), {database.name: read_state(database) for database in databases}
            with server.pause_server():
                databases[0].entries.delete_many({"day": {"$gt": 3000}})
                databases[1].entries.insert_one({"day": -2})
            copy = restore_copy(databases[0], first_time)
            assert read_state(copy) == first_states[databases[0].name]
            client.drop_database(copy)
            client.drop_database(databases.pop())
            erased = databases.pop()
            client.admin.command("eraseDatabase", erased.name)
            del first_states[erased.name]
            last_time, last_states = mark_time(), {database.name: read_state(database) for database in databases}
            for database in databases:
                wait_for_archive(database, last_time)
            key_path = shutil.copy(cluster.directory / "archive.key", tmp_path)

        monkeypatch.setenv("AWS_ENDPOINT", server.https_endpoint)
        monkeypatch.setenv("SSL_CERT_FILE", str(server.authority_path))
        with run_cluster(["us-east"]) as cluster:
            client = cluster.connect_client()
            command = ["restore", "--archive", URL, "--region", REGION, "--to-region", "us-east", "--json"]
            command += ["--dir", str(cluster.directory), "--key-file"]
            result = run_hearthdb(*command, cluster.directory / "archive.key", check=False)
            assert result.returncode == 1
            assert "the master key is not that of the archive" in result.stderr
            with expect_error(72, "the master key is not that of the archive"):
                client.admin.command("restoreDatabase", "a", source={"url": URL, "region": REGION, "key": bytes(32)})
            assert client.list_database_names() == []

            run_hearthdb(*command, key_path, databases[0].name)
            summary = json.loads(run_hearthdb(*command, key_path, "--with-users").stdout)
            assert summary == {"databases": 7, "skipped": 1, "schemas": 0, "users": 1, "failed": 0}
            application = cluster.connect_client(username=user, password=PASSWORD)
            assert {name: read_state(application[name]) for name in client.list_database_names()} == last_states
            assert client.admin.command("describeDatabase", databases[1].name)["schema"] == schema

            for name in last_states:
                client.drop_database(name)
            run_hearthdb(*command, key_path, "--at", first_time.isoformat())
            assert {name: read_state(client[name]) for name in client.list_database_names()} == first_states

            run_hearthdb("generate-certificate", "other", "--dir", tmp_path, "--hosts", "127.0.0.1")
            monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "ca.pem"))
            assert "invalid peer certificate" in run_hearthdb(*command, key_path, check=False).stderr
            monkeypatch.delenv("AWS_ACCESS_KEY_ID")
            assert "needs AWS_ACCESS_KEY_ID" in run_hearthdb(*command, key_path, check=False).stderr
