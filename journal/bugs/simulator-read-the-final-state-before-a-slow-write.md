# The simulator read the final state before a delayed write had committed

- **Found by** a long run of the simulator, in seed 4064 of eb669b95. It is a false alarm: the product kept its promises.
- **Symptom.** "change stream of journal_0: an event is not committed", for value 194 at index 5 of key 36.
- **Cause.** A client repeated a write at 20.99 s, after the run's short retention of outcomes, and timed out at 21.39 s. The leader's disk was slow from 20.71 s
  to 21.15 s, and a simulated job keeps its delay after that fault, so the write's execution took 23.86 s. The checker read the final state at 43.68 s.
  The write committed at 44.86 s, as a write with an unknown outcome may, and the stream returned it. The scenario waited for delayed messages, but not for delayed jobs.
- **Fix.** After the recovery, the scenario waits until 2 s after the last delayed job. This replaces the erasure check's own wait for that job. No comparison has changed.
- **Test.** Seed 4064 fails without the wait, and passes with it. It replays only on these commits, so it is no permanent test.
- **Cost.** In a run with such a job, the final reads start later. The last erasure check moves by at most 2 s plus the duration of those reads.
  The 2 s are a margin, not a proof that no write is pending. A shorter one than needed causes a false alarm, and hides nothing.
