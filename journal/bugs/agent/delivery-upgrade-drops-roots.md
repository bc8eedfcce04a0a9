# An upgraded agent without its state file removed roots from valid files

**Found by** an independent tester of the agent's deliveries.

**How it showed.** At the first start on the release's files, without a state file or a quorum, `bundle.pem` went from three roots
to one and `crl.pem` from two CRLs to one.

**Cause.** Two fixes met. An instance now restarts once the chain arrives, when the client has only the chain's initial bundle. And
[files without a valid MAC](hosts-restart-adopts-altered-bundle.md) could only remove roots from that bundle. The release wrote no MAC.

**Fix.** A missing MAC is no longer taken for a wrong one. Such roots stay in their files until a replica supplies a CRL, unless the
client's bundle is provably later. They get no MAC that vouches for them, and the Workload API serves only the verified ones.

**Options that lost.** Postponing the whole write would also postpone a new owner, mode or directory. Keeping the roots beside a wrong MAC too
would leave an appended CA in `bundle.pem` again.

**Cost.** Whoever can edit a directory and deletes the MAC keeps a root in that file, as it could by editing it after the start.

**Test.** `TestFilesWithoutAMACKeepTheirRootsUntilAReplicaAnswers` in `internal/agent`.
