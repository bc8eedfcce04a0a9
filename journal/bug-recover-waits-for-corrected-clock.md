# A recovery waits for a clock offset that has been corrected

**Found by** an independent tester of the recovery's date.

**Symptom.** With `max_clock_skew` raised to 1 h, `septet recover` announced a wait of 50 minutes while all clocks were right.

**Cause.** The [wait for the latest seal time](bug-dropped-branch-dated-after-recovery.md) grows with `max_clock_skew`, and has no override.

**Fix.** None yet. [The note](../test/knownbugs/recover-waits-for-corrected-clock.md) has a possible one.

**Test.** `test/knownbugs/recover-waits-for-corrected-clock.py`, an expected failure.
