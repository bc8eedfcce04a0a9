# One liar made the correct members prune retained entries after a recovery

**Found by** an independent tester of the fix for [members that waited for pruned entries](../recovery/history-recovery-awaits-pruned-entries.md). No release had it.

**Symptom.** After an admin recovery no correct member stored one bundle: it followed the head of the restored mirror, or it was damaged on the only correct survivor.
A liar announced a large `FirstIndex`, and all correct members deleted every earlier bundle, under a minute into a retention of 90 days.

**Cause.** `findUnavailableEnd` took one member's `FirstIndex` as proof of a pruning, and nothing checked the age of the entries.

**Fix.** That path also requires an `expiryProof`. The replica fetches its peers' oldest snapshot after the missing bundle, verifies it against its own log, and scans the entries after it.
At some committed seal, the snapshot must be older than the retention in force at that seal, and it must be that old by the local clock. A correct member prunes under the same condition.

**Options that lost.**
- The retention in the snapshot's own state, as `CheckRetention` uses it. If the admins raised it before the entries expired, a liar only has to wait.
- On paper, scanning without a snapshot. The missing entries may have raised the retention.

**Cost.** While such a bundle is missing, a replica asks for older snapshots with the usual backoff, and reads the log once after each, 16 MiB per job.
Raising the retention does not protect entries that had already expired, since a correct member may have pruned them.

**Test.** `sim.TestLyingSurvivorsCannotMakeMembersPruneRetainedEntries`.
