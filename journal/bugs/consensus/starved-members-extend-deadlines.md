# Two liars extended every deadline by starving two members

**Found by** a developer's reading of the leader monitor. The behaviours `pad-some-batches` and `starve-payloads` of the liar show it.

**Symptom.** In the simulator, with sites 20 ms apart, the leader delayed every proposal by 140 ms and was never replaced. The median was 216 ms and p99 372, against a bound of 158.

**Cause.** Three times a second the leader proposed a batch too long to relay, and sent it to three correct members. The liars withheld their cosignatures, so the head waited for the other two, and that wait counts five times in each deadline.
Those two asked the peer that had last supplied a payload. A liar became that peer by one reply that nobody had asked for, and then answered just before the retry.
The earlier liars had missed this: they repeated a request, which draws a complaint, or were slow before the deadlines had grown.

**Fix.** A member remembers the slowest recent answer of each holder, with a time constant of 5 minutes, and asks the fastest. It asks again at once when a much faster holder appears.
The same liars are now replaced, also for a delay of 35 ms, and the median is 66 to 70 ms.

Two other designs lost on paper. Asking `f+1` holders triples the traffic on a slow link. Timing a head from its signers' prepare votes fails because the liars can sign just before the starved members do.

**Cost.** None measured. A correct holder's fetch still adds up to half a round trip to the slow step. Each liar gets one slow answer whenever its figure has decayed below those of the correct holders.

**Test.** `sim.TestLeadersThatStarveTwoMembersExtendNoDeadline`.
