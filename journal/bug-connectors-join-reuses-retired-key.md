# After a join with an unknown outcome, later joins presented a retired key

Found by an independent tester of the connectors.

## Symptom

Once that host was revoked, every `host join` exited with 3 until someone deleted `host.key`.

## Cause

Only a receipt created `host.key.enrolled`, and only a key with that marker was replaced. `host.key.next` was never replaced.

## Fix

Either key is also replaced if the cluster rejects it as retired. Lying replicas can choose the reason of a rejection, so a second call must
confirm that the key is not enrolled. They can thus still make such a join fail, but cannot have an enrolled key replaced.

## Cost

One more call in that case.

## Tests

`workloads.JoinReplacesARetiredKeyAfterAnUnknownOutcome`.
