# Java found only one of two roots with the same subject

**Found by** an independent tester of the agent's files.

**How it showed.** After `root add` of two certificates with one subject, `bundle.pem` had three roots and `keytool -list` found
two.

**Cause.** The subject was the alias in `truststore.p12`, and Java keeps one entry for each alias, without regard to letter case.

**Fix.** A root whose alias is taken gets its SHA-256 appended.

**Options that lost.** The hash alone would rename the aliases that users' scripts may select.

**Cost.** None.

**Test.** `TestRootsWithOneSubjectHaveDifferentAliases` in `internal/agent/credentials`.
