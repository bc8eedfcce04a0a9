# With a damaged state file, a restarted agent never loaded its stored credentials

**Found by** an independent tester of the connectors.

**How it showed.** With an empty state file and no quorum, the Workload API stayed unavailable, although the agent had fetched the
chain again and the files held a valid certificate.

**Cause.** The files were read once, at the start, when the client could verify nothing. A CRL that could not be verified was also
recorded as restored.

**Fix.** An instance that found a certificate which it could not use, and has been issued none, is restarted when the client's
epoch or bundle changes. That is the path of a reload, so the identity, the listeners and the CRL all get what a normal start
gives them. A CRL counts as restored only after a success.

**Options that lost.** Waiting for the chain before the start fails if no replica is reachable yet. Giving a running identity a
credential would need a new call in the Go client.

**Cost.** The agent compares two numbers for each instance every second.

**Test.** `TestStoredCredentialIsLoadedOnceTheChainArrives` in `internal/agent`.
