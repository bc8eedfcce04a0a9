# Deleted pods kept resolving while the controller's API server had no etcd

**Found by** an independent tester of the controller's fixes, with `kube-api-server-loses-etcd`. It has two API servers behind a load balancer.

**Symptom.** One API server lost etcd, and the load balancer sent new connections to the other. Both controller pods stayed on the first. A pod that was
deleted through the second still resolved 90 s later. If the first server was killed instead, the pod left DNS within a second.

**Cause.** Such a server answers pings and keeps its watches open, so [the short pings](kubernetes-silent-api-server.md) do not notice it. Each call for the Lease timed out
and used the same HTTP/2 connection again. The leader rightly keeps its term while it sees no other holder.

**Fix.** Each pod reads the Lease once a second, which needs etcd. After 6 s without an answer it closes its sockets, as the kubelet does after a failed heartbeat.
That time doubles up to a minute while the failures continue, so that an overloaded server can finish a list. All clients share one transport, or the probe could
reach another server than the watches. The election's own calls were not used, since a pod without a quorum or with a revoked key makes none.

**Cost.** One more read a second for each pod. Behind a proxy that speaks only HTTP/1.1, each watch has its own connection, and the probe does not stand for it.

**Tests.** `TestControllerLeavesAnAPIServerThatAnswersOnlyPings` and `TestSocketsAreClosedAtGrowingIntervalsUntilAProbeIsAnswered`.
