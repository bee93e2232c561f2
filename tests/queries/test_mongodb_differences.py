"""Results and writes that differ from those of MongoDB 7.0.34. Each expected value is MongoDB's."""

from datetime import datetime
from decimal import Decimal
from typing import Any

import pytest
from bson import Decimal128
from pymongo.errors import OperationFailure

from harness import Database, Document, assert_promise, require_condition
from markers import with_trigger

CASE_INSENSITIVE: Any = {"locale": "en", "strength": 2}


def build_point(longitude: float, latitude: float) -> Document:
    return {"type": "Point", "coordinates": [longitude, latitude]}


def build_square(west: float, south: float, width: float) -> list[list[list[float]]]:
    east, north = west + width, south + width
    return [[[west, south], [east, south], [east, north], [west, north], [west, south]]]


@pytest.mark.slow
@with_trigger
def test_merge_into_new_collection_keeps_distinct_ids(database: Database, is_triggered: bool) -> None:
    """`$merge` matches `_id` under the target's collation, which is simple for a target that it creates."""
    database.create_collection("accounts", **({"collation": CASE_INSENSITIVE} if is_triggered else {}))
    database.accounts.insert_many([{"_id": 1, "code": "aB3", "amount": 10}, {"_id": 2, "code": "Ab3", "amount": 20}])
    database.accounts.aggregate(
        [{"$project": {"_id": "$code", "amount": 1}}, {"$merge": {"into": "totals", "whenMatched": "keepExisting"}}]
    )
    actual = list(database.totals.find(sort=[("amount", 1)]))
    expected = [{"_id": "aB3", "amount": 10}, {"_id": "Ab3", "amount": 20}]
    assert_promise(actual == expected, f"$merge succeeded and wrote {actual}, expected {expected}")


@pytest.mark.slow
@with_trigger
def test_repeat_merge_from_collated_collection(database: Database, is_triggered: bool) -> None:
    """`$merge` without `on` needs no index with the query's collation, so a second run refreshes the target."""
    database.create_collection("users", **({"collation": CASE_INSENSITIVE} if is_triggered else {}))
    database.users.insert_one({"_id": 1, "score": 1})
    database.users.aggregate([{"$merge": "scores"}])
    database.users.update_one({"_id": 1}, {"$set": {"score": 2}})
    try:
        database.users.aggregate([{"$merge": "scores"}])
    except OperationFailure as error:
        assert_promise(False, f"the second $merge failed with code {error.code}")
    assert list(database.scores.find()) == [{"_id": 1, "score": 2}]


@pytest.mark.slow
@with_trigger
def test_merge_appends_fields_in_name_order(database: Database, is_triggered: bool) -> None:
    """The default `whenMatched: "merge"` adds new fields in the order of their names, like `$set`."""
    database.source.insert_one({"_id": 1, "z": 1, "b": 2} if is_triggered else {"_id": 1, "b": 2, "z": 1})
    database.target.insert_one({"_id": 1, "m": 0})
    database.source.aggregate([{"$merge": "target"}])
    names = list(database.target.find().next())
    assert_promise(names == ["_id", "m", "b", "z"], f"the merged document has the fields {names}")


@pytest.mark.slow
@pytest.mark.parametrize("operator", ["near", "text"])
@with_trigger
def test_transaction_cursor_returns_only_matches(database: Database, is_triggered: bool, operator: str) -> None:
    """A cursor returns no document that contradicts its filter, also after its transaction has changed the document."""
    couriers = database.couriers
    couriers.create_index([("at", "2dsphere")])
    couriers.create_index([("state", "text")])
    couriers.create_index("state")
    couriers.insert_many({"_id": index, "at": build_point(index / 1000, 0), "state": "free"} for index in range(150))
    search_filters: dict[str, Document] = {
        "near": {"at": {"$near": {"$geometry": build_point(0, 0)}}, "state": "free"},
        "text": {"$text": {"$search": "free"}},
    }
    query_filter = search_filters[operator] if is_triggered else {"state": "free"}
    with database.client.start_session() as session, session.start_transaction():
        cursor = couriers.find(query_filter, session=session)
        results = [cursor.next()]
        couriers.update_many({}, {"$set": {"state": "busy"}}, session=session)
        results.extend(cursor)
    busy_count = sum(courier["state"] != "free" for courier in results)
    assert_promise(busy_count == 0, f"{busy_count} of {len(results)} results of {query_filter} have state='busy'")


