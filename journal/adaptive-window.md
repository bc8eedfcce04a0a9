# The entry window adapts to the cluster's speed

## Problem

The backlog test was run on two cores that three other clusters shared. Its storm of 10,000
requests had not finished after four minutes, and the log grew by about 20 entries a second. My first
guess was an overloaded machine, and my second was hedging, because the replicas' queues together held
more requests than the storm had. One replica's counters said otherwise: it had produced 12,266
signature shares and 103 signatures, and 574 of its 867 signing sessions were retries.

Each entry replica had a fixed window of 2,048 requests, and up to 1,024 targets in signing sessions.
A session is abandoned after 4 s. Seven coordinators therefore need about 1,800 signatures a second
to empty their sessions in time. Below that, signers compute shares that arrive after their session
has ended, the session is started again, and the useful rate falls further. The same window
also holds the requests that a renewal cannot overtake, since priorities apply only before it.

## Options

- **A longer session timeout** moves the threshold and lets a withholder hold a batch for longer. Not built.
- **An adaptive window in the issuer** would end the wasted shares, but requests would still wait in
  first-in, first-out order until the 30 s signing timeout. Not built.
- **An adaptive window at the entry** bounds everything behind it. It starts at 128 requests, grows
  by one for each answer within a target latency while a backlog waits, and shrinks by a half for each later
  answer and by one for each after 4 s. Its range is 16 to 2,048. Chosen.

## Numbers

`septet dev --cert-lifetime 60s` and `septet-fleet storm` with 160 instances per host, all pinned to the same
cores. The machine's load average was 110 to 155 on 32 cores, so the cores were shared, and the old and
new versions ran at the same time on different cores. The target was 1 s. "Renewal" is the longest
that a replica waited for its own certificate.

| Cores | Requests | Fixed window | Adaptive window |
|---|---|---|---|
| 1 | 5,000 | 10/s; 4,387 failed at 60 s; renewal 1.6 s | 119/s; none failed; renewal 2.1 s |
| 2 | 10,000 | 304/s; longest stall 4.1 s; renewal 3.7 s | 454/s; longest stall 0.8 s; renewal 0.6 s |
| 8 | 60,000 | 1,980/s; replicas' CPU 161 s; renewal 2.8 s | 2,068/s; 147 s; renewal 1.4 s |
| 8, cores swapped | 60,000 | 1,749/s; 155 s; renewal 3.5 s | 1,523/s; 158 s; renewal 1.6 s |

On eight cores the throughput differs by less than the noise. But a latency above the target need not come
from a queue: long round trips or a starved scheduler would shrink the window for nothing. So three
versions ran at once on the same 24 cores, with 40,000 requests each, at a load average of 250. One run:

| Window | Throughput | Replicas' CPU | Renewal |
|---|---|---|---|
| Fixed | 945/s | 120 s | 16.4 s |
| Target 1 s | 789/s | 131 s | 1.3 s |
| Target 2.5 s | 901/s | 122 s | 2.6 s |

On one core the 2.5 s target gave 131/s with no failure. But the unit test showed the latency overshooting to
4.7 s, past the session timeout, because the window doubles before its answers return. The target is therefore
1.8 s, between the two measured values and not itself measured. Above 8,000 requests a second the limit stays at
its maximum, so the cost there is the four doublings at the start of a storm. That, and long round trips, were not measured.

## The path of a request, with its limits

1. The **entry replica** is the one that the client has called; at a light load there are [three](calling-policy.md#the-rules-as-built).
   It verifies the signature and tries the request against its state. Any backlog waits here, unverified, and only a **window** goes
   to the leader: 256 requests, plus those answered in the last 0.5 s and 6 to 18 of the shortest recent round trips, by the rate of answers, of which early ones count up to twice, and at most 8,192. Nothing can overtake the requests that await
   execution, so each replica has its part of 7,168 of those, in proportion to its backlog, plus what it answers in 4 to 12 of those: 128 to 4,096. A replica that lags its peers has fewer. [burst-windows.md](burst-windows.md) has the reasons.
2. The **leader** verifies the signatures, and serves the windows in turn. Backups verify them before they vote,
   and execution reuses the results. With nothing in flight the leader proposes at once. Otherwise
   it spreads about 6 of its pipeline's 16 slots over the time that a slot takes, so batches grow with load.
3. Every replica **executes** the decided batch, skips what the state refuses, appends the entries and one
   seal, and syncs the log. Only then does it cosign the head.
4. Meanwhile the entry replica collects **threshold signatures** for the certificate and the head.
   Each signer derives what it signs from its own durable log, so no certificate exists outside it. The peers get the signed head
   before the client does, so their checkpoints cover the entry if the quorum is lost. Without a certificate, the reply waits at most 500 ms for that.
5. The client verifies the certificate and the receipt before it reports success.

That is six one-way delays between replicas. Submitting a request again, through any replica,
returns the original entry. A request that was sent may commit until the log's age passes its expiry,
whatever one replica says. Afterwards the state has forgotten it, so a client signs the operation again only if the log shows that it
has not committed. A replica refuses a request as unauthorized, not found, in conflict or over a quota only once a quorum has confirmed its head.
The same holds for a read of a receipt or of the state, unless the entry is pruned or the connection has no key.
A forwarded copy names the slot that its entry replica had executed, and is dropped if a later slot has refused the request, or the leader has since restarted or fetched.
