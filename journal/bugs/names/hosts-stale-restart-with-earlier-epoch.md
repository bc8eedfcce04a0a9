# A restarted agent got no stale name from a replica of an earlier epoch

**Found by.** An independent tester of the agent and the Go client.

**How it showed.** Every name gave SERVFAIL when the only reachable replica had missed another member's key rotation.

**Cause.** A resolver rejects a head that precedes the end of its epoch, since an admin recovery may have dropped it and no later head would
extend it.

**Fix.** The [second resolver for stale lookups](hosts-stale-name-from-lagging-replica.md) accepts such a head unless a recovery that
the client knows may have dropped it. No later head has to extend that one.

**Failed attempt.** The first query after the restart still failed. It joined a sync that had already tried that replica for the agent's
watches, and the second resolver was started only for a waiting lookup. It now starts at any such failure, and a lookup awaits its result.

**Test.** `TestStaleLookupAcceptsAnEarlierEpochUnlessARecoveryDroppedIt`.
