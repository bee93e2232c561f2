# A split event lost fields

**Found by.** A model-run test of change streams and the region feed.

**Symptom.** With `updateLookup`, a deletion after the first fragment gave fragments 1 of 3 and 2 of 2, without `updateDescription`.

**Cause.** Each fragment is a new batch, which looked the document up, filtered and grouped again.

**Fix.** The first fragment has all that depends on the lookup. The later ones are the large fields of the event without its lookup, and
skip `$match` (`query/src/change_stream/pipeline.rs`). Buffering them on the front would not have covered a resumed stream.

**Test.** `test_fragments_of_a_split_event_form_the_event`, `test_filter_on_the_lookup_keeps_the_later_fragments`.

**Cost.** An oversized event fails with 10334 if its pipeline puts the looked-up document and another large value in one field.
