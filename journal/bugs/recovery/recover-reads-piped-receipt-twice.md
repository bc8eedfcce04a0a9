# `recover` reads a receipt from a pipe twice

**Found by** an independent tester of the operator's tools.

**How it showed.** With `--receipt <(cat FILE)` it waits, and then exits with 1 and `receipt does not start with the line`. A repetition succeeds.

**Cause.** `buildDatedRecovery` builds the plan again after the wait, which loads each receipt again.

**Fix.** `credentials.ReceiptLoader` keeps each receipt's text, and each plan verifies it against the current chain.

**Rejected.** Keeping only the heads would leave the second read in `loadWithChain`, which repeats a load after an unknown epoch.

**Test.** `TestReceiptLoaderReadsAPipeOnceAndVerifiesEachLoad`.
