# A log with a revoked host and an older token did not replay

**Found by** reading what execution takes from the state before its batch, for the [pipeline](../../executor-pipeline.md). 846c52b0 has the bug.

**Symptom.** A host is revoked while a join token from before the revocation is usable. When its tombstone falls due, an hour later,
execution keeps it. A restart, a catch-up or an audit that replayed that batch deleted it, and reported a wrong `StateRoot`.

**Cause.** The check listed the tokens in the trie of the previous View. A `Replayer` runs ahead of its tries, so all its Views but the first have none.
The tests skipped over that hour without replaying it.

**Fix.** The check reads the transaction's records, and a transaction remembers the earlier value of each token that it changes, so the rule is the same.
No rule reads a trie through the previous View any more. The result is computed once per batch, where it was once per tombstone.

**Tests.** `state.ReplayerKeepsATombstoneThatBarsAnEarlierToken` and `state.TombstoneSeesTheTokensFromBeforeItsBatch`.
