# A test of the ACME server failed in its cleanup

**Found by** CI: `TestHungAccountDirectoryStopsNoOrder` ended with `TempDir RemoveAll cleanup: directory not empty`. It had passed
two whole local runs.

**Cause.** The test blocks a write until it times out, and unblocks it as it returns. That write and its rollback then create files
while `testing` removes the directory. The server is right to finish them; the test did not wait.

**Fix.** The fixture's cleanup waits for an operation that has timed out. No assertion changed.

**Test.** The same test, run 100 or more at a time on a disk and on a tmpfs: 11 of 400 runs failed before, and none of 1,000 after.

**Wrong guess.** A few passes were taken as proof. A test that takes 10 s and mostly waits can run a hundred times in those 10 s.
