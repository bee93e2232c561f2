# A front never reached a replacement behind the same proxy

- **Found by:** The promise check at 70% of saturation, with 3 replicas and seed 34, which a model ran.
- **Symptom:** In `resume_replaced_store`, `describeRegion` failed with error 6 for 180 s, although the stores had recovered.
- **Cause:** The paused store and its replacement had one IP address and port, through a forwarder. The fronts kept their
  connections to the paused process, and the replacement became the leader of the placement shard and of two data shards.
- **Fix:** The [probe of a silent connection](paused-node-replaced-under-a-host-name.md) covers IP addresses too.
- **Test:** `close_a_silent_connection_if_its_ip_address_leads_to_another_process`.
- **Cost:** That fix's handshakes now occur in every deployment.
