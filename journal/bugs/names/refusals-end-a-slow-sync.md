# Two refusals make a resolver stale at the start of a load

**Open.** Found by a [review of the loosened tests](../testing/loosened-tests-restored.md): one case of `LiarsCannotHoldAResolverUnderALastingLoad` was allowed 1.5 s.

**Symptom.** Every replica's latency rises to 1.8 s at once, and the resolver's first two replicas refuse its syncs just as slowly. It refuses lookups for 1.35 s, once. No answer is wrong.

**Cause.** A sync that a replica has refused ends after 3 s, which cancels the hedge at the third replica just before its reply.

**Attempts.** Both fail `CutLinkBetweenTwoSitesRefusesNoLookup`. There a resolver also has two refusals and one pending attempt after 3 s,
but that attempt is lost, and only the next sync reaches a fourth replica, with 0.5 s to spare.

| Attempt | Result |
|---|---|
| Give each of the first f+1 attempts 3 s of its own | The liars' case passes. Behind a cut link the next sync starts too late. |
| Start a second call beside the pending attempts | The liars' case passes. The call chooses the same three replicas, and a test of a recovery fails too. |

The untried remedy is to add a further replica to the call in progress once f have refused. Under load that sends more hedges, so it needs a measurement.

**Test.** `names.KnownBugTwoRefusalsMakeAResolverStaleAtTheStartOfALoad`.
