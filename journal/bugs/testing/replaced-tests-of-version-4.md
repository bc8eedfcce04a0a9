# State version 4 removed or renamed 240 tests

**Problem.** Recovery, endpoint ownership, the client's core and much of the agent were replaced after 846c52b0. A fault test may only be replaced by one as strict,
so a model that wrote none of the changes compared 846c52b0 with 93258e43.

**Method and its limits.** The comparison is by reading only: no test or mutant was run. It covers the diffs of most changed tests and of the simulator's and the history's checkers.
Most removed tests were matched by name and by the [table of replacements](../../recovery-tests.md#replaced-tests), not by their bodies. That table names 99 of the
simulator's 100 removed tests, and each replacement exists. The other is the clone's, below. Names omit `Test`.

## Weaker, and open

| What | Missing check | Remedy |
|---|---|---|
| The history's `verifyRoot` | [Fixed](name-roots-after-a-backlog.md) for queued updates. After more than 2,048 lapses at once, later name roots are still not compared, and no longer count as checked. | Give lapses a budget of their own. |

## Weaker, and since restored

- `mockcluster` had no incarnations, so the tests of the agent and the client ran at state versions 1 to 3. They [now run at the latest](../../removing-state-version-3.md).
- The history's `checkLostSerials` was off in a run that replaces the root. It exempts only the serial numbers before that recovery.
- No test gave `recover --receipt` a pipe. One in `test/audit/loss_test.go` does.
- Three tests of aliases and sections had lost the host marks of version 3, and `ClientsResumeAfterARestoreFromALaggingMirror` its cases of version 2.

## Changed, and accepted

| Test | Verdict |
|---|---|
| `sim.RefusalOfAForwardedRequestSaysSo` | Its assertions and its own limit of 10 s are unchanged. The helper's 1 s also bounded the refusal, by accident, and that bound is gone. The test's subject is the refusal's content. |
| `sim.SlotsBehindABoundaryAreProposedAgain` | As strict. Up to 10 more rotations produce the case, and it still fails without one. |
| `test/chaos_test.go` | Seeds, scenarios and the checker's limits are unchanged. The timeout that kills a run is 2 to 5 times as long, and a run takes more slots on a small machine. Neither checks a promise. |
| [The chaos run's survivors](chaos-survivors-lag-at-the-loss.md) | The earlier scenario was wrong. The checker is unchanged, and the additional receipt binds the recovery further. Lost writes still follow the wait. |
| The Chromium console | Only lines with a `chrome://` source are ignored, which the status page cannot have. |
| `test/audit/redo_test.go`, `loss_test.go` | The client now owns its endpoints, and repeats its own lost registration, whose address is asserted. These no longer cover a client without heartbeats. The comparison of two mirrors is stricter: it permits no evidence. |
| `test/audit/lostepochs_test.go` | Stricter: the independent verifier checks three receipts. |
| `test/audit/backup_test.go`, `storage_test.go` | They add `--accept-loss`, so they no longer show that a complete mirror needs no flag. `StoredMirrorsRestoreTheirClusters` shows that. The checks of the receipts are unchanged. |
| `DroppedBundleStaysInForceUntilTheRecoveredLogPublishesOne` | Its predecessor also expected one root only after the recovered log's CRL. The new one adds a restart before that. |
| `sim/deadhost_test.go` | The limits are unchanged, and all but the test of nine members run under versions 3 and 4. |
| The simulator's checker | Stricter: no suspension of the invariants, no exemption for batches that are carried over, and checks of promises and control records. Its random histories keep their seeds and add faults, but refresh the shares in the dropped branch half as often. |

## Known issues

Of the 33, 8 remain and 25 lines were removed. Five of those ended by a change of the promise, so their tests assert the new behaviour and not the one that the issue asked for.

| Issue | Now | Test |
|---|---|---|
| Mismatched `cert.pem` and `key.pem` | Unchanged, and a limit of the trust model | `ReaderOfAResolvedGenerationGetsOnePairAcrossARenewal` checks only the remedy |
| A clone takes the original's endpoints | It still hides them while it runs. They return after it. | `OriginalResolvesAgainAfterItsCloneDies`, `Incarnations/OriginalKeepsItsEndpointsAfterAClone` |
| A rejected instance that is moved first blocks a caller's SVIDs | That is the rule, also without an outage | `DefaultSVIDFollowsOnlyTheOrderOfTheConfiguration` |
| The Workload API omits a long CRL | It refuses the call unless `omit_crl` is set | `BundlesResponseHasTheWholeRevocationListOrIsRefused` |
| A starting server misses `reload_signal` | The option is removed | `StartingServerGetsTheFilesThatItHasMissed`, for `reload_command` |

`ReloadFollowsSwappedLinkTargetsWithoutAQuorum` ended likewise: its replacement needs a quorum, as the changelog implies.

The other 20:

| Issue | Test |
|---|---|
| A long loss leaves certificates valid | `LongLossEndsEveryLostCertificateByReplacingTheRoot` |
| A dropped CRL counts as the latest | `DroppedRevocationListIsNotTheLatestWithoutAnAnnouncement` |
| Postdated lost entries; backdated links | `DroppedBranchDisturbsNobody`, `ClientOfARelayLeavesADroppedBranch` |
| A stalled recovery blocks its replacement | `ReturnedEntriesReplaceAnIncompleteLoss` |
| A second loss before the endorsements | `RepeatedRestoresKeepEveryRecovery` |
| A retired root returns, under versions 2 and 3 | `RecoveryKeepsTheRetirementOfARoot` |
| An audit reports a loss as a fork | `MirrorWithoutItsRecoveriesFileProvesNoFork` |
| An agent keeps a dead program's endpoint | `AgentDoesNotKeepTheEndpointOfADeadProgram` |
| Two issues at 1,024 processes | `HostAtTheLimitOfProcessesIsRefusedUntilOneIsMarked`, `CallAtTheSenderLimitSendsOneRequest` |
| Unverified heartbeats after a rotation | `ForgedRowNeverCountsAfterARotationInALargeFleet` |
| A replaced endpoint returns late | `ReplacedAddressReturnsWhenItsReplacementEnds` |
| An agent repeats a lost address late | `AgentRepeatsChangesThatWereLostWithAnEpoch` |
| A host keeps a root pending | `HostDoesNotPostponeTheActivationUnderVersion4` |
| Two instances share a directory | `SharedDirectoryWithoutACertificateGoesToNeitherInstance` |
| A forgotten rejection changes the default SVID | `RejectedFirstInstanceNeverYieldsTheDefaultSVID` |
| A false conflict of `host join` | `EnrollWithADroppedHeadReportsNoConflict` |
| A member ID is reused | `RestoreReusesNoMemberID` |

## Names

A text search found no removed test's name outside the journal. Each of the 76 mutants quotes a line that occurs once, and its pattern matches a top-level test of its package.
