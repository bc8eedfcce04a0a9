# A revocation changed a caller's default SVID until the renewal

**Found by** an independent tester of the Workload API.

**How it showed.** The certificate of a caller's first instance was revoked with `--keep-instance` while the agent was stopped.
The first response after the start had the second instance as its default.

**Cause.** `getWorkloadState` did not treat a revoked certificate as pending, and the CRL arrives before the renewal that it starts.
A running agent had the same interval.

**Fix.** One rule: an instance whose certificate is missing, is revoked or expired before the start is pending until the cluster issues
one or rejects the instance. A recorded rejection survives a reload, and the next certificate clears it. An instance that a reload adds
keeps its 3 s timeout.

**Cost.** A revocation of the first certificate ends the caller's streams with `PermissionDenied`, which clients retry. If the quorum is
lost before the renewal, or the agent restarts without one, the caller gets no SVID until the quorum returns or a reload removes that instance.

**Test.** `TestRevokedDefaultSVIDIsPendingUntilRenewal` and the two tests after it in `internal/agent`.
