# One faulty replica stopped the service with well-formed messages

**Found by** an independent tester of Byzantine faults. Script: `byzantine-large-messages-stop-service`, adapted to the project's liar
(`large-proposals:to=r6+r7`). The adapted copy still shows the bug at 717bba9d.

**Symptom.** While r1 sent two replicas compact proposals of 4 MiB for an unknown epoch, every request and lookup failed.

**Cause.** Each of a proposal's segments could hold 8,192 requests, so 4 MiB decoded to two million slices on the event loop. The message was then discarded
without an error, and only errors slowed a peer. The loop ran 32 such messages in one turn.

**Fix.** Each peer has a share of the loop's time, and the decoder bounds nested lists together. Either suffices for this script. See the [design](../../peer-cost.md).

**Cost.** Two clock readings for each message between replicas. A peer whose messages take more than a quarter of a loop for seconds is delayed.

**Tests.** `liar.TestNoMessageAllocatesMuchMoreThanAPayload`, `encodings.TestNoMessageDecodesToListsLargerThanAPayload`, `replica.TestFloodingPeerGetsOnlyItsShareOfTheLoop`,
`replica.TestLaneHoldsOneMessageOfTheLargestLength` and `liar.TestLargestMessagesOfEachTypeStopNoRequest`.
