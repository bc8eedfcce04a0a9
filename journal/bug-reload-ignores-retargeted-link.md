# A reload ignores a retargeted link in `files.directory` (open)

**Found by** an independent tester of the agent.

**How it showed.** Both cases reproduce with seven replica processes and an agent, also with the programs of 17dd522. A restart repairs both.

1. The directories of `web` and `api` are symbolic links. Their targets are swapped, and the agent gets SIGHUP. `web/cert.pem`
   now has the certificate of `api` and the reverse, and `/readyz` returns 200. The Go test also shows that the write of the next renewal is refused.
2. One link gets a new, empty target, and a reload adds an instance whose directory is the former target. Its write fails with
   "the directory of another instance", so the agent is unready. The former target keeps the first instance's certificate.
   The reload writes nothing to the new target, and the status reports no problem for that instance.

**Cause.** `applyServices` compares only the configured paths, so the instance keeps running, and `delivery.isWritten` compares only
values in memory, so nothing is written. A `fileStore` keeps each resolved path in `heldPaths` until its instance stops.

**Fix.** None. These options were rejected after reading the code; none was implemented.

- Releasing the former path in `openDirectory` is insufficient, since a reload causes no write of an unchanged instance.
- Releasing all paths at each reload lets a second store into a directory while a write to it is still running.
- Forcing a write at each reload touches every volume, reloads every workload, and leaves swapped paths reserved.
- The likely fix resolves each unchanged directory at a reload, and restarts the instances whose path differs from the held one.
  A hung volume would then delay every reload by a timeout, and block one more thread for each of its instances.
  `inheritCredential` would also have to read the former target, or the instance would have no certificate without a quorum.

**Tests.** `TestKnownBugReloadIgnoresSwappedLinkTargets` and `TestKnownBugFormerLinkTargetStaysReserved` in `internal/agent`.
