# At the sender limit, one silent replica fails a call with a short timeout

**Found by.** An independent tester of [the fallback after an unconfirmed rejection](sender-limit-fails-direct-call.md).

**How it showed.** With 1,024 senders on a host and one paused replica, `Register` and `Issue` took over 5 s, and failed with a timeout of 4 s.

**Cause.** The fallback started only after `confirmRejection` had waited 5 s for the silent replica.

**Fix.** With `SendHeartbeats`, that wait after a `SenderLimit` is at most 1 s and half of the call's remaining time. The shared sequence number
lets only one request commit. Some wait stays, since only a fallback after a confirmed rejection is signed again when it is superseded.

**Cost.** If a replica takes longer to refuse, `Submit` and `Execute` of such a client report an unknown outcome with that rejection.

**Test.** `TestSilentReplicaLeavesTimeForTheFallbackAtTheSenderLimit` in `client`.
