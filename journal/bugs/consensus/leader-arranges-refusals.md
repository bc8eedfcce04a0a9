# A leader had valid requests refused by the order of its batches, and was not replaced

**Found by** two independent testers of lying replicas, with the scripts `byzantine-leader-keeps-dead-host`, `byzantine-leader-blocks-its-removal`,
`faulty-leader-blocks-root-replacement` and `faulty-leader-denies-rsa-certificates`.

**How it showed.** The leader restarted a resharing eight times, kept each member's superseded steps, and proposed them before that member's next mark, step or root
certificate. A dead host stayed in lookups for 150 s, the leader's removal stayed pending, and after `root replace` nothing was issued for 109 s.
With a host's key, it proposed each RSA request of another host after 128 of its own. No member complained.

**Cause.** Three limits of a batch refuse a request because of its position, and members counted the decision as timely.
[The fix that added the first limit](liars-costly-batches.md) foresaw copies of one stale step, and not eight different ones.

**Fix.** A correct leader keeps within those limits, and members complain about a batch that exceeds one. The entry replica forwards the refused request again.
[The design](../../batch-limits.md) lists every refusal that depends on a batch, and has the argument and the cost.

**Tests.** `liar.TestLeaderCannot...ByTheOrderOfABatch`, one for each script, and `liar.TestRSARequestsForSeveralBatchesReplaceNoLeader`.
The limit on marks needs over 6,000 dead processes, so only `state.TestBatchMarksABoundedNumberOfIncarnations` covers it.
The scripts patched the liar. Adapted copies use the project's, with the behaviours of `batchorder.go`.
