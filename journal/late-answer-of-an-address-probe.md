# A late answer to a probe closed a healthy connection

- **Found by:** A model-run test of the probes of silent connections.
- **Symptom:** A store's answer to a probe arrived after the front had connected to its restarted process. The front closed that
  connection. No client saw an error.
- **Cause:** The process that answered a probe always counted as the newest.
- **Fix:** An answer is ignored if another process of the node has connected since the probe began.
- **Test:** `late_probes.late_proof_after_restart`.
- **Cost:** None.
