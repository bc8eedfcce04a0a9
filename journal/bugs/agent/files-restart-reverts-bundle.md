# A restarted agent put a removed root back into bundle.pem

**Found by** an independent tester of the agent's files.

**How it showed.** The state directory was full during `root remove`. After a restart without a reachable replica,
`bundle.pem` trusted the root again. A state directory from a backup removed an added root in the same way.

**Cause.** The restored CRL was paired with the state file's bundle, which can be older than the files, and that bundle was
written.

**Fix.** At its start an instance compares the roots and the extra roots' CRLs in its files with the client's bundle. If they
differ, the files stand, for the Workload API too, until a replica supplies a CRL. The exception is a bundle whose version is
at least the stored CRL's number, which is provably not older. The roots are parsed and encoded again, and serve only the
instance whose directory holds them, so a workload that edits its directory gains nothing.

**Options that lost.** Retrying the save does not help against a restored state directory, and it is already repeated after
each CRL. Storing the bundle's proof in each directory would not cover the directories that exist, and needs an epoch that
the older state file may lack.

**Cost.** An instance without files still has only the state file. Each start parses `bundle.pem` once more.

**Test.** `TestRestartKeepsTheRootsInTheFilesUntilAReplicaAnswers` and `TestRemovedRootReturnsOnlyWithALaterBundle` in
`internal/agent`.