@pytest.mark.slow
@with_trigger
def test_text_index_forgets_deleted_document(database: Database, is_triggered: bool) -> None:
    """After a replacement and a deletion, a search counts no document, also if a field's name has a dot."""
    notes = database.notes
    notes.create_index([("note.body", "text")])

    def build_note(text: str) -> Document:
        return {"_id": 1, "note.body": text} if is_triggered else {"_id": 1, "note": {"body": text}}

    search = {"$text": {"$search": "rain"}}
    notes.insert_one(build_note("rain"))
    notes.replace_one({"_id": 1}, build_note("sun"))
    results = list(notes.find(search))
    notes.delete_one({"_id": 1})
    require_condition(list(notes.find()) == [], "the collection is empty")
    match_count = notes.count_documents(search)
    description = f"a search for 'rain' returned {results}, and then counted {match_count} in the empty collection"
    assert_promise((results, match_count) == ([], 0), description)


@pytest.mark.slow
@with_trigger
def test_geo_within_overlapping_polygons(database: Database, is_triggered: bool) -> None:
    """A line or polygon inside one part of a MultiPolygon is within it, also if another part overlaps that one."""
    database.areas.insert_many(
        [
            {"_id": "line", "shape": {"type": "LineString", "coordinates": [[1, 2], [7, 8]]}},
            {"_id": "polygon", "shape": {"type": "Polygon", "coordinates": build_square(3, 3, 4)}},
        ]
    )
    offset = 5 if is_triggered else 20
    geometry = {"type": "MultiPolygon", "coordinates": [build_square(0, 0, 10), build_square(offset, offset, 10)]}
    ids = sorted(database.areas.distinct("_id", {"shape": {"$geoWithin": {"$geometry": geometry}}}))
    assert_promise(ids == ["line", "polygon"], f"$geoWithin returned {ids}, expected both documents")


@pytest.mark.slow
@with_trigger
def test_near_with_distance_in_legacy_center(database: Database, is_triggered: bool) -> None:
    """The third number of `$near: [x, y, distance]` is the maximum distance, or the query is refused."""
    database.places.create_index([("at", "2d")])
    database.places.insert_many({"_id": index, "at": [index, 0]} for index in range(8))
    condition = {"$near": [0, 0, 2.5]} if is_triggered else {"$near": [0, 0], "$maxDistance": 2.5}
    try:
        ids = [place["_id"] for place in database.places.find({"at": condition})]
    except OperationFailure as error:
        require_condition(is_triggered and "not supported" in str(error), "only the legacy form is refused")
        return
    assert_promise(ids == [0, 1, 2], f"{condition} returned {ids}, expected [0, 1, 2]")


@pytest.mark.slow
@with_trigger
def test_polygon_with_outer_hole_is_refused(database: Database, is_triggered: bool) -> None:
    """A `2dsphere` index refuses a polygon whose second ring lies outside its first with error 16755."""
    database.areas.create_index([("shape", "2dsphere")])
    second_ring = build_square(20, 20, 1)[0] if is_triggered else [[2, 2], [3, 2], [3, 3], [2, 3]]
    code = None
    try:
        database.areas.insert_one({"shape": {"type": "Polygon", "coordinates": [*build_square(0, 0, 10), second_ring]}})
    except OperationFailure as error:
        code = error.code
    assert_promise(code == 16755, f"the insert ended with code={code}, expected 16755")


def evaluate_decimal(database: Database, expression: Document) -> Decimal:
    result: Any = database.operands.aggregate([{"$project": {"result": expression}}]).next()["result"]
    return Decimal(result.to_decimal())


