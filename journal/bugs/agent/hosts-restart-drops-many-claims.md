# A restart withdrew the claims beyond about 370 of one user

**Found by** an independent tester of the agent (`hosts-restart-drops-many-claims`).

**How it showed.** About 230 of 600 running instances left their service for up to 11 s.

**Cause.** Repeated claims waited for the rate of new ones, and the reconciler released them meanwhile.

**Fix.** A claim waits for the agent's first listing, and passes the limiter if the predecessor has held its instance. Reserving a token and returning it after the listing was rejected on paper: the limiter restores only the last reservation.

**Cost.** None: no certificate can be issued before that listing.

**Test.** `TestInheritedClaimsDoNotWaitForTheRate` in `internal/agent`.
