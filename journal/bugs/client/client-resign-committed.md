# After a lost reply the client signed a committed request again

**Found by** an independent tester of the Go client.

**How it showed.** With replies lost for longer than `Config.Validity`, one `Register` and one `Execute` each had two log
entries, and the second overwrote a later, confirmed change.

**Cause.** The client took a rejection as expired for proof that the request had never committed. The state forgets a
committed request at its expiry, and then gives the same refusal. A comment claimed that an instance's latest request is always
remembered, which ends with the next request on that instance.

**Fix.** After such a rejection the client reads the entries from the head that it held before sending, up to the first seal
past the expiry. If the request is there, the call returns that receipt, or an unknown outcome for a certificate, whose signature it
lacks. If it is not, the rejection is true and the client may sign again. If the log has grown by more than 64 entries it reads none, so that
an overload causes no further load, and the outcome is unknown. `Submit` follows the same rule. Identities repeat a request after any error, as before.

That alone would let one stale or lying replica fail a call, by supplying a head so old that the request is born expired. So a client
whose head seemed old by its wall clock asked up to f+1 members for a later one. That check had two bugs of its own,
[after a partition](requests-call-fails-after-partition.md) and [with a wrong clock](requests-wrong-clock-stale-head.md).

**Options that lost.**
- Proving from elapsed time that the request was expired when sent. Age can gain 20 s in one batch, and with a validity of
  seconds on an idle log every call would fall into that margin.
- Signing again with the same sequence number. It is exact only for operations that check one, and only while the object's record lasts.
- Remembering requests beyond their expiry. It only moves the limit, enlarges the state, and needs a new state version.

**Cost.** `Submit` needs a recent head, which a new client fetches first. A request that really expired unexecuted on a busy log is now an
unknown outcome, where it was signed again.

**Tests.** `TestRequestThatExpiresAfterItsCommitIsNotSignedAgain` and `TestTwoStaleReplicasDoNotMakeARequestExpire` in `client`. The mock cluster
remembered requests forever, which had hidden the bug; it now forgets them as the state does.
