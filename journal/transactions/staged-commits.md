# Staged commits

## The problem

An `updateMany` and a `deleteMany` of a million documents stalled other databases for 1.5 s and caused elections. One
log entry held the whole write set, and each replica copied, checksummed, indexed and later freed it on its worker thread.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Decode the one large entry in a job | Its serialization and its sync still delay everything behind it, and a write set may exceed any frame. |
| Small entries of rows, into an invisible row map | Every replica indexes a million rows, at over 100 bytes each, and a 16 MB value is still one copy. |
| Ingest into a temporary keyspace, then merge it | Reads would need two stored images, and exports drop tombstones. |
| **Tables encoded by a job, cut at arbitrary bytes** | A replica copies 128 KiB per entry. The commit reads a footer of 16 bytes, and the checkpoint copies compressed blocks. |

Checkpoints may come between the parts, and the log behind them may be truncated. Delaying the checkpoint would starve
it under overlapping commits, and the manifest is no place for hundreds of megabytes. So each part is also a row of a
reserved keyspace, sharing its memory, and gets persistence, replica copies and erasure from the existing code.

Each staged commit adds a layer that reads must search. More than 16 start a checkpoint, and more than 64 send scans to a
job thread. Table summaries are decoded at the first read, because keys of 16 KiB can make them as large as the data.

## Result

Together with the stepped validation in `transaction`, the same two statements caused no election, and the slowest
request of a bystander took 7 ms (one run, on a tmpfs). The two changes were not measured separately.
