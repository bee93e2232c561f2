"""Upgrades from release 0.1.0, whose binary HEARTHDB_0_1_0 names."""

import os
import signal
from pathlib import Path

import pytest
from pymongo.errors import WriteError

from faults.deployment import Deployment
from harness import BINARY_PATH, REGIONS, REPOSITORY_DIRECTORY, assert_promise, require_condition
from scenarios.separate_nodes import bootstrap_deployment, define_deployment

pytestmark = pytest.mark.slow
EMAIL_PATTERN = r"^[\w-.]+@([\w-]+\.)+[\w-]{2,4}$"
NAME_PATTERN = r"^[A-Za-z\u00e0-\u00ff]+$"


def upgrade_deployment(deployment: Deployment) -> None:
    deployment.stop_nodes(signal_number=signal.SIGTERM)
    deployment.binary = str(BINARY_PATH)
    deployment.start_nodes()
    require_condition(deployment.wait_until_healthy(), "the upgraded cluster is healthy")


@pytest.mark.parametrize("uses_expression", [True, False], ids=["trigger", "control"])
def test_stored_expression_validator_with_javascript_pattern(uses_expression: bool) -> None:
    r"""A stored validator whose `$regexMatch` has `[\w-.]` or `\u00e9` accepts the same documents after the upgrade.

    Control: the validator has the same patterns in `$regex`.
    """
    cases = {"emails": (EMAIL_PATTERN, "ada.l@example.com"), "names": (NAME_PATTERN, "Ren\u00e9e")}
    with define_deployment(binary=os.environ["HEARTHDB_0_1_0"]) as deployment:
        bootstrap_deployment(deployment)
        client = deployment.create_client()
        client.admin.command("createDatabase", "user_1", region=REGIONS[0])
        for name, (pattern, text) in cases.items():
            expression = {"$expr": {"$regexMatch": {"input": "$text", "regex": pattern}}}
            validator = expression if uses_expression else {"text": {"$regex": pattern}}
            client.user_1.create_collection(name, validator=validator).insert_one({"text": text})
        upgrade_deployment(deployment)

        database, errors = deployment.create_client().user_1, []
        for name, (_, text) in cases.items():
            try:
                database[name].insert_one({"text": text})
            except WriteError as error:
                errors.append(f"{error.code}: {(error.details or {})['errmsg']}")
        assert_promise(not errors, f"documents that 0.1.0 accepted are refused: {errors}")


@pytest.mark.known_issue("No upgrade step mentions the changed word boundary")
@pytest.mark.parametrize("word", ["caf\u00e9", "cafe"], ids=["trigger", "control"])
def test_word_boundary_after_upgrade(word: str) -> None:
    r"""`\b` finds the same documents as under 0.1.0, whose manual promised Unicode, or the upgrade steps name it.

    Control: the word is ASCII.
    """
    steps = Path(REPOSITORY_DIRECTORY, "docs/operations/upgrading.md").read_text().splitlines()
    has_upgrade_step = any(
        r"`\b`" in line and ("ASCII" in line or "UCP" in line or "Unicode" in line) for line in steps
    )
    query = {"text": {"$regex": rf"\b{word}\b"}}
    with define_deployment(binary=os.environ["HEARTHDB_0_1_0"]) as deployment:
        bootstrap_deployment(deployment)
        client = deployment.create_client()
        client.admin.command("createDatabase", "user_1", region=REGIONS[0])
        client.user_1.entries.insert_many(
            [{"_id": 1, "text": f"at the {word} today"}, {"_id": 2, "text": f"two {word}s"}]
        )
        expected_ids = client.user_1.entries.distinct("_id", query)
        require_condition(expected_ids == [1], f"0.1.0 finds the whole word, but {expected_ids=}")
        upgrade_deployment(deployment)

        document_ids = deployment.create_client().user_1.entries.distinct("_id", query)
        assert_promise(document_ids == expected_ids or has_upgrade_step, f"{document_ids=}, {expected_ids=}")
