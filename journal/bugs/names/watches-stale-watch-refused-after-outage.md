# Stale watches got ErrNotFresh when the quorum returned

**Found by** an independent tester of [stale watches](library-stale-watch-never-calls-back.md). No release had the bug.

**Symptom.** 10 of 300 watches that a lagging replica had answered got one error between the stale and the fresh answer.

**Cause.** The first fresh sync closes the fallback but adds at most 255 names. The other watches had no record, which counted as an expiry.

**Fix.** While the view is fresh, a watch with a stale answer waits for the sync that adds its name.

**Wrong guesses.** Two drafts of the test passed without the fix. The bug shows only at some lengths of the outage, so the test tries 16.

**Test.** `names.StaleWatchesAreNotRefusedWhenTheQuorumReturns`.
