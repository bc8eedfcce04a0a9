# The revocation of a large host stalls every write

Fixed in state version 5, except for the listing of its certificates. An independent tester saw it, and wrote no script.

**How it showed.** Revoking a host with 100,000 instances blocked all writes for about 4 s.

**Cause.** The batch ended every lease, with all its leaves and any change of layout.

**Fix.** The batch retires the key and lists every certificate, and [ends leases within a budget](../../work-per-batch.md). The next batches end the rest.

**Cost.** Endpoints beyond the first 1,792 stay in DNS for up to 16 batches, with revoked certificates. The host's name and its remaining instances are refused meanwhile, with a code that clients retry.
A move would free such an instance at once, but it charges the new holder and revokes the certificates of earlier holders.

**Tests.** `TestRevocationEndsAuthorityAtOnceAndLeasesInSteps`, `TestRepeatedRevocationEndsItsLeasesAfterTheRecovery` and `TestNoBatchHasWorkInProportionToTheFleet` in `internal/state`.
