# At the start, a linked directory could pass to another instance

**Found by** an independent tester of the agent.

**How it showed.** The directory of `api` is a link to that of `web`. After a start with expired certificates, `web/cert.pem` had the
certificate of `api` on about half of 12 hosts, so one workload could read the other's key.

**Cause.** The directory went to its first writer, which the order of issuance selected.

**Wrong guess.** Restarts with valid stored certificates did not show it.

**First fix.** A directory stayed with the instance that its certificate names. Without a certificate the first writer still won.

**Fix.** Every instance of an update claims its directory before any of them writes, and again at each write. A directory with two claims
belongs to the instance of its certificate, and otherwise to neither.

| What a claim compares | Why it lost |
|---|---|
| The configured strings, with links forbidden | `/var/run` is a link. |
| Paths without links | It misses bind mounts, which are how containers get directories. |
| The directory's inode | An absent directory has none. After a deletion, the instance that creates it again is briefly the only claimant. |
| The inode of each ancestor, with the path below it | Two containers with one image and their own volumes would conflict. |
| The same, up to the directory's mount, and the path without links | Chosen. |

A path through a link that a workload can replace claims nothing, so no workload can block another's directory.

**Cost.** The first writes wait until all paths of the update are resolved, for at most 2 s if a volume hangs. An instance whose path resolves later,
or whose link changes, is a second claimant of a directory that already has an owner.

**Tests.** `directoryclaim_test.go` in `internal/agent`, and `TestContainers` in `test/workloads`.
