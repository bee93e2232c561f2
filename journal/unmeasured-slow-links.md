# A link below 1.4 MB/s never counted as slow

**Found.** A model-run reading of the [outage pacer](slow-recovery.md).

**Cause.** A probe of 1 MiB that took more than 750 ms was discarded as a pause of the peer. So nothing limited the log that a
store behind such a link missed, and that store kept its leaders.

**Fix.** Smaller probes follow, sized to take 250 ms. They count if they take 125 to 500 ms, because a pause does not shrink with the probe.

**Tests.** `measure_a_link_whose_probe_exceeds_the_sample_limit` and `ignore_pauses_of_the_peer_during_every_full_probe`.

**Cost.** Writes slow down during an outage of such a store, as for any other slow link.
