# A damaged copy of the epoch chain stayed damaged

**Found by** the test that lists every stored file. No release had the bug.

**Symptom.** A flipped bit in the key directory's `chain` remained until that member's next rotation, and showed only in a restore.

**Cause.** [The copy](../recovery/known-k10-mirror-before-rotation.md) was written at a rotation and read only by a restored learner.

**Fix.** A member verifies it at each start, and rewrites it from its data directory. The cost is one more verification of the chain.
`peak-lifetime` likewise kept a flipped bit that each read corrected, so each start rewrites it.

**Test.** `audit.FlippedBitInEachStoredFileIsRepaired`, which now also damages `chain` and `peak-lifetime` in the key directory.
