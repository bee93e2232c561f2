"""Nodes accept only TLS 1.3 from each other, and fronts also accept TLS 1.2 from clients."""

import socket
import ssl

import pytest

from harness import Cluster, run_cluster


def negotiate_version(cluster: Cluster, role: str, maximum_version: ssl.TLSVersion) -> str | None:
    directory = cluster.directory / "config"
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "node.crt", directory / "node.key")
    context.maximum_version = maximum_version
    host, _, port = cluster.list_nodes(role)[0].address.rpartition(":")
    with (
        socket.create_connection((host, int(port)), timeout=30) as connection,
        context.wrap_socket(connection, server_hostname=host) as stream,
    ):
        return stream.version()


def test_peer_ports_require_tls_1_3() -> None:
    with run_cluster(["us-east"], ["--tls"]) as cluster:
        assert negotiate_version(cluster, "front", ssl.TLSVersion.TLSv1_2) == "TLSv1.2"
        for role in ("store", "catalog"):
            assert negotiate_version(cluster, role, ssl.TLSVersion.TLSv1_3) == "TLSv1.3"
            with pytest.raises(ssl.SSLError):
                negotiate_version(cluster, role, ssl.TLSVersion.TLSv1_2)
