# A series of revocations keeps a server down that `reload_command` restarts

**Found by** an independent tester of the agent, who compared the delivery with that of 17dd522.

**Symptom.** With one revocation a second anywhere in the cluster, a Java server that `reload_command` restarts answered 2 of 238 requests.
At 17dd522 it answered 83 of 150.

**Cause.** [The fix for late CRLs](crl-delivery-delay.md) shortened the pause between writes from 5 s to 1 s, and starts it at the write
instead of the end of the reload. A command that takes over 1 s is therefore repeated without a pause.

**Fix.** After a `reload_command` has succeeded, the next write waits 5 s, or a tenth of a shorter certificate lifetime, as at 17dd522.
Instances without a reload keep the pause of 1 s. Those with a signal kept it too at first, [which was wrong](reload-signals-keep-server-down.md).

**Failed attempt.** The pause first applied to every write. A tester then saw a workload keep a revoked certificate for 5.5 s instead of 1.5 s, and
one of 10 s for 0.9 s after its expiry. Exempting every new certificate [failed too](reload-command-misses-new-certificate.md). The first rule was restored, with those costs.

**Option that lost.** A pause as long as the command took. `systemctl restart` of a simple unit returns before the server listens.

**Cost.** A second CRL reaches the files of such an instance as late as at 17dd522.

**Test.** `agent.TestRevocationsLeaveAPauseAfterAReloadCommand` and `agent.TestReloadPauseDelaysACertificateToo`.
