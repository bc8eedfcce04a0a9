# A join that waits for a recovery reports a false conflict

**Found by** an independent tester of the core, in a record of clients under repeated recoveries with a loss.

**How it showed.** One `host join` was rejected because the token's tree of size 65 was no prefix of the tree of size 2800. The recovery had kept 2,729 entries.

**Cause.** `checkPinnedTree` keeps the head that it read before the recovery dropped it.

**Fix.** None yet. `cert verify`, `cert issue`, `name deregister` and `crl` gave the right result when they waited for the same kind of recovery.

**Test.** `test/knownbugs/restore-join-reports-false-conflict.py`, an expected failure.
