# `log mirror --repair` kept a damaged page of the epoch chain

**Found by** an independent tester of the operator's tools.

**How it showed.** A flipped bit at the end of an earlier page stayed after a repair that exited with 0. A restore still worked.

**Cause.** Each page ends with a head, and readers use only that of the last page. So the chain verified, and only its last page was written.

**Fix.** A repair writes every page.

**Test.** `mirror.TestRepairReplacesAnEarlierPageOfTheChain`.
