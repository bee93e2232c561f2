"""A list of documents without their large fields stays current, although the leader keeps only excerpts of them."""

from pymongo.client_session import ClientSession

from harness import Database, Document


def test_list_without_bodies_follows_writes_and_snapshots(database: Database) -> None:
    notes = database.notes
    notes.create_index("day")
    # A staged commit leaves nothing in the working set, so the first list loads excerpts.
    notes.insert_many({"_id": day, "day": day, "text": str(day) * 40_000, "title": "old"} for day in range(30))

    def list_notes(session: ClientSession | None = None) -> list[Document]:
        return list(notes.find({}, {"text": 0, "day": 0}, session=session).sort("day", 1).limit(3))

    initial = [{"_id": day, "title": "old"} for day in range(3)]
    assert [list_notes(), list_notes()] == [initial, initial]
    assert [note["text"] for note in notes.find({}, {"title": 0}).sort("day", 1).limit(1)] == ["0" * 40_000]
    with database.client.start_session() as session, session.start_transaction():
        assert list_notes(session) == initial
        notes.update_one({"_id": 1}, {"$set": {"title": "new"}})
        notes.delete_one({"_id": 2})
        assert list_notes() == [initial[0], {"_id": 1, "title": "new"}, {"_id": 3, "title": "old"}]
        assert list_notes(session) == initial
    assert notes.find_one({"day": 1}) == {"_id": 1, "day": 1, "text": "1" * 40_000, "title": "new"}
