"""A filter that runs for seconds."""

# Takes several milliseconds per document, and matches none.
SLOW_FILTER = {"$expr": {"$lt": [{"$sum": {"$range": [0, {"$add": [100_000, "$value"]}]}}, 0]}}
