# State version 3 bars a token that followed a revocation under version 2 (open)

**Found by** an independent tester of upgrades. It began with 474bcdd.

**Symptom.** A host was revoked and a token created, both under version 2. After the upgrade the join exits with 3 and asks for a new token.

**Cause.** Version 2 records the index of neither, so `getMinTokenIndex` bars every token of version 2 for that name.

**Fix.** None was tried. Admitting all such tokens would let a revoked host return with an earlier one.

**Test.** `test/knownbugs/tokens-upgrade-bars-later-token.py`, an expected failure.
