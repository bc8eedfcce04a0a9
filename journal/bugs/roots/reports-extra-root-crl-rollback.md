# An older CRL of an extra root replaced a newer one

**Found by** an independent tester of the reports.

**How it showed.** `root add` with CRL number 1 after number 2 exited with 0, and OpenSSL accepted the revoked certificate again.

**Cause.** Nothing compared the file with the CRL in the bundle.

**Fix.** The command gets the latest bundle from a quorum, and refuses a lower number, or an earlier date, for a CA with the same
subject and key. `root remove` first allows a deliberate rollback. A request file is superseded by any later change of the roots.

**Options that lost.** A rule in the state would have to parse X.509, whose parser differs between Go versions, and would not
protect older state versions.

**Cost.** `root add --crl` needs a quorum also with `--out`.

**Test.** `testMigration` of `TestRoots` in `test/workloads`.
