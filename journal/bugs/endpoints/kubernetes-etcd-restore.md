# After a restore of etcd, the controllers missed every change

**Found by** an independent tester of the connectors, with `kube7-etcd-restore-freezes-controller`.

**Symptom.** 60 s after a restore, DNS had two pods that did not exist and lacked a new one, `septet-trust` lacked a revocation, and both controllers were ready.

**Cause.** The reflector resumes a watch at its last resource version. The API server accepts a version that etcd has not reached, and never sends the changes before it.
Four other places took the history for linear: a list reused an object with an equal version, the signer never answered a request twice, a replaced Certificate was never
read again, and unchanged counts were never saved again.

**Fix.** A watch counts only while the read of the Lease, once a second, shows no discontinuity. Every Store lists again at the first answer after a failed read, after a gap of 3 s
(a paused process), on another HTTP/2 connection (a balancer that switches at once), or with a lower version (etcd replaced below a running API server).
A list compares contents, and the three other caches end with a list or are gone.

| Option | Why not |
|---|---|
| Only a lower version of the Lease | The new history can pass the old version before the next read. |
| Never resume a watch | It misses a watch that survives. And the API server ends slow watches under load, each of which would cost a list. |
| Read the Lease at its old version, and compare | A backup can fall between that version and a Store's last event, and compaction hides the answer. |

**Cost.** Each interruption of the connection, and each read of the Lease that takes over 2 s, costs every pod one list, during which it sees no change. A list that such an event has started is not interrupted by the next.

**Limits.** An API server with a watch cache that is not restarted serves the lost state to every client, lists included; the controller follows at its restart. A replacement of etcd within 2 s,
with a backup that has lost fewer writes than follow it in that time, shows no discontinuity.

**Tests.** `TestControllerFollowsARestoreOfEtcdThatItsConnectionSurvives`, `TestStoresAreInvalidatedAtEachAnswerThatMayFollowARestore`, `TestInvalidationReplacesAnObjectWhoseVersionIsReusedAndEndsAnOverlappingRelist`.
