"""Helpers for continuous backup: an S3-compatible server on loopback, and the states of databases."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path

from harness import (
    REPOSITORY_DIRECTORY,
    Client,
    Database,
    Document,
    generate_name,
    reserve_ports,
    run_hearthdb,
    wait_until,
)

BUCKET = "hearthdb"
FAST_UPLOADS = ["--set", "archive.upload_interval_ms=200"]
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"


@dataclass
class S3Server:
    process: subprocess.Popen[bytes]
    endpoint: str
    https_endpoint: str
    authority_path: Path

    def build_environment(self, secret_key: str = SECRET_KEY) -> dict[str, str]:
        """Returns variables under which a client has no other address than this server's."""
        endpoints = {"AWS_ENDPOINT": self.endpoint, "AWS_METADATA_ENDPOINT": self.endpoint, "NO_PROXY": "127.0.0.1"}
        return {**endpoints, "AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": secret_key}

    @contextlib.contextmanager
    def pause_server(self) -> Iterator[None]:
        self.process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self.process.send_signal(signal.SIGCONT)


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def create_volume(master_port: int) -> bool:
    """Returns whether it has succeeded. SeaweedFS creates no volume in its first 15 s."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    url = f"http://127.0.0.1:{master_port}/vol/grow?collection={BUCKET}&count=2"
    with contextlib.suppress(OSError), opener.open(url, timeout=30) as response:
        return bool(json.load(response).get("count"))
    return False


@contextlib.contextmanager
def run_s3_server() -> Iterator[S3Server]:
    """Runs SeaweedFS with the empty bucket `BUCKET`."""
    program = shutil.which("weed") or str(REPOSITORY_DIRECTORY / "target/tools/seaweedfs/bin/weed")
    with tempfile.TemporaryDirectory(prefix="hearthdb-s3-") as directory, reserve_ports() as port:
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        Path(directory, "s3.json").write_text(json.dumps({"identities": [identity]}))
        command = [program, "server", f"-dir={directory}", "-ip=127.0.0.1", "-master.telemetry=false", "-s3"]
        command += [f"-s3.config={directory}/s3.json", "-s3.port.iceberg=0", "-volume.max=64", "-master.peers=none"]
        run_hearthdb("generate-certificate", "s3", "--dir", directory, "--hosts", "127.0.0.1")
        command += [
            f"-s3.port.https={port + 8}",
            f"-s3.cert.file={directory}/s3.crt",
            f"-s3.key.file={directory}/s3.key",
        ]
        for index, service in enumerate(["s3", "master", "volume", "filer"]):
            command += [f"-{service}.port={port + 2 * index}", f"-{service}.port.grpc={port + 2 * index + 1}"]
        with Path(directory, "server.log").open("w") as log_file:
            process = subprocess.Popen(command, stdout=log_file, stderr=log_file, cwd=directory)
        try:
            wait_until(lambda: is_listening(port), "the S3 server listens")
            shell = [program, "shell", f"-master=127.0.0.1:{port + 2}.{port + 3}"]
            script = f"s3.bucket.create -name {BUCKET}\n".encode()
            subprocess.run(shell, input=script, capture_output=True, check=True, timeout=60, cwd=directory)
            wait_until(lambda: create_volume(port + 2), "the S3 server accepts writes")
            yield S3Server(
                process, f"http://127.0.0.1:{port}", f"https://127.0.0.1:{port + 8}", Path(directory, "ca.pem")
            )
        finally:
            process.kill()
            process.wait()


def mark_time() -> datetime:
    """Returns a time after all acknowledged commits, and before all later ones."""
    # A new leader's commit times can lead its clock by 100 ms.
    time.sleep(0.12)
    now = datetime.now(UTC)
    time.sleep(0.01)
    return now.replace(microsecond=now.microsecond // 1000 * 1000)


def read_state(database: Database) -> Document:
    """Returns the options, indexes and documents of each collection."""
    return {
        collection["name"]: (
            collection["options"],
            sorted(index["name"] for index in database[collection["name"]].list_indexes()),
            list(database[collection["name"]].find(sort=[("_id", 1)])),
        )
        for collection in database.list_collections()
    }


def restore_copy(database: Database, at_time: datetime) -> Database:
    name = generate_name("copy")
    database.client.admin.command({"restoreDatabase": database.name, "atTime": at_time, "as": name})
    return database.client[name]


def wait_for_archive(database: Database, at_time: datetime) -> Document:
    """Waits until `latestRestoreTime` reaches `at_time`, and returns the description."""

    def get_description() -> Document | None:
        description = database.client.admin.command("describeDatabase", database.name)
        latest_time = description.get("latestRestoreTime", datetime.min).replace(tzinfo=UTC)
        return description if latest_time >= at_time else None

    return wait_until(get_description, f"the archive has {database.name} at {at_time}")


def list_shard_states(client: Client) -> set[str]:
    archives = client.admin.command("describeArchives")["archives"]
    return {shard["state"] for archive in archives for shard in archive["shards"]}


def list_objects(directory: Path, pattern: str = "*") -> list[Path]:
    """Omits the temporary files of running uploads."""
    paths = (Path(parent, name) for parent, _, names in os.walk(directory) for name in names if "#" not in name)
    return sorted(path for path in paths if path.match(pattern))
