# A withdrawal that a recovery had lost was not repeated

Found by an independent tester of restores.

## Symptom

A service that a reload had removed resolved again after the recovery, until its lease ended.

## Cause

Only open identities repeated their lost requests, and a withdrawal was forgotten at its commit.

## Fix

The client keeps the positions of its last 16,384 withdrawals, and repeats those that a verified recovery may have dropped. A later registration cancels one before it takes its sequence number, so no repetition can undo it. This is in the client and not the agent, so that Go programs gain it too.

A reading had found the same fault for `RotateHostKey`, which locked the client out. It is repeated first, so the client keeps the earlier key in memory. Neither outlives the process.

## Tests

`audit.ClientRepeatsALostWithdrawalAndKeyRotation` in `test/`
