# Losing a machine with the leader and an API server withdrew every pod

**Found by** an independent tester of the controller, with `kube-control-plane-node-loss`. Reading had shown the lesser effect, that ended pods stayed for 45 s.

**Symptom.** The standby took over after 53 s, and the ready pods were missing from DNS from 20 s until then.

**Cause.** The Lease and the watches share one HTTP/2 connection. Each call for the Lease timed out and used that connection again, until client-go's pings closed it after 45 s.

**Fix.** The controller pings after 1 s of silence, and waits 2 s. A transport for the Lease alone would have left the watches silent. Sharing also helps: if a dial reaches the lost server, the next call
for the Lease dials again 2.5 s later, and the waiting watches take that connection.

Short pings had been rejected, because a false alarm would list every pod again. The reflector now resumes a lost watch at its version (`MaxInternalErrorRetryDuration`), and lists after a 410, or
after a second loss within a minute. Since [a restore of etcd](kubernetes-etcd-restore.md) can hide behind any new connection, a list now follows that too.

**Cost.** An API server or a controller that stalls for 3 s causes a new connection, and a list in progress starts again.

**Test.** `TestLossOfTheLeaderAndItsAPIServerWithdrawsNoEndpoint`.
