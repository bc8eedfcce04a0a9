# A lost certificate became valid again if the lost entries had raised the lifetime

**Found by** an independent tester of signed losses.

**Symptom.** The lifetime went from 20 s to 1 h after the mirror's last update. After the restore the CRL listed the lost certificate for 20 s, and `openssl verify` then accepted it.

**Cause.** The revocations of a loss expired by the lifetime of the kept state.

**Fix.** A member writes the longest lifetime to `peak-lifetime` in its key directory before it cosigns the change. If a recorded loss revokes for less, it submits a
ReportLostLifetime. The state extends the revocations to the longest lifetime that more than f members report, so liars can neither shorten nor lengthen them.

Signing the lifetime in the terms lost, since released programs parse those. Always revoking for the maximum lost, since the CRL could keep 3 MB for a year.

**Cost.** One operation and one file. The mark is never lowered, so a cluster that once had a longer lifetime lists a loss for that long.

**Test.** `state.LostSerialsStayRevokedForTheLifetimeThatACorrectMemberReports`, `sim.LostCertificateStaysRevokedForTheLifetimeOfTheDroppedBranch`.
