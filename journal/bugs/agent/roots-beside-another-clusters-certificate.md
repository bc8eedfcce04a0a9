# The agent replaced the roots beside another cluster's certificate

**Found by** an independent tester of the delivery of roots without a usable certificate, by reading, before its release.

**Symptom.** During a migration, a directory had the certificate of the same service and instance from another cluster. An agent that could not yet get its own
certificate would write its roots and CRL beside that one, whose peers the workload then rejects.

**Cause.** The agent compared only the service and the instance.

**Fix.** The certificate must have the instance's name in the cluster's domain, and its receipt must not name another genesis. A damaged receipt names none.

**Cost.** One more file is read at the start of an instance.

**Test.** `agent.TestCertificateOfAnotherClusterIsNotTheInstancesOwn`.
