# Old versions were counted too low or too high

- **Found by** model-run stress and transaction tests.
- **Symptom.** Slow transactions beside updates or deletions of 900 kB documents took a store past 3 GiB, counted as 1 MiB. Updates of
  one document above 1 MiB ended the database's only cursor, or blocked its writes behind a slow read.
- **Cause.** A key was charged once, at the size of its newest value, although each snapshot can retain another version. Large
  commits were kept whole, and charged once per commit.
- **Fix.** A write records the size of the value that it replaces. A version between the oldest and the newest is charged to the
  latest snapshot that sees it, and passes to the previous one when that ends. Applied large commits move into the per-key history
  in steps.
- **Failed attempt.** Charging the rows of a dropped collection at their size ended cursors that were opened after the drop, as a
  model-run check showed. They count only by their keys.
- **Not covered.** A snapshot also keeps the rows that no checkpoint had written at its start, which count only once they are replaced.
- **Test.** `crates/transaction/tests/leader/old_versions.rs`.
- **Cost.** A hash table entry per read row above 512 bytes. Snapshots that do retain 256 MiB now end, as documented.
