# A leader can hold the log age if certificates last about 10 s (open)

**Found by** an independent tester of [the bounds of the log age](log-age-after-a-clock-jump.md), whose `MaxAge` caused it. It needs state version 5.

**How it showed.** In the simulator, a leader that stated the committed age as each batch's `MaxAge` added no age in 60 s, and was not replaced. Leases and tokens then never end.
That was at a certificate lifetime of 10 s, the minimum. At 11, 12, 15 and 30 s and at one hour the age advanced.

**Cause.** A member refuses a `MaxAge` that is more than 2 s and the leader's deadline below its floor. The floor ends one `MaxAgeStep` above the executed age, and that step is a fifth of the lifetime.
So the bug needs a lifetime of at most 10 s and five deadlines. The liar `stop-age` states 1 ms, which is far below any floor, and so missed it.

**Not fixed.** The permitted lag would have to be less than the step. That may refuse correct leaders at such lifetimes, which is not tested.

**Test.** `TestKnownBugLeaderCanHoldTheLogAgeAtTheShortestLifetime`.
