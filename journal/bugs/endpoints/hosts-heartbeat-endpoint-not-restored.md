# An endpoint with `SendHeartbeats` never returned after a mark

**Found by** an independent tester of hosts (`hosts-heartbeat-endpoint-not-restored`).

**How it showed.** A paused program logged that it was restoring its endpoints, and one that the agent also held stayed absent.

**Cause.** The mark deletes a registration if a live process has the instance too. The reconciler forgot every record without an owner whose registration was gone.

**Fix.** The endpoint of a call under `SendHeartbeats` is kept like that of an `Identity`, whatever has removed it.

**Cost.** An operator's `name deregister` no longer lasts while such a program runs, as for an agent.

**Test.** `TestCalledEndpointIsExtendedAndRestoredOnlyIfTheProcessKeepsIt` in `internal/host/reconcile`.
