"""The collation that a drop under release 6d89d5c has left on an index. Needs that release in HEARTHDB_6D89D5C."""

import os

import pytest

from harness import Cluster, assert_promise, require_condition, wait_until
from markers import with_trigger
from scenarios.operations import create_deployment
from scenarios.schema_versions import HOUR_S, apply_indexes, build_entry, build_ttl_index


@pytest.mark.slow
@pytest.mark.known_issue("An index keeps the collation of a collection that 6d89d5c has dropped")
@with_trigger
def test_partial_ttl_after_a_drop_under_release_6d89d5c(small_cluster: Cluster, is_triggered: bool) -> None:
    """A TTL for the state "draft" keeps "Draft" if neither it nor its collection declares a collation.

    The dropped collection ignored case, except in the control.
    """
    deployment = create_deployment(small_cluster, os.environ["HEARTHDB_6D89D5C"])
    client = deployment.create_client()
    client.admin.command("applySchema", "journal", collections={"other": {}})
    client.admin.command("createDatabase", "user_a", region="us-east", schema="journal")
    client.user_a.create_collection("entries", collation={"locale": "en", "strength": 2} if is_triggered else None)
    apply_indexes(client, "journal", build_ttl_index(HOUR_S) | {"partialFilterExpression": {"state": "draft"}})
    wait_until(lambda: "retention" in client.user_a.entries.index_information(), "the schema is adopted")
    client.user_a.entries.drop()

    deployment.stop_nodes()
    deployment.binary = small_cluster.binary
    deployment.start_nodes()
    wait_until(lambda: deployment.run_cli("upgrade", "finalize").returncode == 0, "the upgrade is finalized")
    entries = deployment.create_client().user_a.entries
    entries.insert_many({"state": state, **build_entry(2 * HOUR_S)} for state in ("draft", "Draft", "published"))
    require_condition("collation" not in entries.options(), "the collection has no collation")
    wait_until(lambda: "draft" not in entries.distinct("state"), "the draft has expired")
    states = sorted(entries.distinct("state"))
    assert_promise(states == ["Draft", "published"], f"the TTL has left {states=}")
