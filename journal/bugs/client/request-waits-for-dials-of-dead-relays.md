# A request waited 3 s for dead relays, beside a working one

**Found by** `sim.LossOfARegionsRelaysReachesNoReplica`, after an unrelated change had shifted its random choices. On the released code it failed for one of six other seeds.

**Symptom.** Twenty seconds after a host had left its region's dead relays, one request took 3.5 s, and sometimes went to the replicas.

**Cause.** The two attempts of a request went to the two best ranks. When the dead relays' penalties ended, or the log's list changed, both ranks could be dead relays. A pending dial gets 3 s, and the connected relay that had just served was third.

**Fix.** If the best relay is not connected, the required attempt goes to one that is connected and has no penalty. The optional attempt still dials the best, so hosts return to their local relays. The scenario passes for seeds 1 to 24.

**Test.** `calling.RequestDoesNotWaitForDialsBesideAWorkingRelay`
