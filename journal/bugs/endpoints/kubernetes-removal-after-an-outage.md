# An ended pod stayed in lookups for over a minute after an outage of the API server

**Found by** reading client-go.

**Symptom.** A pod that became unready just after the API server had returned was removed only when the controller's watch reconnected. After an outage of 40 s that took 82 s.

**Cause.** An informer repeats a failed list or watch after a delay that doubles up to 30 to 60 s, and resets only after two quiet minutes. Neither client-go nor controller-runtime lets a caller set it.

| Option | Why not |
|---|---|
| Repeat each call inside the informer's list and watch functions | A restarted API server answers the old watch with 410, which still costs one step of the backoff. Three restarts within two minutes of each other exceed 5 s. |
| Replace the informers after an outage | Every handler must register again, and both caches are in memory meanwhile. |
| **A reflector, whose backoff can be set, that writes to a map** | Chosen. It repeats after 0.3 to 0.6 s. A second list reports only the objects that have changed, the deleted ones first. |

An API server that vanishes without closing its connections was [a second bug](kubernetes-silent-api-server.md).

**Test.** `TestStoreReportsTheChangesOfAnOutageWithinASecondOfItsEnd`. `TestLoad` restarts the real API server, and prints the time of the next removal.
