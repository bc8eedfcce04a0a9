# A recovery request could carry an extra root that its signers did not see

**Found by** an independent tester of [the larger control record](../../control-record-coverage.md), before its release.

**Symptom.** The request file of a lossless recovery was edited to have a further extra root. `septet request show` printed the same lines for it
as for the original. Two admins signed, all seven members accepted, and the root appeared in an agent's `bundle.pem`. So the admin who creates the
request, or the member of `--control-from`, could make every workload trust any CA.

**Cause.** Members accepted any control record that claimed to be as late as their own, since that of a loss may be later. The admins' check was
the safeguard, and the description omitted the key state. That had only hashes of extra roots, which could add none. It already had the pending
membership change and the CRL distribution point, which were hidden in the same way.

**Fix.** The first fix only printed the key state, and left the check to the admins. Members and auditors now
[refuse a record without a proof](../../proving-the-control-record.md). `state.ReadRecordedChanges` gives the rest of the description, which also has the
cluster's own roots, their permitted names and the sharing.

**Cost.** More lines, and one signature in each member's status.

**Tests.** `sim.TestMembersRefuseAControlRecordThatNoQuorumHasLogged`, `audit.TestLosslessRecoveryWithAnUnloggedExtraRootIsMisbehaviour` and
`cli.TestDescriptionOfARecoveryNamesTheAuthorityInItsKeyState`.
