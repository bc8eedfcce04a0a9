# A batch's work follows its requests, and not the fleet

## Problem

Every write waits for the batch before it. Testers found [one registration that stalled all writes for 3 s](bugs/endpoints/followup-layout-change-stalls-cluster.md),
and [a revocation that did so for 4 s](bugs/endpoints/revocation-stalls-writes.md). So I listed every loop of `internal/state` whose length the request does not bound.

| Step | Its work before | From state version 5 |
|---|---|---|
| A service's first or last live endpoint | all leaves of the service | 48 endpoints, or one and a transition |
| Its 49th member | all its instances, also the withdrawn | its 48 members |
| The queue of marks and adoptions | 1,792 endpoints of up to 190 leaves each | counts their leaves |
| Expiry | 2,048 leases of as many leaves | 16,384 leaves, beyond 8 of each lease |
| The revocation of a host, also when a recovery repeats it | all its leases and leaves | its certificates at once; its leases within a budget, and within 16 batches |
| A revocation that is refused for a lease outside the scope | all leases, for each copy that a faulty leader proposes | once in a batch |
| A change of a group, the revocation of a token | one record; hosts meet it at their next request | the same |
| Marks | 8,192 incarnations | the same |
| The rotation of a host's key | its 1,024 incarnations, 16 times in a burst | the same |

No logged batch of state version 4 may replay differently, so that version keeps the first column.

## Members that are down

| Option | Verdict |
|---|---|
| A section of the endpoints that are down, which resolvers choose | No rewriting at all. But every empty lookup needs a second selector, in DNS, Consul's API and the Go client, and a mark writes 130 leaves of a tagged endpoint where it writes one. |
| Keep only 48 of them | When a Kubernetes controller is down, all traffic of a healthy service of 12,000 would go to 48 pods. |
| A flag in each instance | The raise would have to write it for every such instance. |
| Sweep from one layout to the next | A reversal must wait for the sweep, which first empties the service. |
| **A bound in the order of keys** | It moves either way, and only a name in transition has a record. The raise converts nothing. |

"Large" still follows the true number of members, so the local sections agree with the members under every head. The index records each endpoint's status, and sorts a
name's keys by it at the first need, so a step reads only the records that it moves. I first kept all names sorted, which added half to the serial time of a region's loss. A name always has a member if it has an endpoint that is down.

**Cost.** Dead members leave after the first live endpoint has arrived, at about 1,300 plain endpoints or 48 with 64 tags in a batch. Until the last has left, DNS gives them too. Consul's API
[tells them from the live ones](bugs/connectors/consul-fails-live-instances-in-transition.md). In the other direction, a tag can lack members for those batches.

## Who pays

Rewriting 48 endpoints with 64 tags still takes as long as a budget, and a host can cause that with each request. The charge for it used to go to the bucket of all operations.
It now has its own, which refuses only a new or changed healthy endpoint: each cycle of changes needs one of those. The start or reversal of a transition costs one budget, whatever its length.
Charging its true length would refuse an honest host for minutes after one registration. The debt ends after 15 s, and a higher rate in the grant lowers the charge.

## Expiry

Its budget first counted the changes of the trie. Those depend on the order of an endpoint's leaves, so the independent checker could not follow them, and
stopped comparing every head once a service with 2,048 leaves of options had a lapse. The budget now has the unit of the others, and the checker is exact again up to 1,024 instances.

## What remains

| Step | Work | Why |
|---|---|---|
| A revocation | reads each lease, and lists each certificate | The CRL must be complete in that batch. The records expire together, too. |
| The 16 batches after it | a sixteenth of its leases each | [Its endpoints must leave DNS within 5 s.](bugs/endpoints/revoked-host-stays-in-dns.md) |
| A batch with a revocation | hashes the CRL | It is one signed structure. |
| A request that changes a layout | up to 48 endpoints | Many removals in one batch can each do that, in as many services of exactly that size. The bucket bounds repetition. |
| The first turn of a marked incarnation, and a revocation | sorts its instances | [Neighbouring leaves cost less than half as much.](bugs/endpoints/tagged-endpoints-leave-late.md) |
| The first change of a large name's layout | sorts its keys, in memory | The result is kept while the name has a withdrawn endpoint. |
| Stale timers of renewed leases | one read each, in the batch whose age passes them | A restored replica lacks them, so no rule can count them. They fall due at the rate at which they were issued. |
| The raise to version 5 | a pass over the services' counts, and a leaf for each member that is down | It happens once. |
| A root rotation, the loss of a relay grant, the expiry of a host's tombstone | a scan of the groups, the relays or the tokens | Only operators create those. |
| Marks of state version 3 | the leases of each host | They end with the last endpoint of that version. |

`BenchmarkStorm` and `BenchmarkRegionLoss`, in three alternating runs on an idle machine, show no change of a first issuance, a renewal or a region's loss.

`TestNoBatchHasWorkInProportionToTheFleet` counts the records and leaves of every batch, and fails for a type of operation that it has not measured.

`BenchmarkRegionLoss -hosts 60000 -instances 600000` on four cores, alternating: the loss took 2.65, 2.14 and 2.08 s before all these changes, and 2.20, 2.82 and 1.77 s after them.
