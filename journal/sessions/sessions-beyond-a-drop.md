# Sessions beyond those that a drop hands over

## The problem

A drop hands the latest 30,000 sessions of a name to its next database, which refuses their retries. The retry of an earlier session runs
again, as `inherit_only_the_latest_sessions_of_a_dropped_database` shows. So 30,000 other sessions must write under the name between a
first attempt and the drop, while the driver has yet to retry. Pooled sessions do not reach that number.

The guarantees always named this bound, but the registry covered more until [writes stopped registering](writes-without-registration.md).
By its source, it kept the latest 150,000 or so records of writes, one per session and name, for all databases of a region together. They
were in memory, and only in the region of the first attempt's front, or at the home for some drivers. Beyond them a retry ran again too.

## The options

None was built. A retry is equal to a first attempt, so only a record of its session tells them apart.

| Option | Why not |
| --- | --- |
| After a full list, report an unknown outcome for every session without a record | It is sound only if it lasts for the 35 minutes of an outcome. A workload that fills the list has a new session for nearly every write, so all its writes would fail for that long. The successor would also have to store a marker. |
| Refuse the drop, or the next creation, until the excess has expired | It blocks a restore for up to 35 minutes, and a drop for as long as the writes continue. |
| Ask the fronts whether they have seen the number | A front's crash both causes the retry and erases the answer. It needs the marker too. |
| Raise the bound to 150,000 | It only moves the bound. The successor's records are built in one step of its store thread, at about 256 per millisecond, so that would stall other databases for about 600 ms. |
| Hand over all sessions in pages, or a Bloom filter of the excess | Sound, and the way to close this. Both change the stored formats of the catalog and the shards. |

## The decision

The bound stays, and is a [known issue](../../docs/known-issues.md).
