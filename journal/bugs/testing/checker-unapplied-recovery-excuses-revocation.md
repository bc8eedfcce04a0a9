# The history checker let an unapplied recovery revoke kept certificates

**Found by** a review of b3b8300.

**Symptom.** A history passed although a CRL listed a confirmed certificate that the final log holds, and the recovery that named its index had stalled or was never submitted.

**Cause.** b3b8300 excused the range of every RecordLoss without a truncation. 3ae688e required a signed recovery with that range, but not that it took effect.

**Fix.** The harness sets `applied` once the submission has succeeded and the participants serve again. Only such a recovery excuses a listed certificate.

**Limits.** The checker sees a revocation only in a CRL that a client has recorded. A RecordLoss of an unapplied recovery is no violation by itself, since it may be a vote
that opens no loss. No chaos scenario stalls a recovery.

**Test.** Four cases of `history.CheckFindsEachViolation`.
