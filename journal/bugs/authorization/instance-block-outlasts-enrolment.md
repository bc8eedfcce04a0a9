# A revoked instance ID stayed blocked after its host was revoked

**Found by** an independent tester. The note `user-instance-block-outlasts-enrolment` had no script.

**How it showed.** After `instance revoke` and `host revoke`, another host could not take the ID, also once the host's name had joined again.

**Cause.** The daily check of the tombstone asked whether the name was enrolled, so a later host of that name kept the block without end.
The manual also omitted the day until that check, which [the design](../../revocation-changes.md) has.

**Fix.** From state version 5 the check ends the block if the name was revoked after the instance's last request. The manual states the day.
The block still does not end at once with `host revoke`, which would have to visit tombstones that no index lists by host.

**Cost.** None. A name that only lapsed by absence, and joins again before the check, keeps the block.

**Test.** `TestLaterEnrolmentOfTheNameDoesNotKeepAnInstanceBlocked` in `internal/state`.
