# 40,000 hosts, each with one connection

## Problem

With 1,000 hosts of 160 instances a probe connection is shared by many requests. With 40,000 hosts of
4 it is not. In a storm every request is late, so every host asked two more replicas for their
estimates: 80,000 TLS handshakes at about 0.5 ms each, just when the replicas had no processor to
spare, and three times the sockets. The first run collapsed, because six generator processes of 6,667
hosts each reached their limit of 20,000 open files.

## Options

1. **Believe the home replica's estimate for a few seconds.** No new mechanism, but a liar could then
   hold each client's first request that long, and a storm outlasts the few seconds anyway.
2. **Let the home replica prove that the cluster is busy.** Busy members sign their estimates in the
   announcements that they exchange anyway, and a replica passes f of them to its clients. That gives
   the client its f+1 opinions over one connection. A liar can replay reports, so they hold a call
   for at most 30 s, and not at all if the client has seen a much newer head.
3. **Bound the probe connections of a process**, to 4,096. It helps only a process with many clients.

Options 2 and 3 were built together (206254f). On seven 4-core machines with 32 generator machines,
160,000 requests from 40,000 hosts then took 37.6 s with none failed. There is no run of the parent on
those machines to compare it with.

## What is left

That run still made 109,000 extra connections, and its first five seconds were nearly lost to them.
When 23,000 requests arrive at once on 5,700 sockets, a replica needs more than 50 ms to acknowledge
them, and a client cannot tell that from a paused replica. The 50 ms is what keeps p99 near 200 ms when
two replicas are paused, so the two targets pull against each other. The replicas also reached their
limit on open files, and refused 0.05% of the lookups. Next to try: one probe on silence instead of
two, and fewer handshake slots while a replica has a backlog.

## Congestion collapse with 40,000 resolvers

`septet-fleet storm --instances 54000 --rate 2700 --hosts 40000 --resolvers 40000 --lookups-per-second
200000` on seven 4-core replicas refused 95% of its lookups and never recovered. The resolvers had
evicted their absent names during the setup, so all began cold at once. Slow syncs were hedged to all
seven replicas, the hedges made 2,008,149 dials in 55 s, the replicas reached their limit of 16,900
clients, and refused dials were repeated within a second. Real agents would do the same after an outage.

Changes, **not yet measured at scale**:

- A sync goes to at most f+1 replicas, and the first hedge waits at least twice the last latency, up to 1.5 s.
- When f+1 are slow or overloaded, hedges back off exponentially and a slow sync is not abandoned. Only
  a response starts the backoff: silence may be an outage, after which recovery must be quick. The price
  is that a replica that hangs during an overload holds its resolvers until their backoff ends.
- The return to the first-choice replica has jitter, and a replica that still sends frames gets no penalty.
- Refused and timed-out handshakes back off from 1 to 16 s.
- The storm keeps its resolvers' names cached, so it now measures the steady state and not a cold start.

Submit's probes on silence are unchanged. Postponing the second probe by one check would save little
when acknowledgements take longer than that, and would cost latency with two paused replicas.
