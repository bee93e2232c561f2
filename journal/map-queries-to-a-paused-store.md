# A front asked only a paused store for the region's map

- **Found by** CI, where `replacements.paused_store_replaced_at_new_address` failed once: its inserts took 6.2 s, against a
  limit of 5 s. Earlier runs had hidden the bug, because most stalls stay under that limit.
- **Symptom.** After a paused store had been replaced at a new address, the first writes to the replacement's shards waited
  for 1.6 to 6.1 s in 7 of 20 model-run repetitions, which waited for 0 to 25 s before the writes.
- **Causes.**
  1. A router asks one store for the map, and others only if the region has not answered. Answers to calls counted too, so it
     could ask the paused store forever. It learned the new address only once a call was slow.
  2. A worker had one address probe per node. The probe of the new address waited for that of the paused process, which takes 6 s.
- **Fix.** A map query goes to several stores unless a map has arrived since the previous query. Probes are tracked per node
  and address. None of 64 repetitions then took over 0.1 s, and the unchanged case passed 48 of 48 runs within 0.1 s.
- **Wrong guess.** A stall of the disk that CI's tests share. The stall also showed on a tmpfs, and always hit 8 of 24 databases.
- **Cost.** While the queried store is silent, every second query goes to up to five stores, as it already did without calls.
- **Tests.** `query_other_stores_for_the_map_if_one_is_silent_while_calls_succeed` in `routing`, and
  `probe_a_new_address_while_the_probe_of_the_old_one_is_unanswered` in `runtime`. Both failed without the fix.
