# A removed operator's token could still add entries

**Found by** an independent tester of [the cancellation of rejected requests](../../cancelled-requests.md), which caused it.

**How it showed.** The admins removed an operator. Twenty calls of `septet host join` with its token were refused, and added twenty entries.
Each token that it had created could log 256, and one more in 10 s, until it expired. A revoked token added none.

**Cause.** A token could cancel if it was unexpired, unrevoked and had uses left. That left out its sources, the author and the group.

**Fix.** A token whose author is retired, or whose group is deleted, is refused as unauthorized. Neither returns, so that refusal is final.
The check of an enrolment would have been wrong here: it also refuses a token whose author has lost the scope, which the admins can restore.

**Cost.** Two lookups for a token's cancellation.

**Test.** `state.TestTokenCancelsOnlyWhileItsSourcesCanAuthorizeIt`.
