# Bandwidth and processor limits on one machine

## Problem

With 40,000 hosts the replicas' links fill and lookups are refused, and a cut link between two sites gave a p99.9 of 5.6 s.
Both showed only on separate machines. The emulated sites had unlimited bandwidth, and in the simulator work took no time.

## Emulated sites

| Option | Verdict |
|---|---|
| A token bucket in the dialer that already adds the delay | Not built. The kernel would acknowledge at once, so a replica, which reads congestion from TCP, would see none. |
| A packet forwarder on a TUN device | Not built: two more system calls per packet, on a machine that is short of processors. |
| **One HTB class per replica, on the loopback interface of a new network namespace** | Queues, drops and retransmissions are real. |

Only what replicas send is limited. The delay stays in the dialer, since the test kernel has no netem.
At 284c16c, 270 requests a second for 15 s, one run each, on 32 cores with a load average of 35 to 71:

| Hosts, each a resolver | MB/s | p99, ms | Lookups refused | Dials |
|---|---|---|---|---|
| 2,000 | unlimited | 354 | 0 | 2,427 |
| 50 | 4 | 105 | 0 | 122 |
| 50 | 3 | 103 | 0 | 115 |
| **2,000** | **4** | 3,976 | 6% | 8,473 |
| 2,000 | 3 | 7,751 | 17% | 9,453 |
| 2,000 | 2 | half of the requests failed | 23% | 26,469 |

My first guess was the last row, which divides both the hosts and the real 40 MB/s by 20. It overstates the collapse,
because the traffic between replicas does not shrink with the hosts. `--fault cut-link` with 60 hosts gave a p99.9 of 6.3 s
and refused 1.2% of the lookups; separate machines had given 5.6 s and 1.2%.

## The simulator

| Source of a callback's cost | Verdict |
|---|---|
| Its real duration | A seed would no longer reproduce a run. |
| A price per message type | It would charge for messages that a replica drops unverified, and so hide every defence against floods. |
| **Counters in the expensive functions** | One atomic addition each. They are global, so only one such simulation runs per process. |

The prices of a [handshake and a message](transport-client-connections.md), an [entry](state-execution-cost.md), and a
[signature check and curve arithmetic](frost-cpu.md) are rounded from earlier measurements. Those of a signature's creation and a
sync reply are estimates. Cosignatures, attestations, hashing and garbage collection are not counted, and a replica uses about
0.35 simulated cores at 270 requests a second.

A thread's duration is fixed when it starts. I first multiplied its cost by the runnable threads per core. A job that started
among 1,400 socket reads of 12 µs then took half a second, so the duration is now also bounded by all outstanding work.
