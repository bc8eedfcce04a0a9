# Under load a liar held its hosts' lookups and requests

**Found by** the developers of [hedge admission](../../hedge-admission.md).

**Symptom.** A loaded replica declines a hedge while it hears the host's primary. So a liar that kept its heartbeats left its hosts stale for 25 s, and held a request for 22 to 45 s.

| Cause | Fix |
|---|---|
| Hedges were declined from a latency of 0.4 or 0.8 s, although a paced resolver hedges only after 1.45 s, with as much left. | A hedge in the last 2.5 s of freshness is *late*, and is declined only above 1.2 s. That is below 1.45 s, so admission ends before a whole fleet hedges. |
| A decline barred every hedge for 15 to 22 s, even an overdue one that the replica would have served. | A decline bars no hedge of a higher `calling.Urgency`, and no overdue one. |
| An overdue hedge that was served after its sync's timeout did not move the resolver, which could repeat with each sync. | It does. |
| No lack of progress ended the decline of a request's copy. | Once one request has been a host's oldest for 10 s, the host asks every 5 s, and a backlog of requests does not decline that dial. |

Longest staleness in seconds behind one or two liars that are silent, slow, refuse, or race the hedge; virtual time, worst of four seeds in 120 s:

| Latency of the correct replicas | 0.5 s | 0.9 s | 1.15 s | 1.8 s | 2.3 s | 3 s |
|---|---|---|---|---|---|---|
| Before | 20 | 24 | 22 | 118 | 120 | 120 |
| After | 0 | 0.1 | 1.0 | 11 | 14 | 120 |

12,000 requests at once from 3,000 resolving hosts, with `septet-fleet sites --bandwidth` on a busy machine. Both builds had `minDecliningClientCount` 150 and `minBusySessionCount` 75,
to stand for 40,000 hosts, which were not run.

| | Before | After |
|---|---|---|
| 3 MB/s, three and two runs: seconds; lookups refused | 31 to 35; 48,000 to 63,000 | 31 and 39; 36,000 and 58,000 |
| 5 MB/s, two liars with `slow-names,discard-requests`, seven runs | 29 to 46; 3,300 to 17,800, mean 7,400 | 19 to 24; 5,200 to 13,000, mean 8,800 |

**Cost.** The first of those bursts had two to three times the handshakes, and 10 to 30% more transmissions of requests. A host that is stale at a saturated cluster makes
32 declined dials in two minutes instead of about 20. A replica of an earlier release refuses a late sync as malformed, so replicas are upgraded first, as before.

**Failed attempts.**
- A decline that lapses after 5 s of refusals, or 5 s without a result, exceeded the dials that the tests of saturation allow. Those leave 10 to 11 s for a request.
- Making every hedge of a stale host overdue still refuses lookups first, and adds handshakes until half of the fleet is stale.
- Admitting the dials of late requests up to 1.2 s gained nothing over the ordinary limits of syncs, so they keep those.

**What remained.** Above 1.2 s a host could not tell a liar from a correct replica before it was stale, and while syncs were late a liar held a request for about 35 s.

**Final fix.** Relays carry large fleets, so replicas [decline no dial and no sync](../../relay-shares.md#what-was-deleted).

**Tests.** `calling.LiarsDoNotHoldARequestUnderALastingBacklog`, and for [lookups](../../sync-overload.md) `names.LiarsCannotHoldAResolverUnderALastingLoad`.
