# Concurrent calls turned rejections into unknown outcomes

**Found by** an independent tester of the outcomes of calls. It came with [the confirmation of rejections](../consensus/ordering-admission-refusal-commits.md).

**How it showed.** With seven correct replicas and 40 calls in flight per client, 239 of 3,898 refused calls ended within a second with `*OutcomeUnknownError`.

**Cause.** A result abandons each slower replica, which cancelled the exchanges of all other calls there. Such a call never read that replica's refusal,
and had to assume that it had forwarded the request.

**Fix.** A request that was sent stays pending until its call ends, even if the loop has withdrawn its attempt. The call moves to another replica as early as before.
The same load then had no unknown outcome among 4,168 refused calls.

**Option that lost,** on paper: trusting a later refusal by the same replica. After a restart, it does not know what it has forwarded.

**Cost.** An abandoned replica gets the `Cancel` of a request only when the call ends, so it may do needless work. A call that commits has fewer events on the client's loop.

**Test.** `client.TestRejectionAwaitsAReplicaThatAnotherCallHasAbandoned`.
