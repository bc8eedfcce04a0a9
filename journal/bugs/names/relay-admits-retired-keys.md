# A relay gave a host one share for each key that it had just retired

**Found by** a review of [the same fault at replicas](../roots/shares-of-retired-keys.md). The release has it too.

**How it showed.** In a unit test, a host rotated its key and kept its connections. The relay served every key for up to 60 s, each with its own rate limit. A host may rotate 16 times in a row.

**Cause.** A relay accounts by key, and `CheckKeys` did not say which keys belong to one host.

**Fix.** The new call `GetKeyAccounts` returns a hash of each key's account. When a relay admits a key, it checks the account's previous key at once, which the replicas then deny.
Replicas still answer `CheckKeys` for relays of the release.

**Options that lost,** on paper.
- One share for each account. One faulty replica could then put all hosts under one rate limit. Now a false account at most doubles the checks.
- Checking the other keys of the same source address. A second address evades that, and hosts behind one NAT would be checked continuously.

**Cost.** A reply has 32 bytes for each key, and a relay has one index entry for each connection. A new relay needs new replicas, as the upgrade's order provides.
Each rotation still starts with a full burst. One replica still suffices to admit a key, so a faulty or lagging one can admit a retired key, as it can a revoked one.

**Tests.** `relay.TestRelayAdmitsOneKeyOfAHost`, and `test.TestRelayDeniesARetiredKeyWhenItAdmitsTheNextKey` on separate processes.
