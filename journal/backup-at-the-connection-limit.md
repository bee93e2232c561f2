# Backup and restore failed at a front's connection limit

- **Found by** a model-run test of the operator's tools.
- **Symptom.** With `front.max_connections=250`, 300 databases and the default `--concurrency`, `restore` failed at once
  with 146 for some databases, and `backup` after 120 s.
- **Cause.** The client returned the refusal of an additional login, although its other connections were about to become
  idle. In a backup, each database also held its transaction's connection while it needed a second one.
- **Fix.** Host selection treats that refusal like an unreachable host, and tries the pool and the login again until
  the server selection timeout. No command has been sent at that point. A backup releases its connection before it
  needs another, and before it waits for a permit.
- **Test.** `operator_limits.restore_with_few_connections` and `backup_with_few_connections`.
- **Cost.** A session that gets no connection reports 146 only after that timeout. `Client::connect` still fails at once.
