# An unreadable WAL, journal, checkpoint or genesis hash stopped every start

**Found by** an independent tester of the core.

**Symptom.** With EIO on one block of any of those files the replica exited at each start, whereas it repaired readable damage to them.

**Cause.** Three reads returned the error without classifying it.

**Fix.** EIO counts as damage there. That alone would be dangerous: if a storage array were offline at the start, its replicas would all mark themselves as learners.
So the replica first writes a probe to the data directory, and exits if that fails too.

**Cost.** A read error that would have passed, on a device that accepts writes, now costs a key rotation.

**Tests.** `sim.UnreadableFileIsRepairedAtTheStart`, and `sim.StartOnAnOfflineDeviceMakesNoLearner` for the probe.
