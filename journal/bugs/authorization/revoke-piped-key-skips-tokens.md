# `host revoke` names no token if its key comes from a pipe

**Found by** an independent tester of the operator's tools.

**How it showed.** With `--admin-key <(cat alice.key)` the revocation committed, and the check of the tokens failed with `found no PEM block`.

**Cause.** `readState` reads the key file a second time.

**Fix.** `signingFlags` keeps the first key for every later session of the command.

**Test.** `operations.TestOperatorListsAndRemovesWhatHostsHold`.
