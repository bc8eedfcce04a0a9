# One configured address that refused connections kept a host from the reachable members

**Found by** an independent tester of the fixes to the calling policy.

**Symptom.** Packets to six members were dropped, and `replicas` had the address of a replaced member. Five of twelve agents had no fresh names after 60 s.

**Cause.** While dials were unanswered, [a hedge went to the configured addresses first](../membership/loop-configured-address-unused.md). One that refused at once was eligible again at the
next hedge, and took each dial of the budget.

**Fix.** Such a hedge goes to the address whose last dial is oldest. A configured address comes first only among those that were never dialled. The record is the `Caller`'s, since a sync
ends before its dials do. Skipping only addresses with a recent failure lost: their penalty is about a second, which is also the interval of the dials.

**Cost.** A configured address that begins to work during such an outage waits for its turn, a second for each other address.

**Test.** `calling.RefusingFallbackDoesNotTakeEveryDial`.
