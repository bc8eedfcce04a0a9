# A restart withdrew an endpoint whose check needs a client certificate

**Found by.** An independent tester of the connectors.

**How it showed.** With `failure_threshold = 1` and no files, the first probe after a restart failed with "certificate required", and a
healthy endpoint left DNS for 5 s.

**Cause.** The probe ran before the first certificate was issued, and its failure counted against the workload.

**Fix.** A failure does not count against a member if the server asked for a certificate and the instance had no valid one. It counts again
once the cluster rejects the instance's request.

**Options that lost.** Waiting for the certificate before any HTTPS probe would keep a dead workload in DNS for as long as issuance is
delayed.

**Test.** `TestMissingCredentialCountsAgainstAMemberOnlyAfterARejection`.
