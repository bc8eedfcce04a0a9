# Lying replicas as a wrapper

The same lies had to run in the simulator and as real processes, and the product must not contain them.

| Option | Verdict |
|---|---|
| Flags or build tags inside the node | Not built. Lying code would sit in the product's sources. |
| A proxy between processes | Not built. It would have to terminate TLS with the replica's keys, and cannot run in the simulator. |
| A wrapper around an honest node | Chosen. It sees the signing key in `Network.Update`. The product needs one seam, `replica.Opener`. |

Accomplices share no memory. They agree by deriving the same rival batch and the same split of the
honest members. A bad dealing needs no hook in package dkg: the liar deals against a copy of the
ceremony in which two recipients' encryption keys are swapped.

## Lies that tested nothing at first

Counting each lie was not enough. Seeded bugs showed that two behaviours defeated themselves:

- One behaviour sent valid complaints together with forged certificates. A peer ignores the sender of
  an invalid message for 100 ms, so the complaints were never read. It is now two behaviours.
- Requests for unlogged signatures kept the honest group commitment, so signers refused them for that
  reason alone. They are now valid in everything but their target.

Twins also did not equivocate at first: the second process was shown the first one's votes and became
a learner, and a twin that heard no quorum resigned. Twins now ignore proof of a rollback, and their
peers are reshuffled every few tens of milliseconds.

That gave the directed twins test only one or two equivocations, since the first one ends the view. It now
delivers every message to both processes, and partitions the cluster 5 to 4 for 300 ms under each of two twinned
leaders, with other requests on each side. That gives 48 equivocations for each of seeds 1 to 6, and evidence against
both members. A version that kept the random shuffle between the partitions reached its views for only one seed of six.

## What the liars found

Slowest certificate in virtual time, one-way delays of 1 to 10 ms, about 70 ms without liars.

| Lie | Before | Change | After |
|---|---|---|---|
| The leader delays proposals by 200 ms | never replaced at 5 requests/s: no replica had two samples in a 250 ms period | a period lasts until it has two samples | replaced within 4 s at 15 requests/s |
| The leader floods, or replays old votes | 240 to 514 ms without end: backups muted it, lost its proposals and did not complain | an invalid message from the leader is a complaint | 69 ms |
| Two backups forward invalid requests | 40,960 invalid requests/s executed, all that they sent | see below | 1,201/s |
| The leader proposes invalid requests | never replaced | see below | replaced |

With these changes and two liars, a client that starts at the liars sees at most 2.1 s (two of its own
1 s timeouts). At honest replicas the figure is at most 75 ms, except for a leader that delays by 35 ms
(109 ms) or sends only to a bare quorum (113 ms). Renewal took 125 ms behind 3,000 queued certificates,
and 385 ms under a leader that censors it.

## Invalid requests

Requests are checked at execution, so a batch may hold anything, and every replica pays for each
signature. The simulator charges no time for that; reading the code found it.

| Option | Verdict |
|---|---|
| The leader verifies before it proposes | Not built. It adds a step to every request, and does not stop a lying leader. |
| Punish only bad signatures, which no honest replica forwards | Not built. Replays of logged requests cost a check too. |
| Meter all requests that add no entry | Chosen. Honest replicas produce some (hedges, a window sent again), so there is a burst. |

A sender above 500 wasted requests a second is limited to 600 requests a second for a minute. Backups
complain after 24 batches that are mostly waste, which is meant to exceed what two liars can put into an
honest leader's pipeline before it notices. The cost of the first burst on real machines is not measured.

## Not solved

A leader can delay fewer than a quarter of the requests by up to 250 ms, and stay. A snapshot source can
send each chunk just under the 500 ms timeout and fail at the last, and the transfer then starts again.
Both cost bounded time.

One backup can have honest leaders replaced. A sender may waste 500 requests a second, and a leader one wasteful
batch in 5 s, so a backup that forwarded 256 malformed requests every 450 ms ended six views in 75 s and then led.
The slowest certificate meanwhile took 78 ms. Measuring the leader's allowance in requests would stop this pattern,
but not full windows of waste after each throttle has ended, so it was not built.
