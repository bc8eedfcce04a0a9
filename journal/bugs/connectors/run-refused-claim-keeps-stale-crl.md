# A command without a next certificate got no CRL after a restart of the agent

**Found by** an independent tester of the connectors, with `run7-refused-claim-keeps-stale-crl`.

**Symptom.** The command still had a valid certificate, and accepted a peer 40 s after its revocation. Its Workload API closed each connection.

**Cause.** The roots and the CRL travelled only beside a certificate, and a restarted agent has none for a claim. The same followed a revocation, a move, a removed rule,
a limit of the user, and a wait for the host's allowance or an RSA root.

**Fix.** `POST /v1/trust` sends both without a claim. `septet run` calls it from the end of a claim until the next one's first files, so one response writes at a time. The Workload API serves
bundles from it. It sends nothing [before a quorum has confirmed the CRL](run-gets-older-crl.md). `septet run` keeps the last CRL of a trusted root for which a restarted agent has none.

Sending the files before each refusal was rejected: the retries back off to 30 s, and each may log two entries.

**Cost.** A second connection while a claim is not held. A command that an earlier `septet run` has started is not helped. A restarted agent refuses a user for whom it has no rule at all,
since each response holds a copy of the CRL; `septet run` then warns.

**Tests.** `TestRunWithARefusedClaimFollowsTheCRLAfterARestart`, `TestCRLIsKeptOnlyForATrustedRootThatTheUpdateOmits`.
