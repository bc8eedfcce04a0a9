# A new leader proposed a carried-over request again

**Found by** `sim.NewLeaderRepeatsNoCarriedOverRequest`, after an unrelated change had altered its history. It also failed for 8 of 24 seeds without that change.

**Symptom.** After a view change, the first batch of the new leader repeated a request of the slot before it. Execution skipped the duplicate, but it counted as the leader's waste.

**Cause.** The leader learns which requests a new view carries over when it drains its core, which is deferred. A proposal that had been deferred earlier ran between the start of the view and that drain.

**Fix.** The leader proposes only once it has observed the active view. The drain then requests the proposal again.

**Cost.** None that was measured.

**Test.** The same, which now passes for seeds 1 to 40.
