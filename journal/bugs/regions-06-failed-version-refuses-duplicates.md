# The unique index of a failed version refused inserts

- **Found by:** A model-run test of regions and schemas.
- **Symptom:** A duplicate got 11000 from an unlisted index for 60 s, also after the version was withdrawn.
- **Cause:** The definitions were checked after the builds, and nothing but the timeout dropped those.
- **Fix:** The checks precede the first step, and each step drops the schema's builds that its version does not need. The step after a
  failure needs none.
- **Test:** `test_unique_index_of_a_failed_version`, `crates/query/tests/schema_histories.rs`.
- **Cost:** A build that a full disk has interrupted starts again.
