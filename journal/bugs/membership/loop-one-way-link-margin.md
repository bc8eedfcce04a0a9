# The margin ignored links that were down in one direction

An independent tester of the self-hosting loop found it. The connections from r1 and r2 to r3 and r4 were dropped. The margin stayed 2,
`safe-to-stop r6 r7 --spare 0` agreed, and stopping them halted issuance.

## Cause

A link counted as down only if both ends said so, so that no member could accuse another. But each direction has its own connections.

## Fix

Either end's word suffices. A liar lowers the margin by at most one, as its silence would, because the largest set of members that all hear
each other can omit it. Between equal choices the accuser is marked `disconnected`.

Having the sender confirm by its own channel lost: a sender cannot see that its messages are discarded while its connection stays open.

## Cost

Two liars that deny one member's vote now cost the spare of `safe-to-stop`. They could always do that by reporting an impairment of their own.
That case of `doctor.TestCheckStopTrustsNoSingleMember` expected "safe" for the very reports of a one-way cut; it now expects that only without a spare.

## Tests

`sim.TestOneWayCutsLowerTheMargin` and `health.TestAccuserCostsOneMemberAndIsTheOneThatIsImpaired`.

A quarter of the random histories now cut links one way before they destroy as many members as the margin allows. The first version waited 3.5 s after
the cut, and one of 500 seeds failed: the delay fault had delivered older announcements past the cut. With 2 s more, 600 seeds from 8,500,000 passed.

## Why two liars still deny the spare

A review asked whether a real cut can be told from two false reports, such as by having r2 confirm that r6 and r7 echo its messages. It cannot:
two liars can discard all that r2 sends and otherwise run correctly, and every message in the cluster is then that of a real cut. In the real cut
"safe with a spare" is wrong, because after r1 stops and r3 fails, the remaining five do not all hear each other. So the verdict must be
"not safe" in both. The liars can only withhold the spare, never obtain a wrong "safe".
