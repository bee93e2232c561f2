# The leader of an archived region's first shard held all users in memory

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With a budget of 256 MiB, a store reached 726 MiB for 1,000,000 users with one role, and 718 MiB for 4,000 users with 1,000 roles. Without an
  archive it stayed below 80 MiB. Any `userAdmin` could cause that, and each new leader repeated it.
- **Cause.** The copy of the catalog collected every page of users, and encoded the whole list for the digest, the plaintext and the ciphertext.
- **Fix.** Users that exceed one page of the catalog (2 MiB) are uploaded page by page, with an index. Pages are named by a MAC of their contents, below the
  leader's term, so unchanged ones are not uploaded again and a former leader deletes none of its successor's. `restore --archive` reads them one at a time, and only with `--with-users`.
- **Test.** `test_copy_of_the_users_stays_within_the_memory_budget`, `test_pages_follow_the_users`.
- **Cost.** New objects in cluster version 5. A restore from the archive of a running cluster can find a page replaced, and then fails for those users until it is repeated.
- **Open.** Before the finalization the list is still one object, because 0.4.0 reads no other. The schemas are still held together.
