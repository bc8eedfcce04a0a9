# A commit delay of over a second refused every lookup

**Found by.** The loss of a region at the full size refused 1% of the lookups, with "1 members attested the head within 1s, expected 5".

**How it showed.** Five members were left, and the busiest executed the marks of 333,000 endpoints over a second after the others. A quorum ran throughout.

**Cause.** A round completes once the replica has committed the heads that the others have cosigned. It was refused after a second, and the next nonce got larger sizes again, so no round completed until the lag had ended.

**Fix.** A round to which a quorum has responded waits for 2.5 s.

**Behind a relay.** A resolver has one sync in flight, and so has its relay. A sync that arrived during a round waited for two, so a lasting delay of over 1.2 s refused lookups.
After a round of a second the relay now pauses for 200 to 300 ms, so that the resolvers that it has just answered join the next. It has the waiting ones send new nonces, with the refusal
after which every resolver repeats its sync. Each sync then takes one round, and the pause.

**What remains.** The first slow round still makes some syncs wait for two. If the delay jumps from nothing to about 2 s, those resolvers refuse lookups once, for under half a second, unless a replica serves them.
Ending that takes overlapping rounds at the relay, which were not built. `TestKnownBugSuddenCommitDelayRefusesLookupsOnceBehindARelay` shows it.

**Tests.** `TestLateCommitsRefuseNoLookup` and `TestLateCommitsRefuseNoLookupBehindARelay` in `internal/names`.
