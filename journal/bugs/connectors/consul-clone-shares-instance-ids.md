# A clone that had joined under its own name shared the original's Consul instances

**Found by** an independent tester of the connectors, with `consul7-clone-shares-instance-ids`.

**Symptom.** The clone's registration of the same service ID gave 403. Once the original was down, the clone took its instance, and passed its address.

**Cause.** A file had the instance ID and no owner.

**Fix.** A file has the host's key and name. With the agent's own key it is declared at once. Any other registration is served and checked, but not declared until the cluster has answered:

| The cluster's answer | Result |
|---|---|
| This host holds the instance, as after an upgrade or a rotation of the key | It is kept. |
| This host has another name than the file | It is discarded. |
| Otherwise, as after a new enrolment under the same name | It gets a new instance. |

The key alone would have discarded the registrations of a host that joins again. The name alone needs a quorum at each start, since no configuration has it.

**Cost.** One read of the grant's proof, which has the name, for each key of a host with registrations.

**Limit.** A file of an earlier program has no name, so its copy on a clone cannot be told from that of a host whose leases have ended. It gets a new instance, with its explicit `Address`,
until its caller registers or deregisters it. Discarding it would lose confirmed registrations.

**Test.** `TestRandomCallsAndFaultsLeaveWhatWasConfirmed` upgrades, joins again and clones.
