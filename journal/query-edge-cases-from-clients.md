# Three query results that differed from MongoDB

- **Found by** a model-run test of clients and tools.
- **Tests.** `crates/query/tests/differential/listed/edge_cases.txt` and `crates/query/tests/unusual_values.rs`.
- **Cost.** None for a statement without an error.

| Symptom | Cause and fix |
| --- | --- |
| `findAndModify` with `new: true` and a positional projection returned another element than it had updated. | The filter was matched against the updated document. The combination now fails with error 2, before any write. |
| An `$expr`, or a `$set` stage, failed on a document that a later condition excludes. | Conditions ran in written order, and MongoDB runs those on fields first. After such an error, the later conditions on unchanged fields now decide. |
| `distinct` failed with 10334 at half the limit. | Each element counted as 25 bytes. The encoded reply is now measured. |

MongoDB also moves a `$limit` between the two stages ahead of the `$set`. That happens here [only after leading projections](large-result-with-a-late-skip.md).
