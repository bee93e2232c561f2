# A shared `$inc` failed a mapper's transaction at its commit

- **Found by** a model-run test of clients and connectors.
- **Symptom.** Beside another client's `$inc` of the same counter, a transaction with `findOneAndUpdate` and `$currentDate`, or with a
  large aggregation, got 112 without a retry.
- **Cause.** The other `$inc` passed because a repair was expected to hide it. The repair then returned a new date, or exceeded its 20
  ms.
- **Fix.** A transaction protects all its reads once a reply may show the clock, or its statements have spent over 10 ms in jobs.
  `$push` with `$slice` no longer counts as commutative. An `update` that reads the clock and a short read from disk protect nothing,
  because two such transactions would deadlock where a repair succeeds.
- **Open.** By reading, over 20 statements that each take nearly the 1 ms of the worker's thread.
- **Test.** `tests/mappers/test_shared_counters.py`, `take_only_unconditional_changes_of_one_document_for_commutative`.
- **Cost.** Other increments wait for such a transaction. Each open transaction has 24 more bytes.
