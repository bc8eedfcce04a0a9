# A flood of absent names evicted records in use

**Found by.** An independent tester of the name service.

**How it showed.** At 30,000 unique absent names a second, half of the queries for an unhealthy instance or a large service gave SERVFAIL.

**Cause.** Those answers also need an absent record: the instance among the members, the local section, or the list of dual-stack services.
The cache ranked it with the flood's records.

**Fix.** Such a record now has the rank of a present one. Of the other absent records, a full cache first evicts those that were not used
again 800 ms or more after their addition.

**Options that lost.** The rule on reuse alone is not enough: a flood fills the cache in 0.4 s, before a new name is used again.

**Test.** `TestFloodOfMissesKeepsTheAbsentRecordsInUse`.
