# Sessions beyond those that a drop hands over

## The problem

A drop hands the latest 30,000 sessions of a name to its next database, which refuses their retries. The retry of an earlier session ran
again. So 30,000 other sessions had to write under the name between a
first attempt and the drop, while the driver had yet to retry. Pooled sessions do not reach that number.

The guarantees always named this bound, but the registry covered more until [writes stopped registering](writes-without-registration.md).
By its source, it kept the latest 150,000 or so records of writes, one per session and name, for all databases of a region together. They
were in memory, and only in the region of the first attempt's front, or at the home for some drivers. Beyond them a retry ran again too.

## The options

Only the last was built. A retry is equal to a first attempt, so only a record of its session tells them apart.

| Option | Why not |
| --- | --- |
| After a full list, report an unknown outcome for every session without a record | It is sound only if it lasts for the 35 minutes of an outcome. A workload that fills the list has a new session for nearly every write, so all its writes would fail for that long. The successor would also have to store a marker. |
| Refuse the drop, or the next creation, until the excess has expired | It blocks a restore for up to 35 minutes, and a drop for as long as the writes continue. |
| Ask the fronts whether they have seen the number | A front's crash both causes the retry and erases the answer. It needs the marker too. |
| Raise the bound to 150,000 | It only moves the bound. The successor's records are built in one step of its store thread, at about 256 per millisecond, so that would stall other databases for about 600 ms. |
| Hand over all sessions in pages | Exact, but one database could put tens of millions of rows into the catalog. |
| A Bloom filter of the excess | Chosen. It has a fixed size and no false negatives. |

## The decision

The sessions beyond the list go into a filter of 256 blocks of 2 KiB, and a write that matches it gets an unknown outcome.

- **The key.** With the session alone, an idle pooled session would be refused for 35 minutes. With the session and its last number, a
  delayed attempt with a lower number would run. So the filter has each prefix of the number that ends with a 1 bit. A number matches
  exactly if it is at most the stored one, for at most 64 probes.
- **No read on the common path.** A block is a record of the outcome bucket that every write reads anyway, so moves, backups and expiry need
  no change. Such a bucket is 2 KiB larger while the filter lasts.
- **Expiry is checked at the lookup.** A bucket drops expired records only when it is rewritten, and a saturated filter refuses the writes
  that would do that.

The price is false positives after very many sessions: [the limits](../../docs/reference/limits.md#sessions-of-a-dropped-database) have the
computed rates. `keep_every_session_of_merged_drops_and_match_few_others` checks the one at 130,000 sessions.

Tests: `refuse_the_writes_of_unlisted_sessions_until_their_outcomes_expire`, and `tests/sessions/test_dropped_sessions.py` on real processes.
Both fail if the excess is discarded.
