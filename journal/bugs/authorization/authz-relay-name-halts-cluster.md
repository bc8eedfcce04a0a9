# The 49th relay of a datacenter with a long name halted every replica

**Found by** an independent tester of authorization.

**How it showed.** With 49 relays of both address families in a datacenter whose name has 57 or more characters, all seven replicas
exited with `wire: encode *schema.Endpoint: length 64 exceeds the maximum of 63`, and again after each restart.

**Cause.** A large service with both families is listed as an instance of `_dual-stack`. An instance name holds 63 bytes, and
`_relay.<datacenter>` has up to 70. The effect ran after ordering, so the WAL made every start execute it again.

**Fix.** A service whose name does not fit is not listed. The list only tells the DNS server whether a sample can lack a family; no DNS
question maps to a relay service, and resolvers read all its endpoints. The rule needs no state version, since no such entry was ever logged.

**Options that lost.** Refusing long datacenters at enrolment leaves enrolled hosts and halted clusters as they are. A hashed or longer
name changes a format that released resolvers decode. Omitting all relay services would change logged name roots.

**Cost.** None.

**Tests.** `state.TestLongestValuesCrossEveryCountThreshold` panics without the fix. It also fills the extra roots, the roots, the admins and
the members. `state.TestLongestValuesStopNoReplica` runs seeded random operations with strings and lists of maximum length from each state
version, and replays and restores after every batch; 60 seeds found no other effect that fails. On real processes, a cluster that 17dd522 had
halted (7 of 7 replicas) was restarted on the fixed program: it listed all 49 relays and issued a certificate.
