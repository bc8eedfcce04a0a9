# A revoked host kept an old CRL for a minute

**Found by** an independent tester of the agent's files.

**How it showed.** With the two replicas of its datacenter cut off from the others, a revoked host's `crl.pem` lacked its own
revocation for 59 to 76 s.

**Cause.** A revoked host may not sync, so nothing announces the latest CRL to it. It asked one replica, counted that replica's
old list as a success, and waited a minute.

**Fix.** After the refusal the client also asks a quorum for their latest lists, and repeats that with a backoff until it
succeeds. From then on it asks one replica after another every 3 s, in place of its syncs, so later CRLs arrive too.

**Options that lost.** A quorum poll every few seconds would cost seven whole lists for each revoked host. The short interval
begins only after a quorum has answered, so that a liar's refusal during an outage cannot speed up the whole fleet.

**Cost.** One quorum poll for each revoked host, and then a small request every 3 s. A later CRL is up to 3 s later for each
replica that is behind.

**Test.** `TestRevokedHostGetsTheRevocationListFromAQuorum` in `client`.
