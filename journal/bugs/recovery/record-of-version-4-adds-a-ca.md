# Under state version 4, the control record of a loss could add a CA

**Found by** reading, as a remainder of [the hidden extra root](request-hides-extra-root.md). It was shown on `state.CheckControl`, not on running processes.

**Symptom.** Members accepted a record of state version 4 that had an extra root, or another certificate for one of the cluster's own roots. Only the admins' reading of the request stood against it.

**Cause.** Before version 5 no report proves the record of a loss. The key state had the fields of version 5 whatever its version, and nothing compared a root's certificate with its shared key.
717bba9d has the second fault only.

**Fix.** A signer refuses those fields before version 5, and requires that each trusted root certifies a key of the sharing, whose shares it holds. Replay is unchanged.

**What remains.** Such a record can still have other parameters, a pending membership change or a CRL URL that no log has had. The request prints them, and version 5 ends this.

**Test.** `state.TestControlRecordOfVersion4CannotAddAnAuthority`.
