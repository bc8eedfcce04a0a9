# A revoked workload got no CRL after its agent had restarted

**Found by** a developer who checked a lead on `FetchX509Bundles` for a revoked caller.

**How it showed.** In a unit test, an instance without a credential got `Unavailable`, although the agent held a CRL from a replica.
That is the state of a revoked instance without files after a restart. The manual also claimed `PermissionDenied` for a revoked caller,
which only `FetchX509SVID` returns.

**Cause.** The response took its trust domain from the credential.

**Fix.** A CRL from a replica suffices. The manual describes the two calls separately.

**Options that lost.** Denying the call: the roots and CRLs are public, and the workload would go on accepting revoked peers.

**Cost.** None.

**Test.** `TestRevokedCallerGetsTheBundleAndItsRevocationList` in `internal/agent/workloadapi`.
