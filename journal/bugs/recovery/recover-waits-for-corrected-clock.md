# A recovery waits for a clock offset that has been corrected

**Found by** an independent tester of the recovery's date.

**Symptom.** With `max_clock_skew` raised to 1 h, `septet recover` announced a wait of 50 minutes while all clocks were right.

**Cause.** The [wait for the latest seal time](dropped-branch-dated-after-recovery.md) grows with `max_clock_skew`, and has no override.

**Fix.** The command allows for at most the default `max_clock_skew` of 30 s, which limits its waits to two minutes in total.
It skips the last wait if a known head dates the recovery beyond that limit, since the clocks would not reach that date anyway.

| Option that was not built | Reason |
|---|---|
| A flag that skips the wait | The default would still prolong an outage by hours. |
| Ignore the clocks of abandoned members | One that runs can rejoin and lead. It now adds at most 30 s to each wait. |
| Skip the first wait too if `peak_seal_time` exceeds the limit | That time never decreases, so an old excursion can hide a dropped seal with a small lead. |

**Cost.** With a raised `max_clock_skew`, the date no longer separates the branches if a dropped seal is over a minute ahead or the next leader is
over 30 s behind. 17dd522 separated them in neither case. The known issue on entries that are dated ahead covers both,
and `cli.KnownBugRecoveryTimeIgnoresOffsetsWithinARaisedMaxClockSkew` shows them.

**Test.** `cli.RaisedMaxClockSkewDoesNotProlongARecovery`, which waited for 50 minutes without the fix. The tester's script recovers without a wait.

**Closed** by [recovery links](../../recovery-as-a-link.md). The command no longer waits for any clock. The tests above were deleted with the mechanism.
