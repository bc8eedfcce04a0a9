# A cold restart keeps the hosts at their relays

## Problem

With 100,000 hosts on separate machines (d1c02807), a cold restart took 98 s. The replicas served after 10 s and the first certificate came after 22.6 s. Hosts dialled replicas 437,000 times, and one
replica had 16,042 sockets and 8.6 GB. The last 26 s ran at a falling rate.

I patched the hosts to count each stage and each dial by its cause, and delayed the replicas' start by 8 s. 1,500 hosts then showed the same storm.

## Causes

| Cause | Change | Evidence |
|---|---|---|
| A replica that loads its state answered no datagram, so every host took the TCP path of heartbeats | It answers with zeros, and reads its socket while the loop is busy | reading the code |
| One lost datagram caused a dial, although the other members lacked the incarnation too | No dial while f+1 members answer with zeros | 17 dials a minute to none, in a unit test |
| Relays start with different stored heads, which seem to advance and do not match the wall clock. Half of the hosts then asked the members | They first probe the load, and wait while the members start or are busy | 723 of 1,500 hosts, to none |
| Members reported a light load before the relays had caught up | The load is heavy for 5 s after an outage | 596 of 1,500 hosts, to none |
| An opening waited behind the certificates of thousands of hosts, and its 30 s ended | A relay forwards an idle host's removal or opening first | warnings of the full run; gain not measured |
| After that timeout, and after a refusal for an ended incarnation, a host polled all seven members | It reads through its relays | a unit test |
| A relay had 32 listings in flight | 256, with a budget of their own at the replicas | 10,000 hosts on a starved machine: 1,249 listings timed out before; gain not measured |

The third and fourth change took 5,978 dials from 1,500 hosts to 210 from 3,000, all of them by hosts with resolvers. With all but the last, 10,000 hosts behind three relays at a load average of 110
made 354 dials, a replica had 87 sockets, and no host was marked.

## The full size again

With all of these and the other gains of that day (99a005dc), a cold restart took 63.4 s, with 23,000 dials, 2,069 sockets and 3.3 GB. The sockets came with the replicas' start, probably from the 2,000 hosts with a resolver.
Three hosts that the generator starts last were marked after 33 s; [a starved generator causes that](endpoints-on-real-processes.md#the-three-marks-of-a-cold-restart), but the logs of this run are gone. A quorum served after 7 s, and the log grew at its full rate after 24 s.
A relay admitted no key, and so served no listing, until its mirror had filled, 7 to 9 s after the quorum. It now admits keys to listings before that, with a permit of their own.
The first certificate then came after 11.3 s in place of 16.6 (92ff53b5). That run took 68.6 s, since its busier machines added 22,000 entries a second in place of 27,000.

| Option, on paper | Why it lost |
|---|---|
| Accept a head that disagrees with the wall clock only after two advances | The relays' files and the replicas' last head give two. |
| A relay serves no stored head | The replicas' own last heads differ too. |
| Skip the second listing if the predecessor has changed nothing since the first | The state would have to record each process's last change, which is one more write for each request. |

## What heartbeats cost

In `churn` at the full size (07b85622) a replica spends 0.044 of its 1.8 cores on 25,000 rows a second. That is 1.7 µs for each, against 0.4 µs with warm caches. A relay's logic takes 0.013 cores for 5,600 hosts,
without TLS and system calls. After a start a replica derives 100,000 keys in 7 processor seconds. I changed none of these.

## Open

- Relays fetched each listing twice, since a host hedges one that its relay has accepted, and 5% of the hosts had a step that timed out.
- The detector of state version 3 still scans each changed host, 1% of a replica in a cold restart.
