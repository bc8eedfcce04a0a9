# Removing the code for programs of state version 3

**Problem.** About 2,200 lines served only the programs of 846c52b0, or a cluster that still ran at state version 3 or lower: a second
failure detector, a second mode of the host's reconciler, a second CRL patch, and their liars. That mode had an open bug, in which an agent
lost a pending withdrawal when it stopped. It was also the only mode that the agent's and the client's tests ran, since `mockcluster` had no incarnations.

**Decision.** Replicas and relays refuse those programs at every state version. Stored data still opens, so every replayed rule stays, and so do the
readers of earlier key files and recovery records.

## A cluster that opens at state version 1 to 3

| Option | Result |
|---|---|
| Raise the version at the first start | The admins decide on a raise, and it cannot be undone. |
| Refuse every call but the raise | Certificates would expire, and lookups fail, while the admins collect signatures. |
| Register endpoints without heartbeats | Nothing would withdraw them, and the reconciler would keep a mode without a listing. |
| **Send the same requests as at any version** | Chosen. The state refuses the incarnation and names the version. The reconciler already handles that refusal: it reports it, renews certificates without an endpoint, and retries. |

No member proposes a `MarkHostsDown`, so no live host is marked. `sim.TestEndpointsStayAsTheyAreUntilStateVersions1To3AreRaised` runs each version.

**Cost.** An endpoint of an earlier program whose host never returns stays until its lease ends, where the deleted detector took 30 s. Marking all such endpoints
at the raise would remove those of every live host until its agent has retried. Version 1 issues no certificate before the raise, since a request now always accepts terms.

The scripts `restore-old-tokens` and `restore-unmonitored-after-upgrade` used hosts at state version 2, so their steps are now refused. Copies that first raise the version to 5 hold.

## What stays, and why

| Code | Reason |
|---|---|
| `names/heartbeats_v4.go` | A host of 717bba9d sends heartbeats in its syncs for a time after the raise to version 4, and that release's relays and replicas forward those of any host. If new replicas refused them, one host could fail the rounds of an old relay. They are opaque now. A new replica attests to them and never votes, so a mark by old replicas still needs one that has received them. |
| `peermsg.LivenessV3` | Replicas of 717bba9d send it. It is ignored. |
| The version checks of `names/sections.go`, and the CRL's poll | Without them a lookup or a CRL at version 1 to 3 would be wrong. |
| No shared signature at version 1 | The simulator's recoveries from version 1 issue certificates without terms. Seed 7178 of `sweep -recovery` failed without the check. |
| The replica's waits for an activation before version 3 | A pending membership change must end before the raise. |

## Deleted and changed tests

Names omit `Test`.

| Tests | Reason |
|---|---|
| All of `livenessv3`: `BenchmarkRecordHeartbeat`, `FuzzAlteredHeartbeatIsIgnored`, `FirstHeartbeatOfAnAgentCountsFromItsCreation`, `HeartbeatCountsOnlyForItsAuthenticatedSender`, `HeartbeatWithASenderIDAsItsHostIsIgnored`, `HeartbeatWithHostFlagCountsForItsSenderAndItsHost`, `HostThatSyncsEvery15SecondsIsNeverSilent`, `HostThatSyncsEvery15SecondsIsNotSilentAfterAnOutage`, `IsolationEndsIfAFewHostsAreHeardForLong`, `LiarKeepsNoDeadHostAfterAnOutage`, `OnlyValidHeartbeatsCountImmediatelyAfterARotation`, `RotationAcceptsThePreviousKeyAndNoForgedHeartbeat`, `UndatedHeartbeatCountsOnlyAfterAnOutageAndDelaysNoDatedOne`, `WithheldHeartbeatCountsFromItsCreationInAnIdleCluster` with its mutant, and its tests of polls and deadlines | The package is deleted. |
| The cases of version 3 in `sim/deadhost_test.go` | They ran that detector. The cases of the latest version are unchanged. |
| `pki`: `PatchRestoresAnyRevocationList`, `PatchLengthFollowsTheChange`, `FuzzPatchRevocationList`; `sim.ProgramOfStateVersion3GetsAPatchToTheListThatItNamesByHash` | The patch and its call are deleted. |
| `reconcile`: `Version3HostClearsItsMarkAndMovesToAnIncarnation`, `IdleVersion3HostNoticesTheRaise`; `client`: `ProgramSendsHeartbeatsAndClearsItsMarkUnderStateVersion3`, `CallAtTheSenderLimitSendsOneRequest` | No program has a sender any more. |
| `sim.EndpointsSurviveTheRaiseToVersion4AndDeadOnesLeave` | The test above replaces it. It is weaker for dead hosts, by the cost above. |
| `names.ServerAnswersTheHedgesAndReducedSyncsOfStateVersion3` | Those flags are reserved now. |
| `names.HeartbeatsReachTheMembersDirectlyAndThroughARelay` | `SyncWithAHeartbeatIsAnsweredDirectlyAndThroughARelay` replaces it. It and the two other tests of that file build the syncs of 717bba9d themselves, so the two cases in which a host rejects a reply are gone. |
| `StateVersion4RefusesEarlierPrograms`, `AgentRegistersAgainWhenStateVersion1Ends` | `ProgramsOfStateVersion3AreRefused` and `AgentRegistersWhenStateVersion1IsRaised` assert the new behaviour. |
| `sim.NamesConvergeAfterARecoveryHasLostIncarnations`, `workloads.Roots` | The first keeps version 4 in place of 3. The second raises its genesis of version 1 before it starts an agent with services. |
| `audit.ClientsResumeAfterARestoreFromALaggingMirror` | Its mirrors keep versions 2 and 3, and the lost entries now start with the raise to 4, which its agent needs. |
| The case of version 2 in the agent's test of a superseded CRL | The delivery no longer reads the version. |
| The tests on `mockcluster` | They run at the latest version. `RejectionIsUnknownWhileAReplicaMayHaveForwardedTheRequest` and `ApplyContinuesAfterARejectionWithAnUnknownOutcome` set version 4, the last that cancels no request. |
