# A test of the agent waited for the write of an instance that had been replaced

**Found by** a developer who read `TestSharedDirectoryStaysWithTheInstanceOfItsCertificate`. It did not fail unmodified.

**Cause.** The agent starts without an epoch chain, so it cannot verify the stored certificate. Unless a new one is issued within 1 s,
`restoreCredentials` replaces the instance. The test kept polling the stopped one.

**Fix.** `waitForFirstWrite` loads the instance at each poll.

**Test.** With each reply to a request delayed by 1.2 s in a copy of the mock cluster, the test timed out before the fix, and passed 10 of 10 runs with it.
