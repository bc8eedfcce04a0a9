# After a recovery with a loss, one call committed twice

**Found by** an independent tester of the outcomes of calls. It needs state version 3, so no release has it.

**How it showed.** A `Register` committed and its replies were lost. Its request expired, and the admins recovered with the loss of an unrelated entry.
The call then added a second entry, which undid a later, confirmed registration.

**Cause.** The state forgets a committed request at its expiry. `checkEnvelope` checked the loss first, so it refused that request as superseded.
A client takes that code as proof that the request has not committed, and searches the log only for an expired one.

**Fix.** The expiry is checked first. Both outcomes are refusals, so no entry changes, and it costs nothing.

**Other refusals on which a client signs again.** Every other `Superseded` already followed the checks for a duplicate and for the expiry, and an instance's
tombstone outlasts its latest request. The search for a lost withdrawal takes a rejected read as a missing entry, which has [a fix of its own](outcomes-lagging-replica-rejects-read.md).

**Test.** `state.TestCommittedRequestIsNeverSupersededByALoss`.
