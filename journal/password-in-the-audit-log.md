# A malformed `createUsers` item puts its password in the audit log

- **Found by** a model-run test of applications, with the item `["ada", "password"]`.
- **Cause.** The audit log selects values by field name, and keeps all elements of an array.
- **Open.** `applications.password_in_malformed_item` is an expected failure.
