# Raising the state version retires the active root (open)

Found by an independent tester of the repeated retirement, which introduced it. A recovery under state version 2 dropped the cancellation of a rotation,
and the admins then activated the new root. Raising the state version retired that root, and OpenSSL rejected its certificates.

**Cause.** The upgrade records the earlier loss, and the members report the cancellation regardless of the later activation.

**Test.** `test/knownbugs/roots-state-version-retires-active-root.py`.
