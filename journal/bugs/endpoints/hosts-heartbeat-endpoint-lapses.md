# An endpoint with `SendHeartbeats` vanished after one lifetime

**Found by** an independent tester of hosts (`hosts-heartbeat-endpoint-lapses`).

**How it showed.** A running program that had called `Register` once had no endpoint when the lease ended, and logged nothing.

**Cause.** Each owner extended its own leases, and a call has no owner. The reconciler then took the lapse for a reason to forget the instance.

**Fix.** The reconciler keeps such an endpoint, and extends every lease that no certificate does. See [desired-state.md](../../desired-state.md).

**Cost.** Three entries per endpoint and lifetime. The program follows the CRL, which gives the lifetime.

**Test.** `TestCalledEndpointIsExtendedAndRestoredOnlyIfTheProcessKeepsIt` in `internal/host/reconcile`.
