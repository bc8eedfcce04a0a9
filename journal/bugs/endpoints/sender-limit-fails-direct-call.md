# At the sender limit, one silent replica failed `Register` and `Issue`

**Found by.** A reader of [the fallback at the sender limit](standby-crash-loop-exhausts-senders.md). No release had this bug.

**How it showed.** A host had 1,024 senders, and one replica received a request without replying. The call returned an unknown outcome.

**Cause.** That replica might still have had the request committed, and a direct call may commit only once. So it did not fall back.

**Fix.** It falls back with the sequence number and the expiry of its first request. Either request then supersedes the other.
If the fallback is rejected or not sent, the call returns the unknown outcome of the first. An `Identity` still signs an independent request.

**Cost.** If the outcome of the fallback is unknown too, the error has only its `Request`. Should the first have committed, `Submit` on
another client [does not return the entry](fallback-hides-first-request.md).

**Test.** `TestDirectCallFallsBackAfterAnUnconfirmedSenderLimit` in `client`. It replaces the assertion of the unknown outcome in
`TestEndpointFollowsItsHostAtTheSenderLimit`.
