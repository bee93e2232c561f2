# Bugs: the command line and node operation

Each entry describes the code at the time when it was written. The [known issues](../../docs/known-issues.md) list what is
still open.

## A lack of descriptors read as a full disk or as damage
A model-run test of durability found it. With a limit of 1,024, writes failed with "disk is full". With `EMFILE` injected, replicas
were marked as damaged.

**Cause.** The cache of open segments ignored the limit, every failed checkpoint counted as a full disk, and a failure to open the
directory after the manifest's rename counted as a failed sync.

**Fix.** The cache takes at most half of the limit, and a failed checkpoint empties it. Only a lack of space counts as a full disk.
The directory is opened before the rename.

**Cost.** None with the packaged limit.

**Test.** `checkpoint_without_descriptors_is_no_full_disk`.

## Invalid settings exited with 1 or panicked

**Found.** A model-run test of the operator's procedures. The service manager restarted such a node without end.

**Cause.** `[storage]` was checked only when a worker opened its data, and `raft_log.max_segment_bytes` not at all.

**Fix.** Both are checked before the node starts. An unreadable schema file and a single rejected name also exit with 2.
No numeric key of the manual, set to 0 or 2^63 - 1, ends a node's first second with another code.

**Tests.** `tests/test_node_settings.py`.

**Cost.** None.

## A failed name resolution stopped a node for good

- **Found by** a model-run review of the code.
- **Symptom.** A store without `listen` exited with 2 if its own address did not resolve, and the unit never restarts that.
- **Cause.** The failure counted as an invalid configuration.
- **Fix.** It exits with 1, and names the resolver's error.
- **Test.** `tests/test_node_settings.py`.
- **Cost.** A misspelled host name is retried without end.

## A failed thread start ended the node

- **Found by** a model-run review of the code.
- **Symptom.** A panic when a job pool could not grow. It was shown in a unit test, not on a cluster.
- **Cause.** Pools start threads on demand, and took a failure for a bug.
- **Fix.** Each pool starts one thread with the node. If another cannot start, the job waits for an existing one.
- **Test.** `run_all_jobs_although_no_further_thread_starts`.
- **Cost.** A few idle threads.

## Health checks that missed failures
A model-run test of operations found it. `status --check` exited 0 with a dead catalog node, and with two full disks. `/ready` was
200 on a store that was being decommissioned and whose shards had no leader.

**Cause.** No reply described the catalog's replicas, the check ignored what a store waits for, and readiness covered only the
replicas that were to stay.

**Fix.** The catalog's leader describes its group. The check also counts waiting stores and missing replicas. Readiness covers every
voting replica, a full disk and a stalled log. It must skip shards that placement has abandoned, as a simulator seed showed.

**Cost.** A region with fewer than three stores is never healthy.

**Test.** `tests/test_health_reports.py`.

## Two inputs destroyed what they did not name

**Found.** A model-run test of the regions sent `{dropDatabase: "b"}` to `a`, which was dropped. `generate-certificate`
overwrote `ca-key.pem` when `ca.pem` had been moved away.

**Cause.** The command ignored its value. The certificate's absence alone meant that no authority existed.

**Fix.** `dropDatabase` takes only 1, `true` or the database's own name. An authority is created only if its key is
missing too, under a lock on the directory.

**Tests.** `tests/test_destructive_input.py`.

**Cost.** Other values fail with error 2.

## The audit log missed users and refusals

**Found.** Model-run tests of the regions, of earlier leads and of the operator's procedures. Of 10,000 users of one
`createUsers`, 1,405 were in no log. Padding or repeated fields hid a granted role. A command that was refused for its
size or read concern left no record.

**Cause.** Arguments were cut at 1 MiB, and only refusals by a command's own handler were logged.

**Fix.** A bulk command takes as many records as it needs, with the indexes of its failed items. Repeated fields are
refused. The dispatcher logs every refusal, also of a command that it cannot parse.

**Tests.** `tests/test_audit_log.py`.

**Cost.** A large bulk command writes one record per 16 KiB. Arguments are formatted twice.

## Name lists and schema files

### The problem

A database name may contain almost any character, so `user_a,` and `user_a` followed by U+200B were created as written,
with exit code 0. A JSON parser keeps the last of two equal keys, which dropped a unique index.

### Options

| Option | Verdict |
| --- | --- |
| Repair the text: strip quotes and separators, normalize Unicode | Rejected. Such names are legal and may exist, so a repair can move or replace another database. Only byte order marks, line endings and surrounding spaces are removed, which we judged never to be intended. |
| Restrict names on the server | Rejected. It breaks applications whose names are ids such as `auth0\|123`. |
| A list of forbidden punctuation | Rejected. Each spreadsheet and word processor adds another quote or separator. |
| A list of allowed characters, with `--verbatim` | Chosen. |

A bad line fails as one name and the others continue, as a name that the server rejects always did. That keeps a pipe of
30 million names streaming.

Schema files are parsed by `serde_json` and then scanned once more for tokens, because a deserializer sees neither the
source text of a number nor whether a character was escaped. An escape is visible, so it is the way to ask for an invisible
character. A number is accepted if printing its double with as many digits gives the same digits: that admits `0.1` and
`0.10000000000000001`, and rejects `9007199254740993.0`.

A one-word title above a list cannot be told from a name, unless it is a common column header such as `name`.

