"""Checks `generate-certificate` and `restore` with unusual arguments, files and limits."""

import shutil
import ssl
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest

from faults.harness import Cluster, Verdict, define_case, require_condition

HOST = "b.example.com"


def generate_certificate(cluster: Cluster, directory: Path, hosts: str) -> int:
    command = [cluster.options.binary, "generate-certificate", "node", "--dir", directory, "--hosts", hosts]
    return subprocess.run(command, capture_output=True, check=False).returncode


def verify_new_certificate(cluster: Cluster, directory: Path, hosts: str) -> Verdict:
    """Accept a refusal of the command, or a certificate that passes an in-memory TLS handshake for HOST."""
    if exit_code := generate_certificate(cluster, directory, hosts):
        return exit_code in (1, 2), f"{exit_code=}"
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
        return False, f"exit_code=0, but the handshake fails: {error.verify_message}"
    return True, "the certificate is valid"


@pytest.mark.slow
@define_case()
def check_certificate_hosts_with_space(cluster: Cluster) -> Verdict:
    """With a space after the comma in `--hosts`, the command fails or the certificate names the second host."""
    return verify_new_certificate(cluster, cluster.temporary_directory / "certificates", f"a.example.com, {HOST}")


@pytest.mark.slow
@define_case()
def check_certificate_hosts_with_space_control(cluster: Cluster) -> Verdict:
    """The same holds without the space."""
    return verify_new_certificate(cluster, cluster.temporary_directory / "certificates", f"a.example.com,{HOST}")


def replace_authority_files(cluster: Cluster, file_names: list[str]) -> Verdict:
    old_directory, new_directory = (cluster.temporary_directory / name for name in ("old", "new"))
    for directory in (old_directory, new_directory):
        require_condition(generate_certificate(cluster, directory, HOST) == 0, "the authority is created")
    for name in file_names:
        shutil.copy(new_directory / name, old_directory)
    return verify_new_certificate(cluster, old_directory, HOST)


@pytest.mark.slow
@define_case()
def check_certificate_with_mismatched_authority(cluster: Cluster) -> Verdict:
    """If ca.pem does not belong to ca-key.pem, the command fails or writes a certificate that ca.pem verifies."""
    return replace_authority_files(cluster, ["ca.pem"])


@pytest.mark.slow
@define_case()
def check_certificate_with_mismatched_authority_control(cluster: Cluster) -> Verdict:
    """The same holds if both files are replaced."""
    return replace_authority_files(cluster, ["ca.pem", "ca-key.pem"])


def restore_small_documents(cluster: Cluster) -> Verdict:
    entries, path = cluster.create_database().entries, cluster.temporary_directory / "cluster.backup"
    for _ in range(100):
        entries.insert_one({"body": bytes(10_000)})
    cluster.run_cli("backup", "--all", "--output", path)
    status = cluster.run_cli("restore", "user_a", "--input", path, "--as", "user_b", check=False)
    document_count = cluster.client.user_b.entries.count_documents({})
    return (status, document_count) == ("ok", 100), f"{status=}, {document_count=}"


@define_case(cluster_arguments=("--set", "limits.max_transaction_write_bytes=262144"))
def check_restore_with_low_write_limit(cluster: Cluster) -> Verdict:
    """A cluster whose transactions may write 256 KiB restores its own backup."""
    return restore_small_documents(cluster)


@pytest.mark.slow
@define_case()
def check_restore_with_low_write_limit_control(cluster: Cluster) -> Verdict:
    """The same holds with the default limit."""
    return restore_small_documents(cluster)
