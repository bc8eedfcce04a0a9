# A lookup of two absent records never ended

**Found by.** An independent tester of the name service.

**How it showed.** With a full cache, a busy log and a round trip of 20 to 40 ms, DNS queries for an absent instance had no response within
5 s.

**Cause.** `LookUpBoth` repeated both lookups until their heads were equal. A full cache evicted absent records first, so the sync that
added one evicted the other and brought a new head.

**Fix.** A sync never evicts the complement (members or withdrawn) of a query that it adds. `LookUpBoth` gives up with `ErrOverloaded` after
four rounds, whatever evicts its records.

**Options that lost.** Reserving part of the cache for absent records would let a flood displace present ones. Fetching both records in the
first sync would double the selectors of every present instance.

**Test.** `TestLookupOfTwoAbsentRecordsEndsWithAFullCacheAndABusyLog` and `TestLookupOfTwoRecordsIsRefusedIfTheirHeadsNeverMatch`.
