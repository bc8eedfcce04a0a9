# A restarted Go identity preferred the initial bundle to that of its stored credential

**Found by** an independent tester of the roots.

**How it showed.** A program with `Stored` and no `StateFile` restarted during a rotation, and got the epoch chain but no CRL.
It refused a peer of the active root, although `Stored.Bundle` had that root.

**Cause.** `selectBundle` took the client's bundle whenever that had the leaf's issuer, which does not show which bundle is later.

**Fix.** It takes the bundle with the larger version. The credential's bundle also loses if an admin recovery may have dropped it,
or if a replica has supplied a CRL whose index is at least its version.

**Options that lost.** Taking the client's bundle after any fetch: one stale replica would remove the new root.

**Cost.** None.

**Tests.** `TestIdentityTrustsTheLaterBundle` and `TestIdentityDistrustsAStoredBundleThatARecoveryHasDropped` in `client`.
