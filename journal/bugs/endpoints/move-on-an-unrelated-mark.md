# An instance moves on a mark that does not concern the request

**Found by.** Reading the [move](../../instance-moves.md) for ways to revoke the certificates of a host that runs.

**How it showed.** In two tests of the state machine:

- A command of h2 was refused, since h1 held the instance. After a later mark of h1 the same request committed, and revoked h1's certificate. A liar can keep a request for its 10 minutes.
- h1 was marked under state version 3, and returned after the raise. `_down` listed it three times while its agent ran.

**Cause.** A move asked whether the holder had any mark, and not which. Nothing under version 4 clears a mark of version 3, so that stayed true for good,
also for the instances that commands renewed years later.

**Fix.** `findMoveMark` returns the one mark that allows the move, and the request must have seen it. A mark of version 3 allows it only for an endpoint that follows that mark.
A host's first incarnation removes its old leaves from `_down`.

Converting the old marks at the raise lost: it needs a scan of all hosts, which the replayer's flat store does not offer. Clearing them at the first incarnation would restore
the endpoints of dead programs. The cost of the fix is that an instance without an endpoint, whose host died before the raise, waits for its lease.

**Tests.** `TestRefusedRequestThatIsWithheldUntilAMarkMovesNothing` and `TestVersion3MarksDoNotMakeARunningHostDown` in `internal/state`.
