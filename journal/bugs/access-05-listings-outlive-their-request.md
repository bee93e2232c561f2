# Listings outlived their request and its memory charge

**Found by.** A model-run test of access control.

**Symptom.** 30 `usersInfo` of a million names with `maxTimeMS: 100` left 1.8 GB on a front, 15 s after their user was dropped.

**Cause.** A listing sent one query per name or role, and never checked its client or its credential. Its request's charge ended at the timeout.

**Fix.** The request owns the wait for the query (`await_request_query`), and each page starts with `check_next_step`. A listing above 64 KiB is
charged to its user's reply memory. Every control command keeps its request's charge until its outcome. A panic in a filter is caught.

**Test.** `test_expired_listings_release_the_memory_of_the_front`, whose requests are now refused for their size. The front's tests
`query_no_further_page_for_a_listing_without_a_client` and `limit_the_memory_of_waiting_listings_and_release_it_at_their_timeout` have accepted ones.

**Cost.** `usersInfo` takes at most 50,000 names. A user's listings beyond its share fail with 146: by default, the 19th concurrent page of 12 MiB.
