# The SRV subset of a large service hid an address family

**Found by.** An independent tester of the name service.

**How it showed.** A service of 20 local IPv4 and 40 remote IPv6 endpoints had no IPv6 target, although AAAA queries found them.

**Cause.** The check for a hidden family accepted any subset unless the question was A or AAAA.

**Fix.** SRV and ANY ask for both families. If the subset lacks one that the name may have, up to 32 endpoints of that family are added. The
list of dual-stack services now also covers named ports.

**Options that lost.** Redrawing the whole subset from all endpoints would have added remote endpoints of the family that was not missing.

**Cost.** An SRV query for a large service also caches the list of dual-stack services. For a large alias, or under state version 1, no list
exists, so a subset of one family makes the resolver hold all endpoints, as an AAAA query already did.

**Test.** `TestServiceRecordsHaveEveryAddressFamily`.
