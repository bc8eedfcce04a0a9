# After a join with an unknown outcome, later joins presented a retired key

Found by an independent tester of the connectors.

## Symptom

Once that host was revoked, every `host join` exited with 3 until someone deleted `host.key`.

## Cause

Only a receipt created `host.key.enrolled`, and only a key with that marker was replaced. `host.key.next` was never replaced.

## Fix

Either key is also replaced if the cluster rejects it as retired. Lying replicas can choose the reason of a rejection, so a second call must
confirm that the key is not enrolled.

A review found that liars could still make every such join fail: by giving another reason, by claiming to have forwarded the request, or by serving
the second call. Now the reason of any one refusing member counts, also with an unknown outcome, and the second call needs f+1 equal results.

## Cost

One more call in that case, to at least f+1 members. `RejectedError` has the new field `Reasons`.

## Tests

`workloads.JoinReplacesARetiredKeyAfterAnUnknownOutcome`, `cli.TwoLiarsDoNotDecideWhetherAJoinReplacesTheKey`.
