# A backlog behind correct relays fed itself

**Found by.** A review of the release, with `septet-fleet large --hosts 12000 --instances 100000 --resolvers 200 --relays 6 --replica-cpus 30,31 faulty-burst`. It has no script.

**How it showed.** A burst brought 26,000 to 77,000 dials and up to 7,217 sockets to the replicas, and took 14 to 69% longer. On one core it collapsed. At the full size one run had 334,503 dials, 15,819 sockets, 286,123 refused lookups and 13 live hosts marked.

**Cause.** The counts of dials by cause showed five loops.

- Busy replicas admitted 55 hosts a second whatever their capacity. Each dialled three or four, and repeated a refused handshake every second without a new grant.
- An admitted host overtook the relays' queues, so it stayed. Such hosts had half of all commits.
- After four minutes of any backlogs, every host admitted itself.
- Heartbeats over TCP and polls for a head needed no grant.
- One late heartbeat column made a relay's hosts cancel their queued requests there, and queue them again at another.

**Fix.** [One fallback](../../fallback-design.md), whose page has the measurements and what remains. A relay that is demoted for heartbeats keeps its requests.

**Cost.** A busy replica admits far fewer hosts whose relays really fail, until their certificates near their end.

**Tests.** `sim.TestBacklogBringsFewHostsToTheReplicasAndExpiresNoCertificate`, `sim.TestHeartbeatsDialNoReplicaThatDeclines`, `calling.TestDemotionKeepsPendingAttempts` and those of `internal/replica/node/dialgrants_test.go`.
