# Tests and checkers that were loosened after 846c52b0

**Found by** a review of the history of the tests, which listed 27. A model that wrote none of them ran each strict form against today's code, unless the table says "by reading".
Numbers 1 to 5, 16 and 27 were restored with the fixes of their bugs. Names omit `Test`.

## Checkers and workloads

| | Test or checker | Strict form today | Now |
|---|---|---|---|
| 3 | Chaos with agents: lifetime and skew | passes | 10 s, with the usual skew |
| 6 | Chaos `root-rotation`: every call of an agent excused for 5 s after `root retire` | The manual says that an instance of a retired root has no certificate, and so no JWT, until it renews. Two JWT calls failed so. | Only those two kinds of call are excused. DNS, Consul's API and endpoints are checked. |
| 6 | Chaos restarts of agents: 7 s excused, not 5 | passes, but an agent keeps the endpoints of ended jobs for 6 s by `docs/run.md` | 5 s. Only the absence of an endpoint has 7 s. |
| 7 | Large fleet: a repeated removal | Wrong, by reading: the first request can commit without a receipt. | Kept. The endpoint must still be present until the removal is sent. |
| 8 | Large fleet: answers with only lost endpoints | Wrong, by reading: a service keeps its last endpoints. | Kept. Such an answer still fails if it lacks a live instance. |
| 9 | History: name roots after 2,048 lapses at once | Not run. It never checked them, and no longer counts them as checked. | [Open](name-roots-after-a-backlog.md) |
| 10 | The simulated operator abandons liars | Wrong, by reading: two liars and a learner are three faults. | Kept. It applies only after 30 s without an honest quorum. |
| 11 | `checkVoter`: a promised member's cosignatures | Wrong, by reading: sending an earlier signature again signs nothing. | Only a size that the member had cosigned before its promise, not any that it had executed |
| 12 | `PartitionedMemberFetchesNoDroppedBranch` | fails: the member has the 60 kept entries, and no padding yet | Exactly the kept or the padded log, and the link, after each offer |
| 12 | `RestoreKeepsTheControlRecord`, 4 and 3 members at a time | refused: a change replaces at most 2 | Kept |
| 13 | Chaos `recovery-with-loss` | [Wrong](chaos-survivors-lag-at-the-loss.md), by reading | Kept. The load goes on during the wait, so the survivors can still lag when they are killed. |
| 14 | Soak: a paused original's address after its clone's death | Wrong only for an original with an incarnation of its own | Allowed only after an earlier clone |
| 15 | History: any certified RSA root | It had no stricter form. | A root issues nothing once its successor is activated or has issued. A first attempt wrongly required that of JWT keys, which sign while retiring. A scheduled retirement is still not modelled. |

## Limits and timing

| | Test | Strict form today | Now |
|---|---|---|---|
| 17 | `ResolverDoesNotHedgeTheUsualLatencyOfCongestedReplicas` | 1 hedge. The first slow reply could be a liar's, which `LiarsCannotHoldAResolverUnderALastingLoad` requires a resolver to leave. | At most 2 in the first 5 s, and none later |
| 18 | `SaturatedClusterGetsFewDialsFromAResolver` | 3 connections, by the same hedges | At most 3 dials, not 8, so none is replaced |
| 19 | `LiarsCannotHoldAResolverUnderALastingLoad` | **fails**: 1.35 s stale in one case | An [open bug](../names/refusals-end-a-slow-sync.md), with a test of its own |
| 20 | `CallNearItsDeadlineLeavesTheRelays...` | passes | Exactly one outcome in every case. With five declines it succeeds, and dials no replica that has declined. |
| 21 | `LoadedReplicasGetOneCopyOfTheQueuedRequests` | 5 optional attempts in 1 s, since a declined copy is repeated after the stated delay | 2 after 90 ms, at most 6 after 1 s, and 3 dials |
| 22 | The timeout that kills a chaos run | Not run. It checks no promise, and depends on the machine. | Kept |
| 23 | Slots, a skip without root, `chrome://` lines | By reading, none hides a fault: the skip fails in CI, and the page has no such source. | Kept |
| 24 | Kubernetes: an RSA root activates after 1 s | Wrong, by reading: it also waits for the end of the current certificates. | Kept. `state.RSARootActivatesAfterEveryAcknowledgementAndRetiresItsPredecessor` has the schedule. |
| 25 | Random recovery histories | passes | Shares are refreshed in 1 of 2 again, and each key rotates in 1 of 3, not 5. |
| 26 | `RefusalOfAForwardedRequestSaysSo` | passes | 1 s, plus the 3 s of `peers.SilenceTimeout` after a crash; it was 10 s |
| 26 | `test/audit`: `--accept-loss`, and a client without heartbeats | By reading: the earlier request file permitted a loss without a flag. Such a client's lost withdrawals are undone like a command's, as the runbook says. | Kept |
| | `DeclinedHedgesDoNotMissTheDeadline`, deleted | Replicas decline no hedge any more. | `HedgesAtLoadedReplicasDoNotMissTheDeadline` has its liars and its 20 seeds, with a load and dials. |

## Tests that changed after 717bba9d

| Test | Verdict | Now |
|---|---|---|
| The replacements of `QueuedRequestHasNoOptionalAttempt` | Idle replicas now get every copy on purpose, and exact counts assert it. | See 21 |
| `RelayReturnsSoonOnlyToAReplicaThatHasServedSomeOfItsBacklog` | 04ec2d7c dropped the fast drain. It was wrong only to expect the demotion of a replica that has served and holds nothing. | Both workloads |
| `IdleLeaderProposesUntilTheQueuedEndpointsAreUpdated` | As strict: it asserts that a backlog occurs. | Kept |
| `LateMembersCountAHostAfterTheirRestart` | Stricter than the known bug's test: more delays, and a relay that returns nothing. | Kept |
| `StalledCallsDialNoReplicaDuringABacklogOrAnOutage` | Looser: it waited until the outage was noticed, and had no bound on dials of the liars. | No wait. A correct replica may be dialled only in the outage's first 4 s, before it can know of it (seed 3 shows that), and each liar once in 5 s. A liar's own grant costs only that liar. |
| `SilentClusterGetsOneCallInEachRound` | Looser: 6 more calls at any time | Only before `Timeout` |
| The reconciler's model | Looser: a fallback member at any time | Only in the last rounds before a mark |
| `ListFollowsRevocationsAndExpiriesInEveryBlock` | As strict: an exact model of the new rule | Kept |
| `RaiseOfTheSkewBeforeACorrectionUndoesNoRevocation` | It forced a CRL by a second raise of the skew, which is the test's subject. | A revocation forces it. |
