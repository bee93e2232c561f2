# A `userAdmin`'s page of users took one round trip per foreign user

**Found by.** A model-run test of access control.

**Symptom.** `{usersInfo: 1, limit: 1}` took 37 s behind 600 users of other tenants, 60 ms from the catalog.

**Cause.** The front asked only for the number of names still missing, and filtered afterwards.

**Fix.** A filtered listing reads at least 1,000 users per query. A full page ends at its last visible name, so `next` reveals no other.

**Test.** `test_user_admin_pages_past_other_users_in_time` in `tests/load/test_tenant_commands.py`.

**Cost.** A small page reads up to 1,000 users. The time still grows with the cluster's users, by one round trip per 1,000.
