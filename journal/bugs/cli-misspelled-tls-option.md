# The command line connected without TLS after a misspelled option

**Found by.** A model's review of the documented limits.

**Symptom.** `tsl=true` printed a warning, and the command then ran unencrypted. So did `w=1;tls=true`.

**Cause.** Every unknown option was ignored, as the specification for drivers says.

**Fix.** Only a list of the drivers' options that affect neither the encryption nor the login is ignored. Any other name is refused, and so
is `=` in a host, the database or an ignored value.

**Test.** `test_refuse_a_misspelled_tls_option`, and `name_the_cause_without_the_password` in `crates/client`.

**Cost.** A connection string with another driver's private option must be edited.
