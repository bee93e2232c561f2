# A slow client could not change a name on which another repeated commands

**Found by.** A model-run test of the order of commands.

**Symptom.** With a round trip of 900 ms, `moveDatabase` got 133 for as long as another client repeated `createDatabase`.

**Cause.** After error 391 a driver logs in again, which outlasts the reservation of 1.5 s. The other client's next command then preceded the repetition.

**Fix.** After the refusal of a command that would change a name, the commands that would change nothing wait for its repetition, for up to 5 s.
A longer reservation would have delayed revocations too.

**Test.** `test_move_on_slow_link`.

**Cost.** If the refused client has gone, those commands wait for 5 s. Bulk commands, drivers that do not repeat a command, and round trips above about
1.2 s are not covered.
