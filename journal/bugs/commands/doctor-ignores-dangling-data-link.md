# `doctor` passes a data directory that links to a missing directory

**Found by** an independent tester of the operator's tools.

**How it showed.** In 16 layouts of owners, modes and links, `doctor` was compared with a start of the replica. Run as the replica's user, it passed this one, in which the replica exited.

**Cause.** `checkDisk` takes a dangling link for a directory that the replica will create, and checks its parent.

**Fix.** The search for an existing parent stops at a dangling link, which then fails the check. A `files.directory` is exempt,
since the agent creates the target of a link there.

**Test.** `doctor.TestDanglingLinkIsNotWritable`.
