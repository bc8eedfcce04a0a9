# A lying backup made a correct leader add about 400 seals a second

**Found by** an independent tester of signing.

**How it showed.** The backup forwarded 450 validly signed, refused requests a second, one at a time. Each became a batch with a seal.

**Cause.** The leader proposed whatever it pooled at once, and a sender could waste 500 requests a second without end.

**Fix.** After 32 empty seals, and beyond one a second, the leader is paced: it proposes at once only if a dry run accepts a pooled request. The others
go with that batch, or after 500 ms. No member times them before that, so a liar or a faulty host cannot turn the hold into a complaint. A request that is valid
now and expires with the next batch passes a plain dry run, which was a second way to the same seals, also through correct watchers. So the dry run needs
a second or two of remaining validity.

**Options that lost.** Holding all requests of a wasteful sender delays valid ones of a correct member whose hosts misbehave, and those are timed. Dropping refused
requests leaves their clients without an answer, and the leader's state may lag. A dry run for every request costs the request path when nobody lies.

**A failed attempt.** The first version charged a held request only when it was executed. That delayed the throttle, and
`liar.TestBurstsOfWasteAreThrottledAndReplaceNoLeader` saw 1,644 wasted requests a second where it allows 1,500. The sender is now charged when the request is held.

**Cost.** While a leader is paced, the refusal of a request that lost a race can take 500 ms longer. An entry replica makes one dry run for each slot
on its oldest undecided request.

**Tests.** `liar.TestBackupsThatForwardWasteAddFewSealsAndReplaceNoLeader` counted 530 empty seals in 3 s without the fix.
`liar.TestHeldRequestsOfCorrectEntriesAreAnsweredAndReplaceNoLeader` covers the timers. The tester's script applied a patch to the liar; an adapted copy
uses the project's `forward-refused`. On real processes it showed 261 entries a second against the replicas of 17dd522, and 3 after the fix, in the same view.
