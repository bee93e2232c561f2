# Nine connection resets made Mongoose commit without its save

- **Found by** a model-run follow-up of suspected bugs.
- **Symptom.** With `readConcernLevel`, one reset after a save and 8 at the reruns' first statements let the tenth attempt commit
  without that save.
- **Cause.** A mark that another session object could have sent applied to only 8 numbers.
- **Fix.** The front [asks whose mark it is](clients-09-marks-in-a-shared-read-concern.md), so every mark applies to 16,384 numbers.
- **Open.** Node.js drivers before 7.2, which cannot be asked. A new session object and the tenth attempt send the same `lsid`, number
  and time, and the long range would refuse 16,384 transactions of new objects.
- **Test.** `test_rerun_after_repeated_resets`.
- **Cost.** As there.
