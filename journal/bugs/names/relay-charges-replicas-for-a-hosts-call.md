# Any key could make a relay back off from all replicas

**Found by** a second reader of the relay code.

**Symptom.** An unenrolled key kept 32 requests for a future log size at each relay. Another host's slowest certificate took 302 ms, where ten hosts that send garbage leave it under 250. Ten reads a second of a future state, by an
enrolled host, made that 974 ms. With two replicas that discard requests, the calling policy alone missed a limit of 200 ms for a commit of 50 ms.

**Cause.** A replica refuses such a call as unavailable, since it may lag. The relay has one calling policy for all its hosts, which took each refusal for the replica's failure: it demoted the replica, closed
its window, and spent the budget for hedges on retries.

**Fix.** A temporary refusal of a proxied call that follows its acceptance, or one of a read as unavailable, delays only that call. It counts against the replica once another has served the call.
Refusals for load or a lost quorum precede the acceptance, and count as before.

**Failed attempts.**
- On paper, holding a call until the relay has a head of the size that it names. The expiry, the generation and the incarnation earn the same refusal, and each later rule would need a further check.
- On paper, ending the call and submitting it again. That forgets which replicas may have forwarded the request.
- The first version queued a call after its pause and scheduled no dispatch, so it waited for up to 4 s.

**Tests.** `sim.TestRequestsForAFutureLogDelayNoOtherHostOfTheirRelays`, `sim.TestReadsOfAFutureStateDelayNoOtherHostOfTheirRelays` and `calling.TestUnservableProxiedCallsLeaveOthersTheirHedges`.
