# `recover` reads a receipt from a pipe twice

**Found by** an independent tester of the operator's tools.

**How it showed.** With `--receipt <(cat FILE)` it waits, and then exits with 1 and `receipt does not start with the line`. A repetition succeeds.

**Cause.** `buildDatedRecovery` builds the plan again after the wait, which loads each receipt again.

**Fix.** None yet.

**Test.** `test/knownbugs/recover-reads-piped-receipt-twice.py`.
