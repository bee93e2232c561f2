# Sorted results retained whole storage blocks

- **Found by** a model-run stress test.
- **Symptom.** Each open cursor on a sorted result of 3.8 MB added 400 MiB to its store.
- **Cause.** A scanned document is a slice of a decompressed block. Sorts, windows, joins and cursors kept the slice and were charged
  its length. Computed documents could also keep twice their length in capacity.
- **Fix.** Each of them copies a document below 1 MiB, and computed documents are trimmed to 9/8 of their length.
- **Test.** `crates/query/tests/retained_rows.rs`.
- **Cost.** One copy of each sorted document, and one of each result that a cursor keeps.
