# Mounting three late volumes halted a healthy cluster

**Found by** an independent tester of backup, restore and upgrade.

**Symptom.** Three replicas had started without their volumes, one after another, and had rejoined. The operator mounted the three volumes. Each
replica left its complete directory for the outdated volume and became a learner, so there was no quorum.

**Cause.** The watcher that switches a learner to its volume kept running after the replica had become a voter.

**Fix.** A voter leaves its directory only for a complete copy. It copies its files to a subdirectory of the volume while it serves, stops, copies what
has changed, and renames the copy into place. The WAL is the first file to leave and the last to arrive, so a crash leaves a learner. What the volume held moves to
`replaced-N`, since after a signed loss it may be the only copy of some entries. If the volume is unusable, the replica stays where it is and lowers the margin.

| Option | Result |
|---|---|
| Switch only while the margin allows it | Rejected: simultaneous mounts all see the same margin |
| Take turns by member ID | Rejected: it discards votes on purpose, and a liar could block the turn |
| Stay on the hidden directory and report it | Only the fallback: the next power loss would make three learners |
| Copy only the WAL and catch up | Rejected: the log would lack heads that the key has cosigned |

**Cost.** The volume needs space for both copies until the operator deletes the old one. The replica pauses for the second pass, which copies every
file that has changed, `hashes-0` included. Three at once pause the cluster for that long.

**Tests.** `dataloss.VolumesMountedTogetherOverVotersKeepTheirVotes`, `replica.VoterCarriesItsDataToAVolume`, `replica.VoterStaysOffAnUnusableVolume`.
