# A leader can split a clock jump into several steps of the log age (open)

**Found by** the simulator, in 1 of 10,000 new seeds: `go run ./internal/testing/sim/sweep -first 1006240 -count 1` at a1978119.
It has not been shown on real processes.

**How it showed.** After 4.2 s and two forward jumps of all clocks, the log age was 12.6 s. The checker allows 12.2 s: the elapsed time,
`MaxAgeStep` for each jump, and twice `max_clock_skew` once. Both parameters were 2 s.

**Cause.** `MaxAgeStep` limits each batch, and not each jump. A trace of the seals showed that the first batch after each jump was dated 1.8 s
behind the clocks, and a later one up to 1.8 s ahead; a member had the behaviour `skew-time`. The backups must accept all those dates, and
each is a forward step. So a jump or an outage can add up to twice `max_clock_skew` beyond `MaxAgeStep`. The rule is the same in 17dd522.

**Not fixed.** I built neither option:

- After a capped step, let the next twice `max_clock_skew` add no age. The age would then stand still for a minute after every outage,
  so tokens and requests would stay valid for longer than they say. Expiring early is the safer error.
- Have the backups refuse a date that is behind their clocks. A correct leader's clock may be that slow.

The checker is unchanged, since it states what docs/authorization.md promises. A sweep can therefore report this again.

**Test.** `state.TestKnownBugLeaderSplitsAnOutageIntoSeveralAgeSteps` is an expected failure.
