# A host that missed 17 recoveries kept a dropped epoch link

Found by an independent tester of restores.

**Symptom.** A host had stored a link that a recovery dropped, and was offline for that recovery and 16 more.
It failed with `cosignature of r2 is invalid under its key of epoch 2` until its state directory was deleted.

**Cause.** Only the first record replaces that link, and the members kept the latest 16.

**Fix.** The archive in the key directory keeps the evicted records, and `GetRecoveries` takes an optional `EndEpoch`.
A client sets it only if the first reply has 16 records, and the sender's links or head still contradict its chain.

**Options that lost, on paper.** Earlier agents cannot decode a longer reply. No eviction order is safe, since any recovery with a loss may have dropped a link that the members never saw.

**Cost.** The archive grows by one record per recovery. After 16 recoveries, a client verifies each new link twice.

**Limits.** Agents of earlier releases do not set `EndEpoch`, and need an upgrade. Relays lack the evicted records, so a client gets them from a member.

The same cause affected [auditors](../audit/evicted-auditor-accuses-members.md) and [replicas](evicted-replica-keeps-dropped-branch.md).

**Tests.** `client.ClientFetchesAnEvictedRecordThatDropsItsLink`, `recovery.ArchiveListsEvictedRecordsBeforeAnEpoch`, `sim.ReplicasServeAnEvictedRecoveryRecord`
