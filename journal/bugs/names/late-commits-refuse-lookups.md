# A commit delay of over a second refused every lookup

**Found by.** The loss of a region at the full size refused 1% of the lookups, with "1 members attested the head within 1s, expected 5".

**How it showed.** Five members were left, and the busiest executed the marks of 333,000 endpoints over a second after the others. A quorum ran throughout.

**Cause.** A round completes once the replica has committed the heads that the others have cosigned. It was refused after a second, and the next nonce got larger sizes again, so no round completed until the lag had ended.

**Fix.** A round to which a quorum has responded waits for 2.5 s.

**What remains.** A resolver has one sync in flight, and so has its relay. Behind a relay, a lasting commit delay of over 1.2 s sends resolvers to the replicas, which serve them up to 2.4 s.

**Test.** `TestLateCommitsRefuseNoLookup` in `internal/names`.
