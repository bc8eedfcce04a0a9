# A recovery makes workloads trust a retired root again

Found by an independent tester of root rotations. One member was down during `root retire`, and all seven then accepted
`recover --accept-loss` to an earlier mirror. The root returned to `bundle.pem`, and OpenSSL accepted its certificates again.

**Cause.** A member notices a dropped retirement only by its erased shares. The ceremony that erases them waits for every member.

| Option | Result |
|---|---|
| Store the log size of the retirement in the key directory, and refuse a recovery to a smaller tree | A prototype passed the script, and was discarded. If that mirror is the only backup, the cluster then needs a new genesis although its keys are intact. Without the refusal, a second `root retire` repairs it. A rotation also retires its root without any command, so an operator may not know that the mirror is too old. |
| Put the vote into the RecordLoss | Lost on paper. One RecordLoss can close a loss, and its author may be the member that was down. |
| More than f members vote to repeat the retirement | Chosen. |

**Fix.** Each member writes the latest retirement to `root-retirement` in its key directory before it cosigns that batch. After a loss that covers it,
the member submits a ReportLostRetirement, and f+1 equal reports end the rotation. A quorum has the mark, so f+1 correct members do. The report names
the new root's key, since both branches may use one root ID. It also covers a cancelled rotation, and a mirror from before the activation.

The reports follow the batch that closes the loss, whose bundle still has the root. So a member with the mark admits no request until its report has committed.

**Left open then.** State version 2 has no such operation, and its rules are fixed. Only the refusal above would work there.

Under version 3, members serve the bundle with the root until the one after the third report is signed, for 0.4 s in the simulator. The first guess was that only a member
that lacks the mark or lies does so. All seven did, since `RevocationCache.ServeQuery` requires only that a member votes. A refusal there was not built:
it would also have to cover the time before the loss is recorded, and would withhold the CRL for as long as a recovery stalls.

**Tests.** `sim.RecoveryRepeatsADroppedRetirement`, `state.LostRetirementIsRepeatedOnceACorrectMemberReportsIt`, and the expected failures `sim.KnownBugVersion2RecoveryTrustsARetiredRoot`
and `sim.KnownBugMembersServeARetiredRootUntilTheThirdReport`.

**Closed** by [recovery links](../../recovery-as-a-link.md). The link carries the latest roots under every state version (`sim.RecoveryKeepsTheRetirementOfARoot`). The tests above were deleted with the mechanism.
