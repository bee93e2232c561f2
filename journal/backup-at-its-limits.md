# Backups failed on a slow link, with few descriptors, and with deep definitions

A model-run test of the operator's tools found all three. `tests/test_backup_limits.py` shows them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Error 251 after 4 minutes at 10 Mbit/s | 32 replies shared the link, so each outlasted its transaction's idle limit, also in the retries. | A database whose transaction is lost after 5 s or more is read again alone. |
| A deadlock under `ulimit -Sn 256` | Each reader held one connection and waited for a second. | The backup raises its soft limit, and lowers its concurrency to a quarter of it. |
| A validator of 199 levels could not be restored | `restoreCollection` nested it beyond the front's limit. | Definitions travel as binary values. |

**Cost:** A slow link carries the data up to twice, and one reply of 16 MiB must still arrive within 60 s. A failover
late in a long read also makes its retry run alone.
