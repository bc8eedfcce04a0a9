# A stale lookup failed if the only replica was behind

**Found by.** An independent tester of the agent and the Go client.

**How it showed.** Under `serve_stale_until`, every uncached name gave SERVFAIL, because the remaining replica had missed one change.

**Cause.** A resolver has one head, which only grows, and a replica refuses a resolver that is ahead of it.

**Fix.** Without a quorum, a refused stale lookup goes to a second resolver that starts without a head and never sends a nonce. The first
one's records take precedence, and the next fresh sync discards the second.

**Options that lost.** Moving the one view back would let any replica roll back the cached names too.

**Cost.** During an outage a liar can choose an older head for an uncached stale name, as it already could after a restart.

**Test.** `TestStaleLookupNeedsOnlyALaggingReplica`.
