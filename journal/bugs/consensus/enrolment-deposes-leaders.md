# An enrolment storm deposed correct leaders

**Found by** runs of the large fleet. 717bba9d lost two leaders in each of three enrolments of six.

**Cause.** Enrolments share no signatures, so a request waits for its verification at the leader and again at each member. The deadline counted neither.
In a trace at the full size, a slot took about 430 ms from its proposal to its decision, of which distance explains 105. The oldest request reached 0.97 to 1.04 of the deadline at three members, which only the budget absorbed.

**Fix.** Unless the load is light, both deadlines include twice the member's own slowest recent verification of a proposal, of up to 250 ms. A batch that is mostly waste cancels that.
A fixed allowance for any backlog was rejected. A lying leader could hold each request for that long, and the entry windows collapse above a latency of about 0.7 s.

With `septet-fleet large --hosts 50000 --instances 50000 --replica-cpus 0-7 steady`, alternating on a 32-core AMD EPYC VM, one run in four replaced leaders before, and none of four had a complaint after.
That is too few to prove a gain. The simulator does not show the bug, since its relays admit 10,000 hosts over 9 s.

**Cost.** Under load a leader that stalls is replaced up to 0.5 s later, or 1 s with the budget, unless it is silent for 500 ms. Both take a verification of 250 ms.

**Test.** `leadermonitor.TestOwnVerificationExcusesTheLeaderOnlyUnderLoad`.
