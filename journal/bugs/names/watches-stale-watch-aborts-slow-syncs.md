# A new stale watch aborted every sync that took over 3 s

**Found by** an independent tester of [stale watches](library-stale-watch-never-calls-back.md). No release had the bug.

**Symptom.** With seven correct replicas and a latency of 3.5 s, the watch got no answer, and 0 of 120 other lookups succeeded.

**Cause.** A waiting stale lookup ends a slow sync, so that one without a nonce can follow. The lookup then ends too, but a watch remained and ended the next sync.

**Fix.** A watch counts as waiting only until a sync without a nonce has failed for it. 41 of 72 lookups then succeeded, as many as without the watch.

**Cost.** At such a latency the watch gets one `ErrNotFresh` before its first answer.

**Test.** `names.StaleWatchDoesNotAbortEverySlowSync`.
