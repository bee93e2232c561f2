# A read got 133 from a cut-off front, although another front served

- **Found by** repeated runs of [a test of cut-off fronts](queued-transactions-at-a-redirect.md) on overloaded cores: 2 of 184.
- **Symptom.** One read of a Node.js client failed with 133, without a retry.
- **Cause.** The front took every connection from after the start of its redirection for that of a retry. The client had opened one about 50 ms
  later, before it read its first 91.
- **Fix.** A retry follows the driver's check of the front, whose `hello` takes 300 ms. So connections from those 300 ms get 91 too. Every thread now
  delays `hello` once one redirects, because the monitor's connection can belong to another thread.
- **Test.** `redirect_a_read_unless_its_connection_may_follow_a_check_of_the_isolated_front`. The overloaded test then passed 96 of 96 runs.
- **Cost.** By reading, a polling monitor behind a load balancer can check another front at once. A retry that then reaches the cut-off one within those
  300 ms gets 91 instead of 133, and does not wait for a restart of the stores.
