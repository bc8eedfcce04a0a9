# A leader could split a clock jump into several steps of the log age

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

**Fix (state version 5).** A batch may have a `MaxAge`, beyond which its date adds no age. So a correct leader can always give a date and an age that a quorum accepts,
which the last failed attempt could not. It is an absolute age and not a step, since a leader does not know the result of the batches in its pipeline. It is absent unless it is needed,
so ordinary batches and compact proposals keep their encoding. A replay takes it from the seal. Each member keeps two bounds (`ordering/agebounds.go`):

- The **ceiling** rises with the monotonic clock, by 0.1% more for drift, and by each forward step of the member's own wall clock. Each vote cuts it to one `MaxAgeStep` above the highest age that the member has accepted. A member refuses a batch
  whose date or `MaxAge` can exceed it, and tries again every 2 ms. A leader stays 0.5 s below its own, and goes 1 s below when it has to state a `MaxAge`.
- The **floor** extrapolates the executed age at 7/8 of real time, up to one `MaxAgeStep`. A member refuses a `MaxAge` that is more than 2 s and a deadline below it. What a `MaxAge`
  withholds counts against the tolerance for the date of a ceremony's step, so the two do not add up.

**Safety.** A quorum has validated each batch in slot order, also one that a view change carries over. Let batch i be the first after a gap, with the age A before it. Its voters have cut their ceilings to A + `MaxAgeStep`.
The quorum of any later batch shares a correct member with them. That member's ceiling has since risen only with its monotonic clock, or to an age that was already decided. If it has restarted, or its own clock has jumped again,
it allows one further step. Before the raise no correct member votes for a `MaxAge`, which an earlier release would execute as the null batch.

**Liveness.** A member's floor never exceeds its ceiling. After `MaxAgeStep` without a vote every ceiling is a full step above the log, so the ceilings can refuse a correct leader for no longer than that.

**A variant that was built and failed** gave no credit for steps of the member's own clock. A series of jumps then added one step in all, so the members' renewal quotas did not refill while
their certificates expired. `sim.TestRenewalThroughTwentyLifetimes` and four tests of the repair failed. The former also failed while a backup retried only at its next tick, since correct leaders were then replaced for late decisions.
A leader that kept no margin from a full bucket did not help that test, and failed the setup of `sim.TestInterruptedRepair`, whose snapshots depend on exact ages.

**Variants that failed on paper.**

| Variant | Failure |
|---|---|
| A bucket that each executed batch drains | A member that fetches an hour of batches has an empty bucket, and refuses the next heartbeat. Hence only a vote cuts the ceiling. |
| Cut at each proposal, also a refused one | A member that returns from a partition loses its credit at the first proposal. |
| Cut to the executed age, and not the accepted one | Members that execute slowly after a cold restart keep lower ceilings than the leader, and delay every vote by that difference. |
| Refill the bucket when a decided age exceeds the ceiling | A liar passes the two lowest ceilings in turn, and gains a step each time. |
| Only complain about a low `MaxAge` | The next batch in the pipeline commits an expired acknowledgement of a ceremony. |

**Cost.** An outage adds 19 s, not 20. A batch with a `MaxAge` has no compact proposal. An auditor can no longer tell that a quorum has withheld age, as it never could for dates.
After a gap the buckets refill at 1 ms a second. For those hours, a leader whose clock alone jumps ahead by over a second, or that has restarted and is that far ahead of its predecessor, may be refused and replaced.
A member that votes for a proposal which has waited for over 20 s loses that credit too. It then votes late by about one commit's latency, which shrinks at the same rate, or once by up to a heartbeat in an idle cluster.
Those two costs are derived, not measured. State version 4 keeps the bug, since its logs must replay unchanged.

**Tests.** With the members' check removed, the first gains 68 and 77 s of age in 3 s, and the second up to 84 s in 8 s.

- `liar.TestLeaderCannotSplitAClockJumpIntoAgeSteps`
- `sim.TestOutageOrClockJumpAddsOneAgeStep`, with a view change, restarts and a cold restart
- `liar.TestLeaderCannotStopTheLogAge`
- `ordering.TestBackupBoundsTheAgeOfPipelinedBatchesAfterAnOutage`
- `state.TestMaxAgeLimitsTheStepOfABatchAndReplays`

They replace two expected failures of the state machine. The simulator's checker is unchanged.

**A second reader** found [a regression at the shortest lifetimes](leader-holds-the-age-at-short-lifetimes.md), and measured the cost in the simulator. Forty seeds of pauses, restarts, skews and jumps
had 337 view changes against 265 under version 4, and a slowest write of 2.6 s against 1.4. None stalled. Pauses, a cold restart and the upgrade held on real processes.
