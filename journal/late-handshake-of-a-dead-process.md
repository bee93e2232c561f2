# A late handshake closed the connection to a restarted store

- **Found by:** a model-run test of the fix in [late-answer-of-an-address-probe.md](late-answer-of-an-address-probe.md).
- **Symptom:** a store's last handshake message arrived after the front had connected to its restarted process. The front closed that
  connection. No client saw an error.
- **Cause:** the process whose handshake ended last counted as the newest.
- **Fix:** a worker refuses a connection if it has one to another process of that node whose handshake began later.
- **Tests:** `keep_the_connection_to_a_later_process_after_a_late_handshake_of_the_earlier_one`, and
  `late_handshakes.late_handshake_after_restart`.
- **Cost:** if the refused process is the newer one, connecting to it takes one more attempt.
