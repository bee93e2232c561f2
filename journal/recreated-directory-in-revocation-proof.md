# A recreated directory counted toward revocation proofs

**Found by** a model-run test of the fix in [empty-directory-in-catalog-majority.md](empty-directory-in-catalog-majority.md).

**Symptom.** Of three regions, the third missed a `dropUser`, the second was paused, and the first was created again while
the catalog restarted. The dropped user logged in and read documents for about 5 s.

**Cause.** The recreated directory copied the lagging one, and the two formed a proof's majority, although the first had lost
the revocation that it had acknowledged. The catalog's first push used to arrive sooner. The earlier fix delayed it by 5 s.

**Fix.** A directory that starts without a metadata row counts toward no proof, its own or a peer's, until its first push.
It must then reach that push's control sequence, as after a quorum override. This does not depend on `--lost-nodes`. Until
the push, it can prove through a majority of other regions. The new row `awaiting_first_push` preserves the state across
elections. No existing row changes, and a directory of an earlier release, which lacks the row, counts as before.

**Tests.** `empty_directories.dropped_user_beside_intact_catalog`, and the two tests `a_recreated_directory_counts_toward_*`
in `empty_directory_tests.rs`, which force the order. The expected debug output in `format_tests.rs` has the new field.

**Cost.** While the catalog is down, a new or recreated region that has never heard from it completes no majority.

**Remains.** If the catalog's disks are lost too, it recovers from the lagging directory and pushes that position:
`empty_directories.users_after_copy_of_lagging_directory`.
