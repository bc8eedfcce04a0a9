# A backfilling replica tried to sign the CRL at every commit

**Found by** a [run at full size](../../where-the-time-goes.md), which logged 3,416 warnings.

**Cause.** The signature fails at once while the replica lacks the CRL's entry, and the next commit started it again.

**Fix.** Since abe13df56 a failed signature is repeated after a second. That had no test.

**Test.** `TestFailedSignatureIsNotRepeatedAtEveryCommit`.
