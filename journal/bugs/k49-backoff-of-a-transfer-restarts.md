# Leaders stayed uneven for 150 s

- **Found by** a [run on eight regions](../performance/eight-regions.md).
- **Cause.** Whenever the successor lagged for a moment, the transfer began again with its warm-up and its shortest drain, and never reached the longer ones.
- **Fix.** The attempts and the warm-up continue after a lag of under 10 s, unless the successor has restarted.
- **Test.** `continue_the_attempts_of_a_transfer_after_a_short_lag`.
- **Cost.** None is known.
- **Open.** The rebalancing of databases starts only after its shards have kept their leaders for `rebalance_delay_ms`, and ignores the speed of machines.
