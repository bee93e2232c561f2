# A transaction commits in part after its callback catches an error that aborts nothing

**Found by** a model-run test of the fix for early refusals. Both bugs are open, and 6d89d5c has them too.

| Error | Cause | Fix | Test |
| --- | --- | --- | --- |
| A network error, also from a connection that is closed at the limit on request memory | No front reads the statement, and a commit has no count of statements. | None is possible for a statement that never arrives: the server receives exactly a shorter, correct transaction. | `lost_statements.caught_network_error` |
| 13 on the connection of a user that was dropped and created again, with the Rust driver's handshake | The front aborts the transaction under the old user's id, and that driver is exempt from the registry, which goes by name. | Not attempted. | `recreated_user_statements.rust_statement_of_dropped_user` |
