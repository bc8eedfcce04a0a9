# A service was NXDOMAIN above a name that resolved

**Found by.** An independent tester of the name service.

**How it showed.** While its only instance was unhealthy, `db.svc` gave NXDOMAIN and `d1.db.svc` an address. By RFC 8020 a cache may then
deny the second name too.

**Cause.** The response code depended on the members alone.

**Fix.** A service without members is NXDOMAIN only if its withdrawn section is empty under the same head. `_tcp.<service>.svc` exists
exactly while its service does.

**Cost.** The first query for an absent service can take two syncs instead of one, and its answer holds two records of the cache.

**Test.** `TestWithdrawnInstanceKeepsItsOwnName`, which had expected the wrong code.
