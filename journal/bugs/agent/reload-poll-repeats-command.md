# A failed poll of the pid file repeated reload_command

Found by an independent tester of the agent's reloads.

## Symptom

With a reused ID in a stale pid file, the agent was unready and ran `reload_command` without a write.

## Cause

The error of a poll counted as a failed reload.

## Fix

It is logged, and leaves only the signal pending.

## Cost

Such an error makes the agent unready only at the next delivery.

## Tests

`agent.FailedPollOfThePIDFileRepeatsNoCommand`.

**Later.** This mechanism and its tests were removed, when [the agent stopped guessing](../../agent-refusals.md).
