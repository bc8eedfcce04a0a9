# Consul's API confirmed a registration that the cluster had not seen

**Found by** the project's own check of its promises, and reproduced by an independent tester (`listed-consul-accepts-without-quorum`).

**How it showed.** Without a quorum, an address outside the grant got status 200, and never resolved.

**Cause.** Only a rejection counted as an error. A registration with an unchanged name and address sent no request at all, so it also succeeded after a revocation.

**Fix.** [The registry](../../consul-api.md#changes) commits every registration of a service, or undoes it and returns 503. The timeout is 15 s instead of 3: lying relays can delay a request for 10 s, and that must not become an error.

**Cost.** Callers must repeat a registration that fails during an outage. A repeated registration takes a log entry.

**Test.** `TestRegistrationsWithoutAQuorumFailTogetherAndLeaveNothing` and `TestRandomCallsAndFaultsLeaveWhatWasConfirmed` in `internal/agent/consul`.
