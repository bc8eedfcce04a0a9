# A long loss leaves certificates valid

**Found by** a review of [the padding after a loss](padding-after-a-loss.md). It is **open**. Retiring the root ends it.

Only the last 131,072 dropped indexes are revoked (`state.KnownBugLongLossLeavesItsFirstSerialsUnrevoked`).

A draft removed the bound, and revoked every index in that test. But 324,000 lost entries, which is one lifetime at 15 certificates a second,
gave a CRL of 7.1 MB. The Workload API omits that, so its workloads would get no revocation at all. 800,000 gave 17.6 MB, which exceeds a replica's
largest reply. A fix needs another issuer or a partitioned CRL.