@pytest.mark.slow
@with_trigger
def test_decimal_functions_at_their_edges(database: Database, is_triggered: bool) -> None:
    """`$pow` of a negative decimal with a large integer exponent is a number, and `$atan2` propagates NaN."""
    database.operands.insert_one({"_id": 1})
    power = evaluate_decimal(database, {"$pow": [Decimal128("-1"), 2_000_000_000 if is_triggered else 2_000]})
    angle = evaluate_decimal(database, {"$atan2": [Decimal128("0" if is_triggered else "1"), Decimal128("NaN")]})
    assert_promise(power == 1 and angle.is_nan(), f"$pow gave {power}, expected 1; $atan2 gave {angle}, expected NaN")


@pytest.mark.slow
@with_trigger
def test_hungarian_stems_lack_both_forms_of_an_ending(database: Database, is_triggered: bool) -> None:
    """As the manual says, the stemmer removes the endings `ból` and `ből`. MongoDB's keeps the second."""
    database.words.create_index([("text", "text")], default_language="hungarian")
    stem, inflected = ("karakter", "karakterből") if is_triggered else ("asztal", "asztalból")
    database.words.insert_one({"text": inflected})
    match_count = database.words.count_documents({"$text": {"$search": stem}})
    assert_promise(match_count == 1, f"{stem!r} matched {match_count}, expected 1")


@pytest.mark.slow
@with_trigger
def test_densify_with_equal_bounds(database: Database, is_triggered: bool) -> None:
    """Equal bounds of `$densify` generate one document with that value."""
    database.days.insert_one({"day": datetime(2023, 1, 1)})
    bounds = [datetime(2024, 1, 1), datetime(2024, 1, 1 if is_triggered else 2)]
    stage = {"$densify": {"field": "day", "range": {"step": 1, "unit": "day", "bounds": bounds}}}
    days = [result["day"] for result in database.days.aggregate([stage])]
    assert_promise(days == [datetime(2023, 1, 1), datetime(2024, 1, 1)], f"$densify returned {days}")


@pytest.mark.slow
@with_trigger
def test_covered_query_does_not_conflict_on_other_fields(database: Database, is_triggered: bool) -> None:
    """HearthDB's own promise: a covered query reads no document, also in the batches after its first."""
    entries = database.entries
    entries.create_index("day")
    entries.insert_many({"_id": day, "day": day, "view_count": 0} for day in range(150))
    database.reports.insert_one({})
    query_filter, projection = {"day": {"$gte": 0}}, {"day": True}
    plan = entries.find(query_filter, projection).explain()["queryPlanner"]["winningPlan"]
    require_condition(plan["stage"] == "PROJECTION_COVERED", "the query is covered")
    with database.client.start_session() as session:
        session.start_transaction()
        results = list(entries.find(query_filter, projection, batch_size=0 if is_triggered else 1000, session=session))
        database.reports.insert_one({"day_count": len(results)}, session=session)
        entries.update_one({"_id": 120}, {"$inc": {"view_count": 1}})
        try:
            session.commit_transaction()
        except OperationFailure as error:
            assert_promise(False, f"the commit failed with code {error.code} after a change of view_count")


def test_covered_cursor_follows_the_writes_of_its_transaction(database: Database) -> None:
    """Its later batches equal those of a cursor that reads the documents."""
    entries = database.entries
    entries.create_index("day")
    entries.insert_many({"_id": day, "day": day} for day in range(8))
    with database.client.start_session() as session, session.start_transaction():
        projections = [{"day": True}, {"day": True, "missing": True}]
        cursors = [entries.find({"day": {"$gte": 0}}, fields, batch_size=2, session=session) for fields in projections]
        assert [next(cursor)["day"] for cursor in cursors] == [0, 0]
        entries.delete_one({"_id": 2}, session=session)
        for entry_id, day in [(3, -1), (4, 40), (5, 5.0), (6, [6, 7])]:
            entries.update_one({"_id": entry_id}, {"$set": {"day": day}}, session=session)
        covered, fetched = ([repr(entry["day"]) for entry in cursor] for cursor in cursors)
    assert covered == fetched == ["1", "40", "5.0", "[6, 7]", "7"]
