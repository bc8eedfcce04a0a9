# A revoked instance kept its lease

**Found by.** An independent tester of the connectors.

**How it showed.** After `cert revoke` and a reload with a new instance ID, a host at `max_instances` got no certificate for the successor.

**Cause.** The revocation keeps the lease, and the state refused every request of the host for a revoked instance, Deregister and Release
included.

**Fix.** From state version 3 the holder may deregister and release it. The ID stays blocked, and its certificates stay revocable. Released
agents need no change.

**Options that lost.** Ending the lease in the revocation would not free instances that were revoked before the upgrade.

**Test.** `TestHolderReleasesARevokedInstance`.
