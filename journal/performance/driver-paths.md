# Small and large inputs through stock drivers

## Problem

The speed work followed the main job, whose documents and results are small. We did not know whether the other paths had
kept up, or which of them was the worst.

## Measurements

Milliseconds per operation: the median of three alternating runs, with the worst run in parentheses. Each run started a new
cluster of one region, or a three-member MongoDB 7.0.34 replica set with `w=majority`, no authentication and 0.5 GB of cache
per member. The drivers were Node.js 7.10.1, Mongoose 9.15.1 and PyMongo 4.21.0, with retryable writes. Servers and client shared
4 cores of a busy machine, the files were on tmpfs, and this version was a `quick` build. Small documents have about 200 bytes, and
large ones hold random bytes. **The same figure varied by up to a factor of 2 between series**, so smaller differences show little.

| Driver | Operation | MongoDB | `abacb91` | This version | Ratio to MongoDB |
| --- | --- | --- | --- | --- | --- |
| Node.js | insertOne | 6.43 (6.58) | 2.00 (2.11) | 1.83 (1.89) | 0.3 |
| Node.js | updateOne | 5.36 (5.85) | 1.88 (2.00) | 1.39 (1.74) | 0.3 |
| Node.js | findOneAndUpdate | 5.49 (6.31) | 1.75 (1.91) | 1.33 (1.62) | 0.2 |
| Node.js | findOne | 0.83 (1.00) | 0.76 (0.80) | 0.58 (0.74) | 0.7 |
| Node.js | 64 concurrent updateOne | 36.8 (37.0) | 18.8 (22.8) | 16.4 (19.0) | 0.4 |
| Node.js | Mongoose create, find and save | 13.2 (13.8) | 6.44 (6.63) | 4.61 (5.61) | 0.3 |
| Node.js | Mongoose transaction | 11.7 (11.7) | 9.54 (9.57) | 5.13 (6.68) | 0.4 |
| Node.js | insertMany 100 | 19.6 (19.6) | 4.11 (4.19) | 3.22 (3.64) | 0.2 |
| Node.js | Cursor, 100 documents | 2.00 (2.06) | 1.72 (1.80) | 1.21 (1.87) | 0.6 |
| Node.js | bulkWrite update 100 | 19.0 (22.8) | 4.10 (4.29) | 3.46 (4.83) | 0.2 |
| Node.js | insertMany 100,000 | 2,166 (2,602) | 1,093 (1,291) | 1,071 (1,518) | 0.5 |
| Node.js | Cursor, 100,000 documents | 551 (583) | 657 (677) | 435 (548) | 0.8 |
| Node.js | Cursor, 100,000 documents in batches of 100 | 1,219 (1,245) | 1,063 (1,091) | 923 (1,041) | 0.8 |
| Node.js | bulkWrite update 20,000 | 1,528 (1,766) | 240 (269) | 253 (372) | 0.2 |
| Node.js | 100 x insertMany 1,000, 2 indexes | 5,721 (5,992) | 1,961 (2,069) | 1,544 (1,855) | 0.3 |
| Node.js | insert 100 KB | 6.49 (6.72) | 3.36 (3.92) | 2.56 (3.25) | 0.4 |
| Node.js | read 100 KB | 1.08 (1.12) | 1.08 (1.45) | 1.35 (1.38) | 1.2 |
| Node.js | $inc 100 KB | 5.47 (6.45) | 2.57 (2.66) | 2.23 (2.23) | 0.4 |
| Node.js | insert 1 MB | 14.7 (15.6) | 13.9 (21.0) | 11.3 (13.4) | 0.8 |
| Node.js | read 1 MB | 2.58 (3.37) | 4.22 (4.41) | 3.15 (3.43) | 1.2 |
| Node.js | $inc 1 MB | 7.16 (7.88) | 10.8 (13.8) | 13.2 (14.0) | 1.8 |
| Node.js | insert 15 MB | 233 (248) | 259 (311) | 281 (338) | 1.2 |
| Node.js | read 15 MB | 38.1 (41.2) | 50.2 (113) | 68.0 (99.7) | 1.8 |
| Node.js | $inc 15 MB | 60.5 (73.8) | 284 (297) | 162 (196) | 2.7 |
| Node.js | GridFS put 10 KB | 16.6 (17.6) | 4.30 (4.69) | 5.46 (6.02) | 0.3 |
| Node.js | GridFS get 10 KB | 3.07 (3.40) | 1.73 (2.19) | 2.50 (2.69) | 0.8 |
| Node.js | GridFS put 50 MB | 577 (582) | 667 (668) | 371 (447) | 0.6 |
| Node.js | GridFS get 50 MB | 97.7 (101) | 179 (338) | 131 (196) | 1.3 |
| PyMongo | insert_one | 4.50 (4.56) | 0.89 (1.06) | 0.96 (1.03) | 0.2 |
| PyMongo | find_one | 0.49 (0.57) | 0.47 (0.54) | 0.62 (0.62) | 1.3 |
| PyMongo | insert_many 100,000 | 1,774 (2,112) | 699 (709) | 618 (709) | 0.3 |
| PyMongo | Cursor, 100,000 documents | 327 (368) | 274 (329) | 264 (321) | 0.8 |
| PyMongo | insert 15 MB | 186 (199) | 143 (152) | 129 (188) | 0.7 |
| PyMongo | read 15 MB | 23.8 (33.2) | 31.9 (33.6) | 26.8 (43.7) | 1.1 |
| PyMongo | GridFS put 10 KB | 13.5 (14.8) | 4.32 (5.77) | 4.66 (4.84) | 0.3 |
| PyMongo | GridFS get 10 KB | 1.83 (2.26) | 1.39 (1.84) | 1.55 (1.74) | 0.8 |
| PyMongo | GridFS put 50 MB | 499 (520) | 559 (773) | 1,084 (1,133) | 2.2 |
| PyMongo | GridFS get 50 MB | 176 (176) | 222 (407) | 236 (264) | 1.3 |

## The worst gap is still open

A small update of a large document is slower than MongoDB's from about 1 MB on. The log carries the whole new document, and
every replica stores it again. In a steady state, `$inc` on 15 MB costs the servers about 120 ms of CPU time. A profile shows
over ten sites that copy the document, none with more than 4% of the samples.

| Option | Result |
| --- | --- |
| `oversize_threshold:0` in jemalloc | Rejected. Clearing new pages was a third of the first profile, and we guessed that allocations above 8 MiB were purged at once. Two runs of 3 s halved the CPU time, but a third did not: they measured the growth of a new heap. After 90 updates both settings took 106 ms. With a background thread, jemalloc does not purge those allocations early. |
| **The log's checksum from `crc-fast`** | Kept. Its share of the CPU time fell from 2.4% to 1.2%, in one profile each. The latency shows no difference. |
| Remove single copies | Not built. Each would save 1 to 4%. |
| Replicate and store only the changed byte ranges | Not built. It is the root cause, and needs a new mutation in the log and in storage. |

PyMongo's GridFS upload of 50 MB is the next gap, and the only large case that may have become slower since `abacb91`. That is
unexplained: an earlier series had 866 ms against 884 ms for `abacb91` and 644 ms for MongoDB.
