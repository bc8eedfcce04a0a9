# After a fallback at the sender limit, `Submit` missed the call's entry

**Found by.** A reader of [the fallback of a direct call](sender-limit-fails-direct-call.md). No release had this bug.

**How it showed.** On a mock cluster, `Register` got an unconfirmed `SenderLimit` and was cancelled during its fallback. Its first request then
committed. `Submit` of the error's `Request` returned `Superseded`, where docs/go-client.md promises the original entry.

**Cause.** Either of two requests may commit, and the error has only the fallback.

**Fix.** The client keeps the first request at least until it expires. If the fallback is superseded, `Submit` sends the first one.
That adds no entry, since both have the same sequence number.

**Remainder.** That did not cover a `Submit` on another client, which lacks the first request. Returning the first request in the error lost on paper:
it has the same fault when the fallback commits, which is more likely.

[Incarnations](../../incarnations.md) have since removed the fallback, so a call has one request.
