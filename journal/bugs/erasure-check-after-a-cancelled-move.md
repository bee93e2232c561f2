# The simulator demanded the erasure after a move that it had cancelled

- **Finder.** Archive seed 103993 on 2a496928, in the [run before release 0.5.0](../testing/final-seeds.md#seeds-before-release-050).
- **Symptom.** A segment of `east-store-0` "still holds data after the move" of a database from `east` to `north`.
- **Cause.** A false alarm. The client demands the erasure outside the target as soon as its move is queued. Wrong clocks on a majority of the source's stores had
  advanced its commit times by a day, which blocks moves, so the simulated operator cancelled this one. The database stayed in `east`, and the segment held its live documents.
- **Fix.** The reply of `cancelMove` names the home at which the database stays. That region replaces the target as the only one that may hold the documents, so the
  check now covers the target's partial copy. Deleted documents must still leave every region. The operator repeats a cancellation until it has the reply.
- **Test.** The seed passes with the same faults and both of its cancellations. It is no fixed test, because any change of timing draws another history.
- **Cost.** None. The product is unchanged.
