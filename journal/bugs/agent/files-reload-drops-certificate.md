# A reload that changed an instance's directory dropped its certificate

**Found by** an independent tester of the agent's files.

**How it showed.** Without a quorum, the new directory stayed empty although the old one held a certificate with 6 hours left.

**Cause.** The successor took its predecessor's credential only from memory, which a credential leaves once it is in the files.

**Fix.** It reads the predecessor's memory, then the predecessor's directory, and then its own, and takes the certificate with the
highest index. The roots that stood in the old files pass on too. This also covers a change from files to the Workload API.

**Options that lost.** Keeping every credential in memory costs 6 KB for each instance.

**Cost.** None.

**Test.** `TestChangedInstanceKeepsItsCertificateWithoutAQuorum` in `internal/agent`.
