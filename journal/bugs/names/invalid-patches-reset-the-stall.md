# Lying relays could keep a host on an old CRL without end

**Found by.** Reading what the routing counts as a result of a relay. It was never released.

**How it showed.** With 14 relays that sent invalid patches and withheld whole lists, a host had no new CRL after 200 s, and never called a replica. It did report that its CRL was not current.

**Cause.** The second invalid patch ended its call as a success, so that a new call could ask for the whole list. A success resets the time for which the relays have stalled, and no fetch lasted as long as the wait for the replicas.

**Fix.** The same call asks for the whole list in its further attempts. A fresh announcement also disproves a relay's claim of an outage, so that claim now holds the call only as long as silence does:
at most 36 s in place of 300.

**Test.** `TestInvalidPatchesDoNotRestartTheWaitForTheReplicas` in `internal/testing/sim`.
