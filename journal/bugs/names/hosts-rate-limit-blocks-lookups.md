# A host over its rate limit refused lookups when one replica was silent

Found by an independent tester of hosts. Agents with more requests than `operations_per_minute` gave SERVFAIL for cached names while one replica was paused.

Requests and syncs share one `calling.Caller`. Each refusal set the replica's retry time, and the retries kept the budget overdrawn. The silent replica
failed nothing, so it got the sync, and no hedge could start. In virtual time, with two silent replicas, a sync took up to 30 s.

A replica now has a second backoff for reads and syncs, which omits the refusals of requests as `overloaded`. An urgent call also does not wait for
what a request has overdrawn, up to one dial. It still spends the budget, so the rate of dials is the same. The ranking is unchanged.

Test: `TestRefusedRequestsDoNotHoldAnUrgentCallAtSilentReplicas`, with 40 seeds.

The tester also saw once that another instance's request took up to 10 s in this state. That was not examined.
