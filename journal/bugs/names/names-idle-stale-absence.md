# An idle resolver kept reporting an old absence

**Found by.** An independent tester of the name service.

**How it showed.** A Go client without cached names reported a registered service absent to `AllowStale` lookups for all 30 s observed,
although a quorum served.

**Cause.** `Lookup` derived the absence from the proofs of an expired view. That added no subscription, so the resolver stayed idle and
never synced.

**Fix.** An expired view derives nothing until a refresh has failed. The lookup then waits for a sync, like that of any uncached name.

**Cost.** Without a quorum, such a lookup on an idle resolver waits up to 3 s for its stale answer.

**Test.** `TestIdleResolverSyncsForAStaleLookupOfADerivableAbsence`. Its first version passed without the fix: only a resolver that follows
the list of relays keeps proofs while it is idle.
