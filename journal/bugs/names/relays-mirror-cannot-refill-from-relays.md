# A mirror that reached only relays never refilled

**Found by.** An independent tester of the relays, with the script `relays-mirror-cannot-refill-from-relays`.

**How it showed.** An agent with `mirror_names` that was cut off from the replicas refused every lookup for ever after a pause of 28 s. It now returns in 10 s.

**Cause.** No server retained the mirror's version, and only that refusal from f+1 replicas started a new fill.

**Fix.** Two relays suffice if the mirror is stale and no replica has served the sync either. Acting on their refusal at once would have let liars restart every fill.

**Cost.** Lying relays can cause one needless fill at the end of an outage.

**Test.** `names.TestMirrorThatReachesOnlyRelaysRefillsAfterAPause`.
