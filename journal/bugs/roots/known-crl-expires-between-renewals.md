# A CRL expired before the certificate that came with it was renewed

**Found by** an independent tester of the known issues.

**How it showed.** Servers that loaded `crl.pem` with each new certificate, as the manual asks, rejected clients with "CRL has
expired".

**Cause.** A CRL was replaced at half of its life, so it could be delivered with under 50% of a lifetime left, and the next
renewal came at up to 60%.

**Fix.** Under state version 3 a CRL is replaced a quarter of a lifetime after it was logged. That is measured between the two
backdated starts, so a large `max_clock_skew` does not make every batch log one.

**Options that lost.** A longer validity would let a host that is cut off accept revoked peers for longer. Earlier renewals would
also protect older state versions, but raise every cluster's load by a quarter or so.

**Cost.** About twice as many periodic CRLs, and as many reloads for them: one every 90 minutes by default. Older state versions
keep their rule, since their entries must replay.

**Test.** `TestRevocationListOutlastsTheRenewalOfEachCertificate` in `internal/state`. The test of the half life now runs under
state version 2.
