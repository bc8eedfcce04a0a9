# An etcd compaction during a list withdrew all but 500 pods

**Found by** an independent tester of the controller, with `kube-compaction-withdraws-pods`.

**Symptom.** etcd was compacted between two pages of the list of pods. 500 of 1,500 ready pods resolved afterwards, without a warning.

**Cause.** After a 410, client-go's pager asks once without a limit, and takes the result as complete. The controller's list function set the limit back to 500, to bound its memory.

**Fix.** The list function follows the continue tokens itself, and gives the reflector one complete page of compact objects. So it is right for whatever options the pager passes. An expired token fails
the list, which the reflector repeats. Honouring the missing limit would have held every complete pod in memory at once.

**Cost.** None.

**Test.** `TestEndpointsFollowTheModelThroughFailoversAndFaults` runs the stores, client-go's reflector and the pod controller against an API server that pages or streams, compacts, stalls and fails.
It compares every withdrawal and the final endpoints with a model, and fails in 5 of its 20 paged runs with the old function.
