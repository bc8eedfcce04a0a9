# Clock skew kept a client from repairing its chain after a recovery

**Found by** a sweep of recovery histories in the simulator (seeds 900764 and 900892).

**Symptom.** A client refused all lookups after a recovery, since its resolver kept a dropped head.

**Cause.** It had a dropped link, and took the recovered log's next link before the recovery record. That link retired the endorsing keys.
[`SwitchBranch`](recovery-reused-epoch-numbers.md) then compares each link's time, from a leader's clock, with the recovery's, from the median clock.
Permitted skew misleads it in both directions. In seed 900764 a recovered link was dated 417 ms before the recovery, and in seed 900892 the dropped one 1,246 ms after it.

**Fix.** If the times refuse the repair, the client asks the replica for a consistency proof from the record's link to its own latest link.
The proof identifies the branch without clocks, and the repaired chain keeps the latest link.
A tolerance on the times was rejected, since the record of a superseded recovery could then replace the link of the later one.

**Cost.** One more call to a replica, only after a refused repair.

**Tests.** `client.ClientRepairsAChainDespiteClockSkew`, `verify.SwitchBranchRefusesASupersededRecord`.

**Left open then.** `septet recover` [waits out permitted skew](dropped-branch-dated-after-recovery.md) of up to 30 s in both directions. Two cases remain.

- After the clocks were set back, or with a larger skew, a dropped link may be dated after the recovery. Times alone identify one of a later epoch than the record's,
  because a replica's failure to supply a proof shows nothing (`verify.KnownBugDroppedLinkDatedAfterTheRecoveryIsNotReplaced`).
- A lying leader, or one that is over 30 s behind, can backdate the recovered links by `max_clock_skew`. An empty replica repairs its chain without proofs, and relays serve none.
  In `sim.KnownBugBackdatedLinksKeepAnEmptyReplicaOnADroppedLink` the replica serves, but keeps the dropped link.
  A client of a relay had the same fault, until [generations replaced the dates](../../hosts-after-a-recovery.md) (`client.ClientOfARelayLeavesADroppedBranch`).
  Omitting the condition on the latest link's time was rejected, since retired keys could then forge a record with a future date.
  A fixed wait of `max_clock_skew` before the submission would close this case, and was not built since it lengthens every such outage.

**Closed** by [recovery links](../../recovery-as-a-link.md). Every holder of a chain prefers the higher generation, whatever the dates (`sim.HigherGenerationReplacesAWithheldLink`). The tests above were deleted with the mechanism.
