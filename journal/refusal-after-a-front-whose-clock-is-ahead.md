# A client got error 133 for its own earlier command if a front's clock was ahead

- **Found by** a model-run review of the [order of commands](commands-delayed-by-the-network.md).
- **Symptom.** A driver that does not resend after error 391 created a database on one connection, and got 133 for its drop on another.
- **Cause.** `$clusterTime` carries the catalog's position between a client's connections, and a driver keeps only the highest time.
  After a reply of a front whose clock was ahead, it ignored the positions in other fronts' replies.
- **Fix.** The reply to a control command has at least the seconds of the request's `$clusterTime`.
- **Test.** `test_other_driver_is_not_refused_after_a_reply_of_a_front_whose_clock_is_ahead`.
