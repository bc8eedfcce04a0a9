# One faulty replica made a relay hold gigabytes of unverified replies

**Found by** an independent tester of Byzantine faults. Script: `byzantine-future-epoch-exhausts-relay`, adapted to the project's liar
(`future-receipts`). The adapted copy still shows the bug at 717bba9d.

**Symptom.** A replica answered each request with 4 MiB under a head of an unknown epoch, and no `GetChain`. At 60 requests a second, a relay grew to 5 GB.

**Cause.** Each such reply waited for a download of the chain, without a bound and beyond the end of its call. Agents and Go clients had the same code.
A relay's `Rejection` started a download of its own for each reply, and a resolver kept a sync's reply until its download ended.

**Fix.** A waiting reply is released when its call or sync ends, the replies of one connection share 16 MiB, and rejections share their downloads.
The result of a request is invalid at once if it has more than a receipt and a certificate, so its sender is avoided even if another replica answers first.
A relay also removes the bytes of a result that it does not verify; it used to forward up to 16 MiB of them with a valid receipt. See the [design](../../peer-cost.md).

**Cost.** If more than 16 MiB of correct replies on one connection precede a new epoch, the later calls are tried elsewhere.

**Tests.** Those of `trust/epochwaiters_test.go` and `peers/exchange_test.go`, `names.TestEndedSyncReleasesAReplyThatWaitsForItsEpoch` and
`sim.TestRelayForwardsNoBytesThatItHasNotVerified`.
