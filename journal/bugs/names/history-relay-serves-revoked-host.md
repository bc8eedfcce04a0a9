# A relay served a revoked host while a replica was partitioned

**Found by** an independent tester of recorded histories. The release has it too.

**Symptom.** Two replicas had lost their peers, and the relay still reached them. A host read a name that was registered 70 s after its revocation.

**Cause.** One replica admits a key, from its local state. A stale admission so overrode two current denials for as long as the partition lasted.

**Fix.** The reply carries the log age of that state. A relay ignores a replica that is over 15 s behind its mirror, and admits no key before the mirror has a head.
That also covers a replica that lags, or was restored from a backup.

**Option that lost,** on paper: a refusal by a replica without a quorum. Relays would stop serving stale lookups 60 s into an outage.

**Cost.** A relay that reaches only stale replicas refuses after 60 s, as if it reached none. A relay of the release keeps the bug until it is upgraded.

**Tests.** `client.TestStaleReplicaCannotAdmitAKeyToARelay`, `relay.TestKeyCheckRequiresTheAgeOfTheMirror` and `sim.TestReplicaChecksKeysForRelaysWithoutAQuorum`.
