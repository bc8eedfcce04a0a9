# An instance without files took its roots from an old state file

**Found by** the developer who fixed the same fault for files, by reading the code.

**How it showed.** A test showed that the Workload API served a new certificate with the state file's bundle while no replica had
supplied a CRL. That bundle can hold a removed root.

**Cause.** Only files record which roots a workload had before a restart.

**Fix.** Unless its credential comes from files, an instance is served only once a replica has supplied a CRL with its bundle. It
needs a quorum for its certificate anyway.

**Options that lost.** Taking the roots from another instance's directory would let that workload choose them.

**Cost.** A first SVID waits for the first CRL. A replica that is behind can still supply an older bundle until the first sync
names the latest.

**Test.** `TestInstanceWithoutFilesIsNotServedWithTheRootsOfTheStateFile` in `internal/agent`.
