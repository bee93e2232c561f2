# The positional operator selected the wrong element

- **Found by** a model-run comparison of queries with MongoDB 7.0.
- **Symptom.** `{"entries.day": 30, $or: [{owner: "bob"}, {editors: "bob"}]}` and `{"entries.day": {$gte: 25, $lt: 35}}`
  updated and projected the entry of day 10 through `entries.$`.
- **Cause.** Every condition that matched an element of any array overwrote the position, so the last one in written order won.
- **Fix.** `crates/document/src/filter/position.rs` uses only the conditions on the array before the `$`, and selects the first
  element that satisfies all of them. If there is none, MongoDB's order of conditions decides. Another array's position counts
  only if the filter has no condition on this array, and never for a nested array.
- **Test.** `crates/query/tests/positional.rs`.
- **Cost.** One more pass over an array with several conditions. MongoDB can select an element that fails one of the
  conditions although another satisfies all; copying that was rejected, because it overwrites the wrong element.
