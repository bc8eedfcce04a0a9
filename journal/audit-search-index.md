# The search index

## Problem

"Who got a certificate for this service" must take seconds on 120 million entries. A scan of the log means
20 GB and, at the 310,000 to 610,000 entries/s that a replica serves, over three minutes. It also cannot name
the host, since an entry holds only a key. An index on the replicas would be unverified, and cost them writes.

## Options

| Option | Why not |
|---|---|
| An embedded database | A dependency and a second crash-recovery story, for an append-only table with two keys. Not measured. |
| Postings of log indexes, with entries fetched on demand | 1,500 requests for one service's history, and nothing once entries are pruned. Not measured. |
| One append-only file per hash bucket | Hundreds of syncs per save, and truncation after a crash. Not measured. |
| **One file per 2^20 entries, with 256 buckets by service and 256 by host** | Chosen. |

Only the last file is ever replaced, atomically and before the state, so recovery drops the records beyond
the saved size. Storing each record twice doubles the size, to 34 bytes per certificate, and makes a
search by host as fast as one by service.

## Measurements

`BenchmarkSearch`, 4 threads, warm page cache, load average 40 to 260.

| Entries | Index | Service | Host | Pattern |
|---|---|---|---|---|
| 1 million | 17 MB | 0.8 ms | 0.4 ms | 84 ms |
| 12 million | 205 MB | 9 ms | 7 ms | 0.8 s |
| 120 million | 2,038 MB | 61 ms | 55 ms | 3.5 s |

The first version decoded every record of a bucket: 149 ms for a service and 19.5 s for a pattern at 120
million. Testing the raw record for the name first gave the figures above, though the load differed too.
