# A host did not use its configured address while the stored ones were silent

Found by an independent tester of the replica's life cycle. All members had been replaced, and packets to the old ones were dropped. Lookups failed for over 60 s.

A configured address ranks after all members. A sync had at most f+1 attempts and ended before its dials timed out, so it never got that far.
Three silent addresses of seven held a sync in the same way.

If no replica is connected and f+1 dials have been pending for a second, a call now hedges beyond its limit, to configured addresses first. The budget
still allows one dial a second. Always hedging to a configured address was not chosen: it is often another name of the silent member, and would take
one of the f+1 attempts.

A host whose handshakes with three replicas all take over a second now dials further ones.

Test: `TestCallsPassMoreThanTwoUnansweredDials`.
