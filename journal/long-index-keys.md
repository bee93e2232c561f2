# Long index keys made a shard unreadable
Model-run tests of durability and of queries found it. After 550 MB of index keys of 8,300 bytes in one database, a restart
left the whole shard unreadable on every replica.

**Cause.** A table ended when its index had 16 KiB, so each long key got its own table. The descriptor holds the first and last
key of every table as one row, which grew to twice the data. Readers took a table above 1 GiB, or a block above 2 GiB, for damage.
The start that met it also recorded the replica as empty, which discarded the log after the checkpoint.

**Fix.** A table is full only at 16 times the size of its first and last key. A reader accepts a row of any size that the file
holds, so the stored descriptors open. A start that can read a checkpoint again also keeps the entries that continue it, if the log
still has them. It now keeps them as long as for a lagging replica; the previous release could delete them at once.
A bound on the writer was not chosen, because a checkpoint that can never
succeed stops the shard too.

A descriptor of 2 GiB damaged a replica [without a restart](oversized-descriptor.md).

**Cost.** With keys of 16 KiB, a table's index has up to 1 MiB. A large stored descriptor shrinks only as its tables are rewritten,
or when the index is dropped.

**Tests.** `long_keys.rs` and `large_row_tests.rs` in `storage`; `keep_entries_after_a_start_that_could_not_read_the_checkpoint`.
