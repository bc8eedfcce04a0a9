# Records for the WAL grew without bound while its disk hung

**Found** as a lead from reading the code. It was not shown on real processes.

**Cause.** While one write was outstanding, the core kept accepting proposals as the others committed, and each added its payload to `Consensus.unwritten`.

**Fix.** Above 32 MiB the waiting records are discarded, and the next write replaces the WAL with the core's compacted records, which include them.
No vote is sent before that write, as before.

**Test.** `ordering.TestRecordsThatWaitForAHungDiskAreBounded`.
