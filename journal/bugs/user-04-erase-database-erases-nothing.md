# `erase-database` succeeded without erasing

**Found by.** A model-run test in the role of an application team.

**Symptom.** A name with a byte order mark, U+00A0 or a comma gave exit code 0, and the database remained. `revoke-roles` left a role in the
same way, and `--as` and `apply-schema` created misnamed objects.

**Cause.** Only the commands with `--file` checked their names.

**Fix.** One argument type checks every name of a database, user or schema, and its field is private. Roles, `--as` and `--prefix` pass the
same check. A valid name that matches nothing, such as one in another case, still exits with 0, because a repeated erasure must succeed. It
now prints a warning.

**Test.** `tests/cli/test_name_arguments.py`.

**Cost.** Such a name needs `--verbatim`.
