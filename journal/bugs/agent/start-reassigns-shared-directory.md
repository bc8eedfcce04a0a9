# At the start, a linked directory can pass to another instance

**Found by** an independent tester of the agent.

**How it showed.** The directory of `api` is a link to that of `web`. After a start with expired certificates, `web/cert.pem` had the
certificate of `api` on about half of 12 hosts. The agent is unready, and `septet config check` reports the link. 17dd522 has it too.

**Cause.** `directoryRegistry` gives the directory to the first writer. Without a valid stored certificate, the order of issuance selects it.

**Wrong guess.** Restarts with valid stored certificates did not show it.

**Fix.** A store does not take a free directory whose certificate names another instance, if the configured directory
of that instance resolves to the same path.

**Still open.** Without such a certificate the first writer gets it (`agent.KnownBugSharedDirectoryWithoutACertificateGoesToTheFirstWriter`).

**Option that lost.** A reservation during each instance's start would race with the writes of instances that have already started,
and would miss a volume that is mounted later.

**Cost.** Each instance reads `cert.pem` once more before its first write.

**Test.** `TestSharedDirectoryStaysWithTheInstanceOfItsCertificate` in `internal/agent`.
