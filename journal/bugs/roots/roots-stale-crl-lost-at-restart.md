# Replicas that restarted without a quorum served neither a CRL nor the roots

**Found by** an independent tester of the roots.

**How it showed.** Three replicas were down and the other four restarted. `septet crl --allow-stale` and
`septet cert root --allow-stale` exited with 4, while stale names were served.

**Cause.** The signed CRLs were only in memory, and signing them again takes a quorum. The roots are sent only with a CRL.

**Fix.** Disk maintenance stores the latest signed publication in the file `publication`, with a checksum. A start loads it if the chain
verifies its head and the log contains that head. Until the replica has caught up, a query gets the restored CRL only at
the end of its 2 s wait, so that a cluster with a quorum still supplies a newer one first. The distribution point still serves nothing until then.

**Options that lost.** Storing only the signatures: the state has only the latest publication, which may commit just before the quorum is lost.
Writing the file before the CRL is served would add two syncs to each revocation.

**Cost.** One write of the CRLs and the bundle per publication, at most once a second. A crash within that second restores the previous CRL.

**Tests.** `TestRestartWithoutAQuorumKeepsTheRevocationListsAndTheBundle` and
`TestRestartWithAQuorumPrefersTheLatestRevocationListToTheStoredOne` in `internal/testing/sim`.
