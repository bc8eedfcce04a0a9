# Relays that replayed old heads made every request expire

**Found by** a second reader of the relay code.

**Symptom.** Both relays answered `GetChain` with the head of two validities ago. The request of a new process was refused as expired, and ended with an unknown outcome. No
fallback started, since the relays had answered every call promptly.

**Cause.** After an outage the log's age lags on every host, so a host with relays accepted any head that had advanced since the last reply. Relays can replay old heads at any pace.

**Fix.** Such a head must also match the wall clock. Otherwise the host asks the members, as one without relays does. Refusing it until the usual fallback lost on paper: every
command of a host with a wrong clock would wait for two thirds of its timeout.

**Cost.** A host with a wrong clock dials f+1 replicas at its start and after an outage.

**What remains.** Relays that know by how much a host's clock is behind can match it, as [a stale replica can](requests-wrong-clock-stale-head.md). So can any relays if no member answers within 2 s.

**Test.** `sim.TestOldAdvancingHeadsOfRelaysFailNoRequest`.
