# A key rotation failed a mirror or an audit while two members were silent

**Found by** an independent tester of the recovery's fixes, with `restore7-rotation-fails-mirror-with-two-silent`.

**Symptom.** With two members paused, `log mirror` exited with 4 if a third rotated its signing key during the run.

**Cause.** `FindLogEnd` waited its whole timeout for the silent members, so it made one attempt. It then opened a head of a later epoch, in which the
attestation of the rotated key was invalid, and four remained. The auditor uses the same function.

**Fix.** A member that has timed out is not asked again in that search. If the epoch has changed or a member has timed out, and the others can still form a quorum, the search
gets a new timeout. That happens at most f times, since each liar can answer at first and stall later.

| Rejected | Why |
|---|---|
| Asking all members again | It waits for the silent ones again, and the next rotation can fall in that wait. |
| Checking the attestations in the earlier epoch | Those from before and after a rotation are valid in different epochs. |

**Cost.** A search that fails can take three times as long. With three silent members it takes one timeout, as before.

**Test.** `logclient.Client/LogEndFollowsAKeyRotation`
