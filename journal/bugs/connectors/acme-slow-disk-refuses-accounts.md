# No ACME client can register while the state directory is very slow

**Found by** an independent tester of [the fix for a hung account directory](acme-hung-account-directory.md).

**Symptom.** With 6 s for each fsync, certbot cannot register. Existing accounts renew.

**Cause.** The write takes 12 s, and `diskGuard` fails it after 10 s and rolls it back.

**Fix.** The timeout was short because the write held the mutex of all requests. A longer one would have stopped every renewal for that long. A write now holds only the guard,
and an account change lasts while its client waits, up to 50 s. A handler that needs the guard is run again once it has it, so it decides on the accounts that it then stores.

**Test.** `TestAccountsAreCreatedOnASlowDirectory`. It replaces a script with certbot and strace, which passed after the fix.
