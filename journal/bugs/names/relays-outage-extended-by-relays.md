# Faulty relays extended an outage of lookups

**Found by.** An independent tester of the relays, with the script `relays-outage-extended-by-relays`.

**How it showed.** After an outage of a minute, hosts whose relays were cut off refused lookups for up to 31 s more. That is now at most 1 s.

**Cause.** Once the replicas had confirmed an outage, a resolver asked them only every 2.5 to 45 s, whatever the size of its fleet.

**Fix.** That backoff is deleted. A replica without a quorum [refuses the grant](../../fallback-design.md), and says when to ask again: after half a second in a small fleet.

**Cost.** While a granted relay calls a replica, that one grants nothing for 5 s after an outage, so that the relays can catch up.

**Test.** `sim.TestRelaysThatAreCutOffProlongNoOutageOfLookups`.