## `generate-certificate` accepted hosts that no client can match

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With a space after a comma, a port or an empty value in `--hosts`, the command exited with 0, and TLS handshakes failed.
- **Cause.** Every value that is no IP address was written as a DNS name.
- **Fix.** Each value must be an IP address, or a DNS name with an optional `*.`. Otherwise the command exits with 2 and writes nothing.
- **Test.** `tests/test_destructive_input.py`, `operator_inputs.certificate_hosts_with_space`.
- **Cost.** A script that passes such a value now fails.

## A password file with an invisible character locked its user out

- **Found by** a model-run test of the operator's tools.
- **Symptom.** `update-user root --password-file` accepted a password that ended with U+200B. The visible text then failed with 18.
- **Cause.** The password skipped the check of other [input files](#name-lists-and-schema-files).
- **Fix.** `create-user` and `update-user` refuse it, and name only the character. The nodes' `secret_file` and `root_password_file`
  stay unchecked, because a refusal there would stop a working cluster at its upgrade.
- **Test.** `password_files.password_with_zero_width_space`.
- **Cost.** Such a password can be set only through a driver.

## `generate-certificate` wrote a certificate that `ca.pem` does not verify

- **Found by** a model-run test of the operator's tools.
- **Symptom.** If `ca.pem` did not belong to `ca-key.pem`, or had another subject, the command exited with 0 and replaced a node's
  files by unusable ones.
- **Cause.** It signed with the key and a fixed issuer name, and never read `ca.pem`.
- **Fix.** The new certificate is verified against `ca.pem` before any file is replaced. On failure the command exits with 1.
- **Test.** `tests/test_destructive_input.py`, `operator_inputs.certificate_with_mismatched_authority`.
- **Cost.** None. A `ca.pem` with several authorities still works.

## UTF-8 appended to a UTF-16 name list

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** `user_42` became four letters of other scripts, and `create-database` created that name and exited with
  0.
- **Cause:** Almost any even number of bytes is valid UTF-16.
- **Fix:** In a UTF-16 file, a line is rejected if part of it reads as names in UTF-8 and ends with a UTF-8 line ending
  or with the file. Nothing is decoded differently.
- **Tests:** `reject_utf8_that_was_appended_to_utf16` in `src/input/names.rs`.
- **Cost:** Some names, mostly Chinese ones on a last line without a line ending, look the same. They need that line
  ending or `--verbatim`.

## A malformed `createUsers` item put its password in the audit log

- **Found by** a model-run test of applications, with the item `["ada", "password"]`.
- **Cause.** The audit log selected values by field name, and kept all elements of an array, which have no names.
- **Fix.** Each logged field has a shape: a scalar, an array of documents, or an array of names. A value of another shape is
  logged as its type. That also covers a pair as the value of `createUser`, `updateUser`, `dropUser` or `user`, and a password
  in the position of `roles`.
- **Remains.** A password that is sent as a name, or as an element of `roles`, cannot be told from one.
- **Tests.** `test_password_in_a_malformed_command_is_not_logged`, and the case `applications.password_in_malformed_item`.

## Peer ports accepted TLS 1.2

**Found.** A model-run test of the regions negotiated TLS 1.2 with a store.

**Cause.** The peer configurations used the library's default versions.

**Fix.** Both sides of a peer connection allow only TLS 1.3. Clients may still use 1.2.

**Tests.** `tests/test_tls_versions.py`.

**Cost.** None.

## Release 6d89d5c started on an upgraded data directory

- **Found by:** A model-run test of the operator's tools.
- **Symptom:** After a rollback, its nodes reported readiness and wrote to their logs, but served no client. The manual says that they
  refuse the directory. No loss was seen.
- **Cause:** None of the formats that a node checks at its start had a new version.
- **Fix:** A node writes its identity again as version 2, with the same layout.
- **Tests:** `upgrade_an_identity_of_version_1` and `downgrades.previous_release_on_upgraded_directories`.
- **Cost:** Two synced writes per thread at the first start.
- **Limit:** If the disk refuses them, the node still starts, so that it can free space. It repeats them at its next start.

## The unit restarted a superseded store
A model-run test of operations found it. A replaced store resumed and exited. The unit's restart policy started it again, and it
superseded its replacement.

**Cause.** Every failure of a worker had exit code 1.

**Fix.** Supersession has code 7, which the unit does not restart.

**Cost.** An installed unit file must be replaced.

**Test.** `test_resumed_node_exits_after_its_replacement`.

## A power loss could undo a generated secret
A model-run test of power losses found it. A local cluster kept its data but lost `root.password`, and generated another.

**Cause.** The file was renamed without a sync of its directory.

**Fix.** The directory and its new ancestors are synced. That costs two syncs per file.

**Test.** `tests/test_secret_files.py`.

## Limits of 0 and roles separated by semicolons were accepted

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** a node started with `max_connections = 0` or `request_timeout_ms = 0`. `--roles 'read@a;readWrite@b'` stored the one
  role `read` on the database `a;readWrite@b`.
- **Cause:** the numbers of `[front]` and `[limits]` had no lower bound. A database name may contain `;` and `@`.
- **Fix:** loading a configuration rejects 0 for the 16 limits of `[front]`, `[limits]` and `[runtime]` that it does not disable.
  `--roles` rejects a semicolon.
- **Tests:** `reject_zero_unless_it_has_a_meaning`, which tries the numeric keys of those tables, and `reject_roles_separated_by_semicolons`.
- **Cost:** a node of any role exits if its configuration has such a 0. A role on a database with `;` in its name needs a driver.
