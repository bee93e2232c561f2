"""Recovery from lost quorums, shards, regions and catalog commits."""
