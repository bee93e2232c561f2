# A password file with an invisible character locked its user out

- **Found by** a model-run test of the operator's tools.
- **Symptom.** `update-user root --password-file` accepted a password that ended with U+200B. The visible text then failed with 18.
- **Cause.** The password skipped the check of other [input files](input-files.md).
- **Fix.** `create-user` and `update-user` refuse it, and name only the character. The nodes' `secret_file` and `root_password_file`
  stay unchecked, because a refusal there would stop a working cluster at its upgrade.
- **Test.** `password_files.password_with_zero_width_space`.
- **Cost.** Such a password can be set only through a driver.
