# Two `request sign` commands at once lost a signature

**Found by** an independent tester of authorization and the command line.

**How it showed.** 31 to 42 of 100 files lacked a signature whose command had exited with 0.

**Cause.** The command read the file and replaced it without a lock. `genesis sign` did the same.

**Fix.** Both use `disk.UpdatePath`, which locks the file from the read to the rename, and checks after locking that the path
still names that inode. The client's state file and the enrolment marker use it too. Signing through a symbolic link now
updates its target.

**Options that lost.** A lock on the directory would wait forever in the agent's state directory, which the agent holds
locked. A separate lock file stays behind, with an owner that can shut the next admin out.

**Cost.** A command waits up to 30 s for another one, and then fails.

**Test.** `TestConcurrentSigningLosesNoSignature` in `internal/cli`, and `TestUpdatePathLosesNoConcurrentUpdate` in
`internal/base/disk`.
