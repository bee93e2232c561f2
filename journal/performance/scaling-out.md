# One region on 3 to 24 separate stores

## The question

Does a region with 3 replicas keep 75% of linear throughput from 3 to 24 stores, and pass 150,000 transactions/s? If not, which cost
per transaction grows: socket writes, log syncs, or one thread's load? One machine cannot answer that. With all nodes on shared cores,
the load per node falls as nodes are added, which itself shrinks the batches.
