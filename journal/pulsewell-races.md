# Pulsewell kept deleted members and miscounted streaks

**Found.** A model-run test of the clients. With `join_family` beside `delete_account`, 29 of 30 deleted users stayed
members. Check-ins on days 1, 3, 2 and 4 gave day 4 a streak of 2.

**Cause.** The deletion read the families once, without closing the profile. A check-in never updated later days.

**Fix.** The deletion first marks the profile, and a join reads the mark before and after it writes the family. A check-in
extends the following days' streaks. A join whose process dies between its last two steps can still leave a member.

**Tests.** `test_join_family_during_account_deletion` and `test_extend_later_streaks_with_a_late_check_in`.

**Cost.** One more statement in each of the three operations.
