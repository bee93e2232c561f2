# A malformed `createUsers` item put its password in the audit log

- **Found by** a model-run test of applications, with the item `["ada", "password"]`.
- **Cause.** The audit log selected values by field name, and kept all elements of an array, which have no names.
- **Fix.** Each logged field has a shape: a scalar, an array of documents, or an array of names. A value of another shape is
  logged as its type. That also covers a pair as the value of `createUser`, `updateUser`, `dropUser` or `user`, and a password
  in the position of `roles`.
- **Remains.** A password that is sent as a name, or as an element of `roles`, cannot be told from one.
- **Tests.** `test_password_in_a_malformed_command_is_not_logged`, and the case `applications.password_in_malformed_item`.
