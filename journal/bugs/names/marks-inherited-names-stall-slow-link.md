# The fallback's names made a host with a slow link stale again

**Found by** an independent tester of [44d7c1f](hosts-fresh-sync-evicts-stale-names.md), which caused it.

**Symptom.** At 4 kB/s, an agent became fresh after an outage, and then refused all fresh lookups for several seconds.

**Cause.** Each refresh added 16 of the fallback's names, whatever their length. With 48 endpoints each, the reply took about 5 s, so the view expired.

**Fix.** The inherited names of one refresh also have at most 96 leaves in total, as the fallback's records count them. A larger name is the only one of its refresh.

**Cost.** Large services take longer to transfer, also on a fast link: 13 s for 32 services of 48 endpoints, instead of 2 s.
That widens the window of `names.KnownBugShortQuorumEvictsNamesOfTheFallback` for them.

**Test.** `names.RefreshInheritsABoundedEndpointCount`.
