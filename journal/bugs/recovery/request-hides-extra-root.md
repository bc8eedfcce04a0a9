# A recovery request could carry an extra root that its signers did not see

**Found by** an independent tester of [the larger control record](../../control-record-coverage.md), before its release.

**Symptom.** The request file of a lossless recovery was edited to have a further extra root. `septet request show` printed the same lines for it
as for the original. Two admins signed, all seven members accepted, and the root appeared in an agent's `bundle.pem`. So the admin who creates the
request, or the member of `--control-from`, could make every workload trust any CA.

**Cause.** Members accept any control record that claims to be as late as their own, since that of a loss may be later. The admins' check is
the safeguard, and the description omitted the key state. That had only hashes of extra roots, which could add none. It already had the pending
membership change and the CRL distribution point, which were hidden in the same way.

**Fix.** `state.ListRecordedOperations` gives the extra roots, the pending change, the RSA activations and the distribution point, and the
description prints each as it does that operation's own request. The cluster's own roots and the sharing are still not printed.

**Cost.** More lines to check.

**Test.** `cli.TestDescriptionOfARecoveryNamesTheAuthorityInItsKeyState`.
