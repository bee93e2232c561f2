"""SIGHUP reloads the certificates, and their expiry is reported. Needs `openssl` on PATH."""

import os
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import Cluster, Node, run_cluster, run_hearthdb, wait_until

EXPIRY_METRIC = 'hearthdb_certificate_expiry_timestamp_seconds{key="tls.certificate_file"}'


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with run_cluster(["us-east"], ["--tls"]) as running_cluster:
        yield running_cluster


def fetch_certificate(cluster: Cluster, node: Node) -> bytes | None:
    directory = cluster.directory / "config"
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "node.crt", directory / "node.key")
    host, _, port = node.address.rpartition(":")
    with (
        socket.create_connection((host, int(port)), timeout=30) as connection,
        context.wrap_socket(connection, server_hostname=host) as stream,
    ):
        return stream.getpeercert(binary_form=True)


def send_hangup(node: Node, expected_message: str = "reloaded the certificates") -> None:
    log_path = Path(node.log_file)
    count = log_path.read_text().count(expected_message)
    os.kill(node.pid, signal.SIGHUP)
    wait_until(lambda: log_path.read_text().count(expected_message) > count, f"{node.name} logs {expected_message!r}")


def sign_certificate(directory: Path, remaining_s: int) -> int:
    """Replaces `node.crt` by one that has been valid for 100 days, and returns its expiry as a Unix time."""
    expiry_time = int(time.time()) + remaining_s
    start, end = (time.strftime("%y%m%d%H%M%SZ", time.gmtime(expiry_time - days * 86_400)) for days in (100, 0))
    (directory / "index.txt").write_text("")
    (directory / "ca.conf").write_text(
        "[ca]\ndefault_ca=own\n[own]\ndatabase=index.txt\nnew_certs_dir=.\ndefault_md=sha256\npolicy=any\n"
        "rand_serial=yes\nx509_extensions=node\n[any]\ncommonName=supplied\n[node]\nsubjectAltName=IP:127.0.0.1\n"
    )
    for arguments in (
        "req -new -key node.key -subj /CN=node -out node.csr",
        f"ca -batch -notext -config ca.conf -cert ca.pem -keyfile ca-key.pem -in node.csr -out node.crt "
        f"-startdate {start} -enddate {end}",
    ):
        subprocess.run(["openssl", *arguments.split()], cwd=directory, check=True)
    return expiry_time


def test_replace_the_authority_while_the_cluster_serves(cluster: Cluster, tmp_path: Path) -> None:
    directory, nodes, entries = cluster.directory / "config", cluster.list_nodes(), cluster.create_database().entries
    entries.insert_one({})
    run_hearthdb("generate-certificate", "node", "--dir", tmp_path, "--hosts", "127.0.0.1")
    old_certificate = fetch_certificate(cluster, nodes[0])
    old_text = (directory / "node.crt").read_text()
    (directory / "node.crt").write_text((tmp_path / "node.crt").read_text())
    send_hangup(nodes[0], "does not match")
    assert "hearthdb_certificate_reload_failed 1" in nodes[0].fetch_endpoint("/metrics")
    (directory / "node.crt").write_text(old_text)
    assert fetch_certificate(cluster, nodes[0]) == old_certificate

    new_files = {name: (tmp_path / name).read_text() for name in ("ca.pem", "node.crt", "node.key")}
    both_authorities = (directory / "ca.pem").read_text() + new_files["ca.pem"]
    for files in ({"ca.pem": both_authorities}, {**new_files, "ca.pem": both_authorities}, new_files):
        for name, text in files.items():
            (directory / name).write_text(text)
        for node in nodes:
            send_hangup(node)
        entries.insert_one({})
    assert {fetch_certificate(cluster, node) for node in nodes} == {ssl.PEM_cert_to_DER_cert(new_files["node.crt"])}
    assert cluster.list_nodes() == nodes
    assert cluster.sum_metric("hearthdb_certificate_reload_failed") == 0
    # This store trusts only the new authority, and opens all its connections again.
    cluster.restart_node("us-east-store-0")
    cluster.wait_for_replicas("us-east")
    assert entries.count_documents({}) == 4


def test_report_the_expiry_of_a_front_that_the_command_does_not_use(cluster: Cluster) -> None:
    directory, front = cluster.directory / "config", cluster.get_node("us-east-front-1")
    uri = cluster.get_uri().replace(f",{front.address}", "")

    def wait_for_status(exit_code: int, text: str) -> None:
        def is_expected() -> bool:
            result = run_hearthdb("status", "--check", "--uri", uri, check=False)
            return result.returncode == exit_code and text in " ".join(result.stdout.split())

        wait_until(is_expected, f"`status --check` exits with {exit_code} and prints {text!r}")

    wait_for_status(0, "")
    expiry_time = sign_certificate(directory, 86_400)
    send_hangup(front, "the certificate expires soon")
    assert f"{EXPIRY_METRIC} {expiry_time}\n" in front.fetch_endpoint("/metrics")
    assert front.fetch_endpoint("/ready") == "ok\n"
    wait_for_status(1, f"{front.name} expiring")

    sign_certificate(directory, -60)
    send_hangup(front, "cannot reload the certificates")
    assert f"{EXPIRY_METRIC} {expiry_time}\n" in front.fetch_endpoint("/metrics")

    expiry_time = sign_certificate(directory, 10)
    send_hangup(front)
    wait_until(lambda: time.time() > expiry_time + 1, "the certificate has expired")
    send_hangup(front, "the certificate has expired")
    with pytest.raises(urllib.error.HTTPError) as failure:
        front.fetch_endpoint("/ready")
    assert b"tls.certificate_file has expired" in failure.value.read()
    wait_for_status(1, f"{front.name} expired")

    run_hearthdb("generate-certificate", "node", "--dir", directory, "--hosts", "127.0.0.1")
    send_hangup(front)
    assert front.fetch_endpoint("/ready") == "ok\n"
    wait_for_status(0, "")


def test_keep_the_certificate_if_its_successor_lacks_the_host(cluster: Cluster) -> None:
    directory, store = cluster.directory / "config", cluster.list_nodes("store")[0]
    run_hearthdb("generate-certificate", "node", "--dir", directory, "--hosts", "store.example.com")
    send_hangup(store, "the nodes would reject tls.certificate_file")
    assert "hearthdb_certificate_reload_failed 1" in store.fetch_endpoint("/metrics")


def test_survive_sighup_without_tls() -> None:
    with run_cluster(["us-east"]) as cluster:
        for node in cluster.list_nodes():
            send_hangup(node, "ignored SIGHUP")
        cluster.create_database().entries.insert_one({})
        assert {node.state for node in cluster.list_nodes()} == {"running"}
