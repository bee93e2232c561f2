# Limits of 0 and roles separated by semicolons were accepted

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** a node started with `max_connections = 0` or `request_timeout_ms = 0`. `--roles 'read@a;readWrite@b'` stored the one
  role `read` on the database `a;readWrite@b`.
- **Cause:** the numbers of `[front]` and `[limits]` had no lower bound. A database name may contain `;` and `@`.
- **Fix:** loading a configuration rejects 0 for the 16 limits of `[front]`, `[limits]` and `[runtime]` that it does not disable.
  `--roles` rejects a semicolon.
- **Tests:** `reject_zero_unless_it_has_a_meaning`, which tries the numeric keys of those tables, and `reject_roles_separated_by_semicolons`.
- **Cost:** a node of any role exits if its configuration has such a 0. A role on a database with `;` in its name needs a driver.
