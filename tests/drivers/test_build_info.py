"""The version that a front reports selects the options that MongoDB's tools send."""

from harness import Database


def test_report_a_release_that_can_keep_empty_timestamps(database: Database) -> None:
    build_info = database.client.server_info()
    assert build_info["versionArray"] >= [7, 0, 34, 0]
    assert build_info["version"] == ".".join(map(str, build_info["versionArray"][:3]))
