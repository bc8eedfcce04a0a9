# A reload ignored a retargeted link in `files.directory`

**Found by** an independent tester of the agent.

**How it showed.** Both cases reproduced with seven replica processes and an agent, also with the programs of 17dd522. A restart repaired both.

1. The directories of `web` and `api` are symbolic links. Their targets are swapped, and the agent gets SIGHUP. `web/cert.pem`
   had the certificate of `api` and the reverse, and `/readyz` returned 200. Each renewal's write was refused until both certificates expired.
2. One link gets a new, empty target, and a reload adds an instance whose directory is the former target. Its write failed with
   "the directory of another instance". The reload wrote nothing to the new target.

**Cause.** `applyServices` compared only the configured paths, so the instance kept running, and `delivery.isWritten` compares only
values in memory, so nothing was written. A `fileStore` keeps each resolved path in `heldPaths` until its instance stops.

**Fix.** A reload resolves the directory of each running instance, and restarts those that have used another path, as it does for a
changed `files.directory`. `inheritCredential` reads the path of the last write, so the certificate moves without a quorum.

- An absent target counts as new, unless the used path lies below the first absent element. That directory was only removed or unmounted.
- The reload waits at most 2 s for the checks. `restoreCredentials` applies a later result within a second.
- An instance has at most one running check, so further reloads neither wait for a hung volume nor block further threads.
- A link to another instance's directory does not fail the reload, since a refusal would not restore the link. The agent is unready at once.

**Rejected** after reading the code:

- Releasing the former path in `openDirectory` is insufficient, since a reload causes no write of an unchanged instance.
- Releasing all paths at each reload lets a second store into a directory while a write to it is still running.
- Forcing a write at each reload touches every volume, reloads every workload, and leaves swapped paths reserved.
- Comparing only `heldPaths` misses an instance that has not written since its start.

**Cost,** measured with an agent that had 20 of 22 instances on a FUSE volume whose daemon was stopped:

- The first reload took 2.0 s instead of 0.1 s, and the next four at most 0.1 s each, with a constant number of threads.
- A link that is moved off the volume while its check hangs is applied only once the volume answers, or at a restart of the agent.
- If it is moved before that, the reload waits `readTimeout` for the former target, for each 32 such instances, as it does for a
  changed setting. One reload took 12.1 s, and the instance got a new certificate.

**Tests.** `TestReloadFollowsSwappedLinkTargetsWithoutAQuorum`, `TestReloadReleasesTheFormerLinkTarget` and
`TestPendingLinkCheckBlocksNoReload` in `internal/agent` fail without the check, and without the read of the former target.
`TestHasNewTarget` covers absent and refused paths. With the real programs and all replicas stopped, both cases kept their certificates, and were renewed afterwards.

**Later.** The tracking of link targets and its tests were removed. [A path that leads to other files gets new ones](../../agent-resources.md).
