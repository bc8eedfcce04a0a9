# A restarted agent adopted a foreign root from an altered bundle.pem

**Found by** an independent tester of hosts.

**How it showed.** A CA that had been appended to `bundle.pem` stayed there after a restart without a reachable replica, and the
Workload API served it. Before the fix in [files-restart-reverts-bundle.md](files-restart-reverts-bundle.md), a start
removed it.

**Cause.** That fix trusted every certificate in the file, assuming that whoever can edit the directory is its only user. The
Workload API's caller can be another user, and the manual says that a start replaces damaged files.

**Fix.** Each generation has `.bundle-mac`, with the bundle's version and an HMAC of that version and the roots under the host
key. With a valid one, the later of the files and the state file stands. Without one, the files can only remove roots, and cannot
take an extra root's CRL back.

**Options that lost.** If files could only ever remove roots, a state directory from a backup would drop an added root again. The
bundle's proof may need an epoch that such a state file lacks.

**Cost.** One more small file in each generation, hard-linked while the bundle is unchanged. Files of an earlier release or of
another host key have no valid MAC until their next write.

**Test.** `TestRestartRemovesARootThatTheAgentHasNotWritten` in `internal/agent`.
`TestRestartKeepsTheRootsInTheFilesUntilAReplicaAnswers` now gives its added root a MAC.
