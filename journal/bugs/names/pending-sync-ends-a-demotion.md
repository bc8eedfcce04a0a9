# A host stayed with a relay that dropped its heartbeats

**Found by.** An independent tester of overload, when `sim.TestHostsLeaveARelayThatWithholdsTheirRows` failed after an unrelated change. It failed on 6 of the seeds 1 to 24, and at 717bba9d on none. No release has the bug.

**How it showed.** A host demoted the relay in every round and never left it. So it sent each heartbeat to all members as datagrams, for as long as the relay lied. Sixteen real agents on loopback did not show it.

**Cause.** Since [the single fallback](../../fallback-design.md), a demotion keeps the relay's pending attempts. Any result ends a penalty, and a sync was pending at the end of each round, since both have fixed periods.

**Fix.** Only the result of an attempt that has started since the demotion ends the penalty. All 24 seeds pass.

**Cost.** None known.

**Test.** `calling.TestResultOfAnEarlierAttemptDoesNotEndADemotion`.
