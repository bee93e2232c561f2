"""A text and a geospatial index on the rows of `data_clients.py`. Each group has a word and a location of its own."""

from harness import Database, Document

SEARCH_INDEXES: list[Document] = [
    {"key": {"words": "text"}, "name": "by_words"},
    {"key": {"at": "2dsphere"}, "name": "by_location"},
]
# The locations are a grid with this many columns, at distances of one degree.
GRID_COLUMN_COUNT = 60
SEARCH_RADIUS_METERS = 20_000
SEARCH_RADIUS_RADIANS = 0.003


def build_search_fields(group: int) -> Document:
    return {"words": f"walking group{group}", "at": [group % GRID_COLUMN_COUNT, group // GRID_COLUMN_COUNT]}


def list_group_searches(group: int) -> list[Document]:
    """Returns filters that match the same rows as `{"group": group}`."""
    location = build_search_fields(group)["at"]
    point = {"type": "Point", "coordinates": location}
    return [
        {"$text": {"$search": f"group{group}"}},
        {"at": {"$geoWithin": {"$centerSphere": [location, SEARCH_RADIUS_RADIANS]}}},
        {"at": {"$nearSphere": {"$geometry": point, "$maxDistance": SEARCH_RADIUS_METERS}}},
    ]


def search_all_rows(database: Database) -> dict[str, list[int]]:
    """Returns the ids of all rows, as each index has them. Both filters fail without their index."""
    searches: dict[str, Document] = {
        "by_words": {"$text": {"$search": "walk"}},
        "by_location": {"at": {"$nearSphere": {"$geometry": {"type": "Point", "coordinates": [0, 0]}}}},
    }
    return {name: [row["_id"] for row in database.rows.find(query, ["_id"])] for name, query in searches.items()}
