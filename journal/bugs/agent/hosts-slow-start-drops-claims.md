# A slow start of the agent withdrew every running command

**Found by** an independent tester of the agent (`hosts-slow-start-drops-claims`).

**How it showed.** With one hung volume, the agent released all five commands 12 s after its restart.

**Cause.** The 6 s for claims counted from the adoption, and the socket opened later. By the code, an agent that was marked down did not wait at all.

**Fix.** The reconciler releases nothing of its predecessor until 6 s after the socket has opened. After a mark it waits 2 s for claims before it withdraws their endpoints, which the end of the mark would restore. Delaying `MarkComplete` instead would have delayed every instance by 6 s after each reboot.

**Cost.** After a mark, a host with unclaimed endpoints returns 2 s later.

**Test.** `TestInstanceOfThePredecessorStaysWhileClaimsAreAwaited` and `TestEndOfAMarkWaitsForClaimsAndRevivesNoOtherEndpoint` in `internal/host/reconcile`.
