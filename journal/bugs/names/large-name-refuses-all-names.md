# One oversized name made a resolver refuse all others

**Found by** an independent tester of the relays (`relays-large-name-refuses-all-names`).

**How it showed.** While a Consul client read a service of 17 MB, its agent refused another name for 18 to 38 of 45 s.

**Cause.** The name joined the sync that confirms freshness, and the server refused that whole sync. Nothing remembered the name.

**Fix.** A large name arrives [in pages](../../paged-transfers.md#names), so this one is now served. One of over 128 MiB, or whose keys were chosen to share a page of over 16 MiB, is refused for 30 s at a time, and fails only itself.

**Tests.** `TestNameLongerThanAReplyArrivesWhileOthersStayFresh`, `TestLargeNameCrossesASlowLinkOnce`, `TestNameWhosePageExceedsAReplyFailsOnlyItself` and `TestLiarThatDefersEveryNameDelaysItByOneSync`.
