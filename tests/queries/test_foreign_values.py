"""Texts and locations as other programs write them. The expected results are MongoDB 7.0's."""

import pytest
from pymongo.errors import OperationFailure

from harness import Database, Document, assert_promise, require_condition
from markers import with_trigger


def build_point(longitude: float, latitude: float) -> Document:
    return {"type": "Point", "coordinates": [longitude, latitude]}


@pytest.mark.slow
@with_trigger
def test_point_with_a_crs_does_not_break_searches(database: Database, is_triggered: bool) -> None:
    """MongoDB refuses the point with 16755. Whether it is refused or stored, a search finds the other points."""
    database.places.create_index([("at", "2dsphere")])
    database.places.insert_many({"_id": index, "at": build_point(10 + index / 100, 50)} for index in range(200))
    location = {**build_point(10.001, 50), **({"crs": None} if is_triggered else {})}
    try:
        database.places.insert_one({"_id": "imported", "at": location})
    except OperationFailure:
        require_condition(is_triggered, "the control's point is accepted")
    condition = {"$near": {"$geometry": build_point(10, 50), "$maxDistance": 2000}}
    try:
        ids = [place["_id"] for place in database.places.find({"at": condition}) if place["_id"] != "imported"]
    except OperationFailure as error:
        assert_promise(False, f"the insert succeeded, and then $near failed with {error.code}")
    assert ids == [0, 1, 2]


@pytest.mark.slow
@with_trigger
def test_search_finds_the_word_after_a_byte_order_mark(database: Database, is_triggered: bool) -> None:
    """A text that was read from a UTF-8 file with a byte order mark is found by its first word."""
    database.entries.create_index([("body", "text")])
    database.entries.insert_one({"_id": 1, "body": ("\ufeff" if is_triggered else "") + "Sunday picnic"})
    match_counts = [database.entries.count_documents({"$text": {"$search": s}}) for s in ("sunday", "picnic -sunday")]
    assert_promise(match_counts == [1, 0], f"'sunday' and 'picnic -sunday' have {match_counts} matches, not [1, 0]")
