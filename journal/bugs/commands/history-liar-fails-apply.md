# One liar made `septet apply` fail on a valid file

**Found by** an independent tester of request histories. [The fix for refusals at admission](../consensus/ordering-admission-refusal-commits.md) had caused it, and no release has it.

**How it showed.** One replica accepted requests and discarded them. A policy file had 64 tables with `absent = true` whose groups did not exist.
Every run exited with 4, and the table after them was never sent.

**Cause.** A rejection is an unknown outcome while a replica holds the request. `apply` recognized only a confirmed rejection as "already absent", and took any other for a lost quorum.
For the same reason the agent repeated a rejected withdrawal for ever, and ACME reported a rejected order as `serverInternal`.

**Fix.** All three use `FindRejection`. A removal that a replica still holds is harmless, because a later creation of the group or operator supersedes its sequence number.

**Option that lost,** on paper. Reading the groups first, to send no needless removal. It costs a state read on each run, and a concurrent deletion still causes the rejection.

**Cost.** None. With such a liar each 64 absent tables still take up to 5 s, and any other rejection still exits with 4.

**Tests.** `cli.TestApplyContinuesAfterARejectionWithAnUnknownOutcome`, `agent.TestRejectionWithAnUnknownOutcomeEndsAWithdrawal` and `acme.TestRejectionWithAnUnknownOutcomeIsUnauthorized`.
