# A batch with more than 3 MiB of entries could not be fetched

**Found by** an independent tester of faulty replicas, who saw a faulty leader commit one. It has no script.

**Symptom.** Every fetch that started at such a batch returned no entries. A snapshot takes a lagging replica past it, but a recovery's fetch of the kept tree cannot use one.

**Cause.** A comment said that `MaxFetchBytes` holds any batch. A batch has 1 MiB of requests, and each of its 8,192 entries can add 1,450 bytes of terms.

**Fix.** If no whole batch fits, the reply takes up to `MaxBatchBytes`, in the fragments that replicas of 717bba9d already accept.

**Cost.** None for other batches.

**Tests.** `statesync.TestFetchReturnsTheLongestBatch` and `encodings.TestEntriesOfAnyBatchFitInAFetch`.
