# State version 3 barred a token that followed a revocation under version 2

**Found by** an independent tester of upgrades. It began with 474bcdd.

**Symptom.** A host was revoked and a token created, both under version 2. After the upgrade the join exited with 3 and asked for a new token.

**Cause.** Version 2 records neither the index nor the age of a token's creation, so version 3 barred every token of version 2 for that name.

**Fix.** That rule is undone. A revocation keeps the effect that it had under version 2, and bars the token that the host presented last.
Repeating it under version 3 bars every earlier token.

Ordering the two by age is impossible: `ExpiryAge` includes an unknown lifetime, and `RequestExpiry` a validity of up to 30 days.

**Cost.** The upgrade no longer bars the other earlier tokens of such a host, which admitted it until then. The undone rule rarely did:
version 2 deletes the host's record within a day of the `token revoke` that `host revoke` asks for.

**Test.** `state.TestUpgradeDoesNotBarATokenFromAfterARevocation`.
