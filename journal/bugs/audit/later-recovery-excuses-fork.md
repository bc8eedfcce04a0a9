# A later recovery reduced a fork to a warning

Found by a reading of the fix for [a skip without a record](../recovery/epochs-mirror-lacks-skip-record.md). No release had it.

**Symptoms.** The epoch chain had a boundary that the log lacked, and the audit passed in two cases:
- The entries at that size were pruned, and the admins had later signed any recovery.
- Other keys than the admins' had signed the later recovery, and the source withheld a bundle before its tree for one pass.

**Causes.** A pruned entry counted as padding. A replay that stopped early fell back to the admins that the record names, and later passes omit a boundary that the replay has passed.

**Fix.** The auditor compares the hashes of the entries, which are never pruned, with those of padding. The pass is incomplete until the replay reaches
the record's tree, and the passed boundaries are kept with the unconfirmed heads.

**Limit.** If the record's tree is pruned and the admins are no longer those of the genesis, only the members' endorsements name its admins, and a new auditor only warns.
The entries that changed the admins are gone, and a snapshot holds only the current ones.

**Tests.** `LaterRecoveryExcusesNoPrunedFork`, `LaterRecoveryApprovesPrunedPadding` and `IncompletePassKeepsAnUnapprovedSkip` in `audit`
