# No ACME client can register while the state directory is very slow

**Found by** an independent tester of [the fix for a hung account directory](acme-hung-account-directory.md).

**Symptom.** With 6 s for each fsync, certbot cannot register. Existing accounts renew.

**Cause.** The write takes 12 s, and `diskGuard` fails it after 10 s and rolls it back.

**Fix.** None yet. The earlier bug was worse: on a frozen volume, certbot's renewal fails at befbca9 and succeeds now.

**Test.** `test/knownbugs/acme-slow-disk-refuses-accounts.py`.
