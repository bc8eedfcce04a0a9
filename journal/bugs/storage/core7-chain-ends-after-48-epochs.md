# Audits and mirrors failed on a cluster of more than 48 epochs

**Found by** an independent tester of the core (`core7-chain-ends-after-48-epochs`). It was never released.

**How it showed.** `audit` and `log mirror` exited with 4, "epoch 55 is after epoch 48", and a mirror stopped there while the replicas pruned.

**Cause.** 21e4a1ba limited a peer's `HeadUpdate` to 48 links, and a `ChainReply` was built from one. Every reader takes a page of fewer than 64 links for the last.
The tests with long chains used mock replicas, which build their own pages.

**Fix.** Replicas and relays take the page from `protocol.ListReplyLinks`.

**Cost.** None.

**Test.** `TestOnlyTheLastChainReplyIsShort` in `internal/replica/node`.
