# A starting Go server accepts a revoked certificate

**Found by** an independent tester of the stored CRL. 17dd522 has it too.

**How it showed.** The two replicas of a server's datacenter were partitioned from the others before a revocation. In 20 of 20 starts
the server accepted the revoked certificate for 0.1 to 0.2 s after `WaitForCredential`.

**Cause.** Before the first sync announces the latest CRL, the client takes one replica's, and that ends `WaitForCredential`.

**Fix.** `WaitForCredential`, the agent's readiness, its first write and its first SVID wait until a quorum has confirmed a held CRL. A sync does that,
or a poll of the members under state version 1 and for a revoked host. The wait ends 5 s after the start. The first sync or certificate extends or
resumes it for 10 s, so a client that starts in an outage is covered too. Ending it at the first failed sync was not built, since one failure does not show that the quorum is lost.

**Cost.** A start waits for one sync, and for 5 s without a quorum. Under state version 1 each start fetches the CRL from all members.

**Tests.** `client.TestWaitForCredentialAwaitsTheLatestRevocationList`, `client.TestWaitForCredentialEndsWithoutAQuorumAndResumesWithOne`,
`agent.TestFirstFilesHaveTheLatestRevocationList`. The tester's script then accepted the certificate in 0 of 10 starts.
