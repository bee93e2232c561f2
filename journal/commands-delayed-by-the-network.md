# A delayed `dropDatabase` deleted the next database of its name

**Found.** A model-run test with a proxy that delayed a client's requests by 4 s. The drop timed out, another client
dropped and created the name, and the first drop then arrived.

**Cause.** The front ordered a command from its arrival, and the client's disconnect was delayed too.

**Fix.** A request is sent after the previous reply on its connection, so the front orders it from the catalog's
position at that reply. If the name has had a command since, the front answers 391, `ReauthenticationRequired`. PyMongo
and the Node.js driver then log in again and resend the command by themselves, which proves that the client still waits.
The command line resends it too. This covers all single commands on databases, users and schemas. `$clusterTime` adds
nothing: PyMongo takes it only from replies to commands, so an idle client's is as old as a delayed request's.

The first fix also refused a repetition that conflicted again, and a model-run test saw error 391 reach applications during
catalog restarts and on slow links. A repetition is now ordered from its arrival, unless it arrives over 1 s later than its
login suggests.

**Tests.** `tests/test_delayed_commands.py`.

**Cost.** A command that follows another connection's command on its name, or a catalog election, costs a login and a
second round trip to the catalog. Command monitoring and the audit log show the refused attempt.

**Remains.** Other drivers, PyMongo before 4.4, Node.js drivers before 6.0 and bulk commands are ordered from their
arrival. A delayed request has the same bytes as that of an idle client, so without a resend by the driver a refusal
would fail correct programs. Only PyMongo 4.21 and Node.js driver 7.10 were run.
