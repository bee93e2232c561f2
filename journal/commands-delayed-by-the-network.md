# A delayed `dropDatabase` deleted the next database of its name

**Found.** A model-run test with a proxy that delayed a client's requests by 4 s. The drop timed out, another client
dropped and created the name, and the first drop then arrived.

**Cause.** The front ordered a command from its arrival, and the client's disconnect was delayed too.

**Fix.** A request is sent after the previous reply on its connection, so the front orders it from the catalog's
position at that reply. If the name has had a command since, the front answers 391, `ReauthenticationRequired`. PyMongo
and the Node.js driver then log in again and resend the command by themselves, which proves that the client still waits.
The command line resends it too.

The first fix also refused a repetition that conflicted again, and a model-run test saw error 391 reach applications during
catalog restarts and on slow links. A repetition is now ordered from its arrival, unless it arrives over 1 s later than its
login suggests.

**Second fix.** Bulk commands and other drivers had been left out, and still lost the database.

- A bulk command with a refused item answers 391, and the connection keeps the other items' results for the repetition.
- Other drivers get 133 with the labels of an overload, which drivers with backpressure retry. 391 does not suit them. By
  their source, Go refuses it for SCRAM and Rust needs an explicit mechanism; Java and C# resend, but were not run.
- `$clusterTime` carries the position, so a client is not refused for its own command on another connection.
- Drops and user commands are checked however short the delay. A refused repetition gets 133, so no application sees 391.
- The catalog does not order commands on regions. One that follows an idle second is always repeated.

One attempt took any next command of the same kind for the repetition. The simulator, which no longer repeats after a second
391, caught that. A model-run test of the second fix then found more:

- A refusal that reached the application left a reserved position. The application's next command took it, which let a
  late drop through, and it blocked retries on other connections and a slow bulk repetition. Now only a driver's own
  repetition of a single command gets one.
- The switch of a restore was not checked at all.
- The delay was measured from the last bytes read, not from the last reply, and a login's allowance applied without a login.

**Tests.** `tests/test_delayed_commands.py` and the fault cases of `command_order`. The simulator times out the drops of all its clients.

**Cost.** A command that follows another connection's command on its name, or a catalog election, costs a login and a
second round trip to the catalog. Command monitoring and the audit log show the refused attempt. With a driver that neither
resends nor has backpressure, a correct program gets 133 if another client's command, or an election, followed its last reply.

**Remains.** A create, move or `applySchema` that would get 133 is ordered from its arrival if that is within 1 s of the
connection's previous reply. A delayed request has the same bytes as a concurrent one, and applications send these
concurrently. One test is expected to fail. Other drivers' commands on regions are not checked.
