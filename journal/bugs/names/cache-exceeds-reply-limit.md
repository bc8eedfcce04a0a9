# A resolver with a long cache never synced again after a pause

**Found by** an independent tester of the relays (`relays-cache-exceeds-reply-limit`).

**How it showed.** An agent that served two services of 9 MB each was paused for 28 s. It then refused every name, and stayed marked down.

**Cause.** No server retained its version, so one reply had to hold its whole selection. That was refused above 16 MiB, and on a slow link it timed out far earlier. Only a successful sync evicted names.

**Fix.** The resolver [restarts with a short selection](../../paged-transfers.md#names), and adds the rest in pages. It does so too if a refresh without additions exceeds a reply. The cost is a second fetch of the evicted names.

**Test.** `TestResolverWithALongCacheSyncsAgainAfterAPause`, at 2 Mbit/s.
