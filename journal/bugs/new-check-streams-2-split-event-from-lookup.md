# A split event failed if its pipeline computed from `updateLookup`

**Found by.** A model-run test of the fix for split events, which had caused it.

**Symptom.** 17124 from a `$size` that a `$match` guarded, and 10334 for two 9 MB fields from the lookup. 0.4.0 delivered both events.

**Cause.** The later fragments came from the projections of the event without its lookup, whose error was returned. Everything that
depended on the lookup had to fit in the first fragment.

**Fix.** If the projections fail without the lookup, the later fragments are the event's own large fields. If the result lacks one of
them, or the first fragment does not fit, the result is split as it is, and each token has a hash of the remaining fragments. The next
batch repeats the lookup and compares it. A return to 0.4.0's unchecked split was rejected, because it loses or mixes fields.

**Test.** `tests/streams/test_split_lookups.py`, `fuzz_resume_tokens`.

**Cost.** Those tokens have 16 more digits, and need cluster version 5: before it, such an event fails with 10334. The stream fails with
280 if the remaining fragments change, because the earlier lookup is stored nowhere. Each of those fragments costs a SHA-256 of the event.
