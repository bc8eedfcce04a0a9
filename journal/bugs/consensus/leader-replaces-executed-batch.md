# A faulty leader or a view change replaced a batch that only logs held

**Found by** a review of [the first fix](../recovery/recovery-drops-executed-batch.md), and shown in the simulator.

**Symptom.** One member had executed a batch that no WAL held, and the recovery abandoned nobody. A leader that announced the same slot had
another batch decided. So did a survivor with a certificate for the next slot only, since its view change left the null batch there. The holder stopped.

**Cause.** A backup checked only that the leader announced the slot, and checked no batch of a new view.

**Fix.** Members announce the proposer of each uncommitted batch, and during a recovery its digest. A backup that lacks a slot prepares a batch for it
only if all holders agree, or more than f do. Of a carried-over batch it compares the proposer, since a log omits refused requests.
No member can tell which of two holders lies, so the recovery then waits, status names the holders, and the admins abandon one side.

The first version prepared the carried-over slots above a refused one. Every member then had the survivor's certificate, and abandoning it did not help.

| Option that lost | Reason |
|---|---|
| Wait for the holders' prepare votes | A learner abstains unless the new view holds its view change. |
| Announce the root of the log | A leader can copy it and propose another batch. |

**Cost.** An announcement has one member ID for each uncommitted batch, and up to 8 KiB of digests during a recovery.
A survivor and a holder that contradict each other, and a second holder that stops, now stall a recovery until one is abandoned.

**Tests.** `sim.FaultyLeaderCannotReplaceABatchThatNoWALHolds`, `sim.ViewChangeCannotReplaceABatchThatNoWALHolds`.
