# The agent loaded a stored credential through a workload's link

**Found by** an independent tester of hosts, from a lead in the code.

**How it showed.** The directory was a link in a parent that a workload's user owned. At its start the agent read a key from a
directory of mode 0700 that belonged to root, and served it through the Workload API.

**Cause.** The stored certificate, credential and CRL were read by path, on the assumption that a link gains nothing because the
credential must verify as this instance's. A copy of that instance's key elsewhere passes that check.

**Fix.** The reads [use the resolver of the writes](files-reload-command-follows-link.md), and stay within the directory.

**Test.** `TestStoredFilesAreNotReadThroughAnUntrustedLink` in `internal/agent`.
