# A lost change overrode a later command

**Found.** Model-run tests of the regions and of earlier leads. After a catalog loss, a returning region's old drop
removed the next database of that name, and its timed-out `dropUser` or `updateUser` undid an acknowledged update.

**Cause.** A deletion in the feed names no database, and the merge guessed. A user recorded only its revocations, not
which update had set which field.

**Fix.** The catalog asks a database's home before it removes or restores a name. That also keeps a second region from
restoring a dropped name, or a staged name whose expiry would drop the live database. Comparing positions in the feed
would have missed both. A user has a version per field: a lost update applies only to fields that nothing has set since,
and a lost drop only to a user without a later update.

**Tests.** `crates/catalog/tests/simulation/lost_change_tests.rs`.

**Cost.** Entries have format version 2, and a directory's metadata row version 3. A home that does not answer delays
the merge by 10 s per 1,024 changes, and its name is kept.
