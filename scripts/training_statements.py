"""The driver's part of `train_profile.py`: retryable writes, queries, pipelines, searches and change streams."""

import random
import time
from datetime import datetime, timedelta

from bson import Decimal128, Int64, ObjectId
from pymongo import DeleteOne, InsertOne, ReplaceOne, UpdateOne

from harness import Database, Document

TICKET_COUNT = 3000
OWNER_COUNT = 40
STATES = ["new", "open", "blocked", "closed"]
WORDS = [f"{start}{end}" for start in ("con", "de", "re", "pro", "in") for end in ("ducts", "vising", "fer", "ception")]
START_TIME = datetime(2021, 3, 1)


def generate_ticket(generator: random.Random, number: int) -> Document:
    return {
        "_id": ObjectId(),
        "number": number,
        "owner": generator.randrange(OWNER_COUNT),
        "state": generator.choice(STATES),
        "opened": START_TIME + timedelta(hours=number),
        "is_urgent": generator.random() < 0.1,
        "hours": generator.random() * 40,
        "views": Int64(generator.randrange(1000)),
        "cost": Decimal128(f"{generator.randrange(900)}.25"),
        "tags": generator.sample(WORDS, 3),
        "address": {"city": generator.choice(WORDS), "floor": generator.randrange(9)},
        "comments": [{"author": generator.randrange(OWNER_COUNT), "votes": votes} for votes in range(3)],
        "text": " ".join(generator.choices(WORDS, k=generator.randrange(5, 60))),
    }


def run_writes(database: Database, generator: random.Random) -> None:
    tickets, selector = database.tickets, {"number": generator.randrange(TICKET_COUNT)}
    event_id = database.events.insert_one({"time": START_TIME, "ticket": selector, "count": 0}).inserted_id
    database.events.update_one({"_id": event_id}, {"$inc": {"count": 1}, "$currentDate": {"time": True}})
    database.events.find_one({"_id": event_id})
    database.events.delete_one({"_id": event_id})
    database.counters.update_one({"_id": generator.choice(WORDS)}, {"$inc": {"count": 1}}, upsert=True)
    tickets.find_one_and_update(selector, {"$set": {"state": generator.choice(STATES)}, "$max": {"hours": 2}})
    tickets.update_one(selector, {"$push": {"comments": {"$each": [{"author": 1, "votes": 0}], "$slice": -4}}})
    tickets.update_one({**selector, "comments.votes": 0}, {"$inc": {"comments.$.votes": 1}, "$unset": {"draft": 1}})
    tickets.update_one(selector, {"$addToSet": {"tags": generator.choice(WORDS)}, "$pull": {"comments": {"votes": 2}}})
    tickets.update_one(selector, [{"$set": {"views": {"$add": ["$views", 1]}}}])


def run_bulk_writes(database: Database, generator: random.Random) -> None:
    database.drafts.insert_many([generate_ticket(generator, number) for number in range(200)])
    database.drafts.update_many({"number": {"$lt": 100}}, {"$set": {"address.floor": 0}})
    database.drafts.bulk_write(
        [
            InsertOne({"number": -1}),
            UpdateOne({"number": 1}, {"$mul": {"hours": 2}}),
            ReplaceOne({"number": 2}, {"number": 2}),
            DeleteOne({"number": 3}),
        ]
    )
    database.drafts.delete_many({})
    database.attachments.insert_many([{"data": generator.randbytes(200_000)} for _ in range(8)])
    database.attachments.find().to_list()
    database.attachments.delete_many({})


def run_queries(database: Database, generator: random.Random) -> None:
    tickets, owner, word = database.tickets, generator.randrange(OWNER_COUNT), generator.choice(WORDS)
    filters: list[Document] = [
        {"owner": owner, "opened": {"$gte": START_TIME + timedelta(hours=generator.randrange(TICKET_COUNT))}},
        {"number": {"$in": generator.sample(range(TICKET_COUNT), 20)}},
        {"$or": [{"owner": owner}, {"number": {"$lt": 20}}]},
        {"tags": word, "state": {"$ne": "closed"}},
        {"is_urgent": True, "address.floor": {"$gt": 6}, "draft": {"$exists": False}},
        {"comments": {"$elemMatch": {"author": owner, "votes": {"$gte": 1}}}},
        {"text": {"$regex": f"^{word} re"}},
        {"$expr": {"$gt": ["$hours", "$views"]}},
        {"$text": {"$search": word}},
        {"$text": {"$search": f"{word} -{generator.choice(WORDS)}"}},
        {"$text": {"$search": f'"{" ".join(generator.sample(WORDS, 3))}"'}},
    ]
    for query in filters:
        tickets.find(query, {"number": 1, "address.city": 1}).sort("hours", -1).limit(15).to_list()
        tickets.find(query, {"text": 0}).skip(5).limit(30).batch_size(20).to_list()
        tickets.count_documents(query)
    score = {"score": {"$meta": "textScore"}}
    tickets.find({"$text": {"$search": " ".join(generator.sample(WORDS, 2))}}, score).sort(score).limit(10).to_list()
    tickets.find({"owner": owner}).sort("opened", -1).to_list()
    tickets.distinct("address.city", {"state": "open"})


def run_pipelines(database: Database, generator: random.Random) -> None:
    totals = {"count": {"$sum": 1}, "cost": {"$sum": "$cost"}, "hours": {"$avg": "$hours"}, "last": {"$max": "$opened"}}
    label = {"$cond": ["$is_urgent", {"$concat": ["$state", "!"]}, {"$toUpper": "$state"}]}
    pipelines: list[list[Document]] = [
        [{"$group": {"_id": "$owner", **totals}}, {"$sort": {"count": -1}}],
        [{"$group": {"_id": {"year": {"$year": "$opened"}, "state": "$state"}, "owners": {"$addToSet": "$owner"}}}],
        [{"$unwind": "$tags"}, {"$sortByCount": "$tags"}, {"$limit": 5}],
        [
            {"$match": {"owner": generator.randrange(OWNER_COUNT)}},
            {"$lookup": {"from": "owners", "localField": "owner", "foreignField": "_id", "as": "owners"}},
            {"$addFields": {"label": label, "minutes": {"$multiply": ["$hours", 60]}}},
            {"$project": {"label": 1, "minutes": 1, "owners.name": 1, "comment_count": {"$size": "$comments"}}},
        ],
    ]
    for pipeline in pipelines:
        database.tickets.aggregate(pipeline).to_list()


def run_statements(database: Database, deadline: float) -> None:
    """Fills `database`, and repeats all statements until `time.monotonic()` passes `deadline`."""
    generator, tickets = random.Random(database.name), database.tickets
    database.owners.insert_many({"_id": owner, "name": f"owner {owner}"} for owner in range(OWNER_COUNT))
    tickets.create_index("number", unique=True)
    tickets.insert_many([generate_ticket(generator, number) for number in range(TICKET_COUNT)])
    for key in ([("owner", 1), ("opened", -1)], "tags", [("text", "text")]):
        tickets.create_index(key)
    with database.events.watch(max_await_time_ms=1) as stream:
        while True:
            for _ in range(20):
                run_writes(database, generator)
            run_bulk_writes(database, generator)
            run_queries(database, generator)
            run_pipelines(database, generator)
            while stream.try_next():
                pass
            if time.monotonic() > deadline:
                return
