# `recover` named no remedy for a member that forges heads

Found by an independent tester of recorded histories.

**Symptom.** Beside a member that ran `septet-fleet liar --behaviour forge-heads`, the command failed with only `get the head of r6` and the verification error.

**Cause.** The error did not mention `--abandon`. That flag already completed the recovery, also with two such members still running.

**Fix.** The error and the runbook name the flag and what it gives up.

**Rejected.** Skipping the member: a correct one also fails this call, by a timeout, and may hold the only copy of committed entries.
A liar can force `--abandon` anyway, by not replying.

**Test.** `cli.RecoveryAdvisesAbandoningAMemberWithAnInvalidHead`
