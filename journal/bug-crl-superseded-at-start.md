# Open: a starting Go server accepts a revoked certificate

**Found by** an independent tester of the stored CRL. 17dd522 has it too.

**How it showed.** The two replicas of a server's datacenter were partitioned from the others before a revocation. In 20 of 20 starts
the server accepted the revoked certificate for 0.1 to 0.2 s after `WaitForCredential`.

**Cause.** Before the first sync announces the latest CRL, the client takes one replica's, and that ends `WaitForCredential`.

**Fix.** None was attempted. The wait could last until the held CRL has the announced index or the first sync has failed.
It must still end for a host without a quorum, a revoked host, and state version 1.

**Test.** `test/knownbugs/crl-superseded-at-start.py`, an expected failure.
