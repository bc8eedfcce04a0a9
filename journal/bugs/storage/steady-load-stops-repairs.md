# A steady load stopped every scrub, and the replacement of a member

**Found by** an independent tester of the core, with `core4-steady-load-blocks-replacement` and `core4-steady-load-stops-scrub`.

**Symptom.** With sites 70 ms apart and 555 certificates a second, a new member of a pruned log never got its snapshot, and damage to a tile or to `secrets` was never found.

**Cause.** Two faults. `IsBusy` was always true: its estimate added the latency, which at that distance is mostly the network, to the window's requests divided by an unmeasured 250 a second, although the latency already covers those. And four jobs waited for `IsBusy` to end, without a bound: the scrub of tiles, that of snapshots and small files, the fetch of a past snapshot, and its offer.

**Fix.** The estimate counts the window only while requests queue for it, and the threshold grows by three round trips. My first version never counted it, which shortened the delay that a declined hedge names: a storm had 22,000 to 29,000 declined hedges instead of 13,000. The four jobs no longer consult it.

**Rejected.** A duty cycle, such as one step in ten while busy. Each job already has a rate: 64 tiles a second, 1 MiB of snapshot a second, and a quarter of a core and 8 MiB/s for each peer of a busy source. A second limit would only have made the manual's four hours untrue. The other users of `IsBusy` have bounds: compression waits for 200,000 entries, a snapshot for eight times its interval, and RSA keeps one worker.

**Cost.** A replica in a storm also reads and hashes up to 64 tiles a second.

**Tests.** `sim.PermanentBacklogStopsNoScrubOrRepair`, `sim.PermanentBacklogBlocksNoReplacementInAPrunedLog`, `ingress.RequestsInTransitAreNoBacklog`
