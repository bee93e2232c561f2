# A callback that catches an error which no store has seen commits the rest

- **Found by** earlier model-run tests. A part stays open.
- **Symptom.** A statement gets a network error, a failed login or the error of a cut-off front. The callback continues, and its other
  statements commit.
- **Why no fix is possible.** Drivers number transactions, but not their statements, and a commit lists none. The committing front and
  every store that it reaches receive the same messages as from a program without that statement, which must commit. The cut-off front
  can reply, close or hang, and a callback can catch each. Only a message to all fronts before each commit would reveal its case, and a
  silent front would then stop every transaction.
- **Fix.** The project's own client [sends no such commit](clients-07-rust-commit-after-an-error.md). A cut-off front
  [holds the error of a later statement](caught-error-of-a-cut-off-front.md).
- **Test.** The `caught_network_error` cases are expected failures.
