# A leader can split a clock jump into several steps of the log age (open)

**Found by** the simulator, in 1 of 10,000 new seeds: `go run ./internal/testing/sim/sweep -first 1006240 -count 1` at a1978119.
It has not been shown on real processes.

**How it showed.** After 4.2 s and two forward jumps of all clocks, the log age was 12.6 s. The checker allows 12.2 s: the elapsed time,
`MaxAgeStep` for each jump, and twice `max_clock_skew` once. Both parameters were 2 s.

**Cause.** `MaxAgeStep` limits each batch, and not each jump. A trace of the seals showed that the first batch after each jump was dated 1.8 s
behind the clocks, and a later one up to 1.8 s ahead; a member had the behaviour `skew-time`. The backups must accept all those dates, and
each is a forward step. So a jump or an outage can add up to twice `max_clock_skew` beyond `MaxAgeStep`. The rule is the same in 17dd522.

**No rule of the state machine can fix it.** After a jump of 40 s, with the defaults, the backups must accept four batches at once that are dated 10, 20, 30 and 40 s
after the last one. An idle cluster has the same batches in 40 s of real time, and its age must advance by 40 s. Execution sees only the batches.
Each repetition of that jump gains 20 s more than the checker allows. A real outage gains nothing on real time: its steps add up to at most
its length and twice the skew, and the next outage must first absorb the same difference. It breaks only the limit of 20 s.

**Failed attempts.**

- Built: after a capped step, the next twice `max_clock_skew` add no age, up to the amount that was capped. An outage of an hour then added 20 s, but the jump of 40 s
  has no capped step, and still added 40 s. It also let a leader stop the age: one batch dated 28 s ahead left 8.4 s of age in the next 21 s, and all
  four cases of `sim.TestLogAgeAdvancesAfterABatchThatIsDatedAhead` failed. The validity of a key ceremony's acknowledgements rests on that age. It was undone.
- On paper: the backups refuse a date that is behind their clocks. A correct leader's clock may be that slow.
- On paper: the backups refuse a batch that adds more age than their own clocks have advanced. A liar can use up that credit and leave the time behind
  the clocks of two correct members. The next leader then needs a step that nobody accepts, and writes stop for up to 20 s.

**Left to try.** A batch states its step of the age apart from its date. Each backup bounds that step from above by a token bucket of size `MaxAgeStep`, which
its own clock fills, and from below as `checkDateLag` bounds the date. A correct leader can then always propose a date and a step that a quorum accepts.
That changes the encoding of a batch, and needs margins for a backup that has executed many batches at once. It was not built.

The checker is unchanged, since it states what docs/authorization.md promises. A sweep can therefore report this again.

**Tests.** `state.TestKnownBugLeaderSplitsAnOutageIntoSeveralAgeSteps` and `state.TestKnownBugLeaderDatesAClockJumpLikeHeartbeats` are expected failures.
A fix in the backups replaces both with tests in the simulator.
