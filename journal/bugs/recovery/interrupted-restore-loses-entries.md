# An interrupted restore led to a recovery that dropped the mirror's entries

**Found by** an independent tester of the operator's tools, with `tools5-interrupted-restore-loses-entries`.

**Symptom.** A closed terminal ended `septet log restore`. A repetition said that the directory was not empty, as after a complete restore. The replicas started on it, and `recover --accept-loss` kept 2 of the mirror's 3,405 entries.

**Cause.** The restore wrote in place, and cleaned up only if it returned an error.

**Fix.** The file `restore-incomplete` is durable before the first write, and is removed after the last. A restore replaces a directory that has it, a replica refuses to start on one before it changes its keys, and `doctor` names it.

**Rejected.** Handling SIGHUP leaves SIGKILL and a power loss. Writing beside the directory and renaming fails if it is a mount point.

**Tests.** `mirror.KilledRestoreIsMarkedAndCanBeRepeated`, `sim.ReplicaDoesNotStartOnAnIncompleteRestore`
