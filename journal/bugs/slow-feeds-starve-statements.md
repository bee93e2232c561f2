# Feeds with slow pipelines starved other users' statements

- **Found by** a model-run test of the limits between tenants, on four cores of a busy machine.
- **Symptom.** Beside 150 feeds with 500 regular expressions each, another user's update of 2 MB took up to 7.1, 8.0, 1.4, 5.3, 3.2 and 0.1 s
  in six runs. Beside such streams of one database it took 0.03 s.
- **Cause.** A long statement yields its CPU, and enters the idle scheduling class if the CPUs have spare time, which includes that of query
  threads. A feed's job did neither.
- **Fix.** After 30 ms of estimated work, it uses a statement's `WorkMeter`. A starved job returns its events so far, or is repeated. The
  update then took at most 0.27, 0.36 and 0.04 s. Rejected: metering from the start. Beside six busy processes, an ordinary feed then needed 1.6
  to 2.9 s for 100,000 events instead of 0.2 to 0.6 s. With the threshold it needs 0.4 to 0.7 s.
- **Test.** `test_slow_feeds_do_not_starve_a_large_write`. The bug needs a race, so it can pass without the fix, as it did in its one such run.
- **Cost.** On saturated CPUs, a slow pipeline gets a statement's share. Many feeds just below the threshold were not tested.
