# Three writers took the last space of full disks

- **Found by** a model-run test of the promises.
- **Symptom.** All stores reached 0 free bytes. `dropDatabase` then failed with 262, some reads timed out, and only more disk
  space helped. The triggers were a schema with a new index, `drop` of collections with long index keys, and many
  `findAndModify` commands that change nothing and return 100 kB.
- **Cause.** Only the writes of commands and commits were checked against a full disk. The steps of a schema's index build
  and of background deletions were not, and neither was the outcome record that stores a write's reply.
- **Fix.** `serving/capacity.rs` has the rules for all three.
  - A step that adds index entries fails the adoption, as a violated index does. The validators and longer TTLs still apply,
    and the first request after space has returned starts the build again and waits for it.
  - Background deletions wait while the log cannot grow.
  - A write without changes is refused if the log cannot grow, or if the disk is full and its reply exceeds 512 bytes.
- **Failed attempt.** At first no request waited for that build, as after a violation. A model-run test of the fix
  (`full_disk_adoptions.py`) showed that the first write could then store a duplicate, after which the index was never built.
  The next one (`full_disk_transactions.py`) showed the same for a transaction that had begun on the full disk. Its commit now gets 14031.
- **Cost.** Expired documents stay visible while the log cannot grow, and such a database's first read waits 1 s.
  An index that never fits can fill the disk at each attempt: in one run, 7% of another database's inserts were refused.
- **Tests.** The three in `crates/transaction/tests/leader/full_disks.rs` failed without the fix. The four cases of
  `full_disk_writers.py` each passed 3 of 3 runs with it.
