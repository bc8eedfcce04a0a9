# A Service that selected static pods had no endpoints and no event

**Found by** an independent tester of the connectors, by reading.

**Cause.** The controller ignores mirror pods, since any node can create one in any namespace with any labels. Neither an event nor the manual said so.

**Fix.** The Service gets the event `NotRegistered` with the pod's name. Registering such pods would let one node answer for any service.

**Test.** The case `mirror` of `TestInstancesOfAPod`.
