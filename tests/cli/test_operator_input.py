# mypy: disable-error-code="arg-type"
"""Checks `generate-certificate` and `restore` with unusual arguments, files and limits."""

import shutil
import ssl
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from harness import Cluster, require_condition

HOST = "b.example.com"


def generate_certificate(cluster: Cluster, directory: Path, hosts: str) -> int:
    command = [cluster.binary, "generate-certificate", "node", "--dir", directory, "--hosts", hosts]
    return subprocess.run(command, capture_output=True, check=False).returncode


def verify_new_certificate(cluster: Cluster, directory: Path, hosts: str) -> None:
    """Accept a rejection of the command, or a certificate that passes an in-memory TLS handshake for HOST."""
    if exit_code := generate_certificate(cluster, directory, hosts):
        assert exit_code in (1, 2), f"{exit_code=}"
        return
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(directory / "node.crt", directory / "node.key")
    client_context = ssl.create_default_context(cafile=directory / "ca.pem")
    requests, replies = ssl.MemoryBIO(), ssl.MemoryBIO()
    server = server_context.wrap_bio(requests, replies, server_side=True)
    client = client_context.wrap_bio(replies, requests, server_hostname=HOST)
    for endpoint in (client, server):
        with suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    try:
        client.do_handshake()
    except ssl.SSLCertVerificationError as error:
        pytest.fail(f"exit_code=0, but the handshake fails: {error.verify_message}")
    print("the certificate is valid")


@pytest.mark.slow
@pytest.mark.parametrize("hosts", [f"a.example.com, {HOST}", f"a.example.com,{HOST}"], ids=["trigger", "control"])
def test_certificate_hosts_with_space(small_cluster: Cluster, hosts: str) -> None:
    """With a space after the comma in `--hosts`, the command fails or the certificate names the second host.

    Control: the same holds without the space.
    """
    verify_new_certificate(small_cluster, small_cluster.temporary_directory / "certificates", hosts)


@pytest.mark.slow
@pytest.mark.parametrize("file_names", [["ca.pem"], ["ca.pem", "ca-key.pem"]], ids=["trigger", "control"])
def test_certificate_with_mismatched_authority(small_cluster: Cluster, file_names: list[str]) -> None:
    """If ca.pem does not belong to ca-key.pem, the command fails or writes a certificate that ca.pem verifies.

    Control: the same holds if both files are replaced.
    """
    old_directory, new_directory = (small_cluster.temporary_directory / name for name in ("old", "new"))
    for directory in (old_directory, new_directory):
        require_condition(generate_certificate(small_cluster, directory, HOST) == 0, "the authority is created")
    for name in file_names:
        shutil.copy(new_directory / name, old_directory)
    verify_new_certificate(small_cluster, old_directory, HOST)


def restore_small_documents(cluster: Cluster) -> None:
    entries, path = cluster.create_named_database().entries, cluster.temporary_directory / "cluster.backup"
    for _ in range(100):
        entries.insert_one({"body": bytes(10_000)})
    cluster.run_cli("backup", "--all", "--output", path)
    status = cluster.run_cli("restore", "user_a", "--input", path, "--as", "user_b", check=False)
    document_count = cluster.client.user_b.entries.count_documents({})
    assert (status, document_count) == ("ok", 100), f"{status=}, {document_count=}"


@pytest.mark.cluster_settings(arguments=("--set", "limits.max_transaction_write_bytes=262144"))
def test_restore_with_low_write_limit(small_cluster: Cluster) -> None:
    """A cluster whose transactions may write 256 KiB restores its own backup."""
    restore_small_documents(small_cluster)


@pytest.mark.slow
def test_restore_with_low_write_limit_control(small_cluster: Cluster) -> None:
    """The same holds with the default limit."""
    restore_small_documents(small_cluster)
