# DNS: one response builder, and a cache of its output

## Problem

The agent should answer as many queries per core as NSD, and check the freshness deadline for each.
Earlier prototypes, on one core with 40,000 names: NSD 118,000 to 161,000 a second, Knot 106,000 to
112,000, a miekg/dns server 55,000 to 57,000, CoreDNS 18,000 to 29,000, and Go with `recvmmsg` and
prepared answers 117,000 to 143,000.

## Design

A second response builder for speed would have to repeat truncation, EDNS and negative answers.
Instead the general path, on miekg/dns, produces a template, and both paths render it by patching the
ID, flags, letter case and TTLs. The fast path is only a key parser and a map. Addresses rotate by the
query ID, not by a counter, so the two paths give identical bytes and a fuzzer compares them.

A template points to the resolver's record. The resolver clears a flag on a replaced record before it
publishes the next deadline, so revalidation is two atomic loads and a clock read. In process, the
fast path takes 124 ns and the general path 13.8 µs (`BenchmarkQuery`, busy machine).

## Against NSD

`BenchmarkAgainstNSD`, which `tools/peers` has since replaced: dnsperf, Zipf over 40,000 services of four addresses, one thread each, ten
alternating runs of 2 s. The agent's side is a mirror, and its process also holds seven name servers.
The machine's load average was 25 to 45 and queries per second varied twofold, so the comparison is
in queries per second of CPU time.

| Sockets | Septet, median | NSD, median | Ratio per pair: median (range) |
|---|---|---|---|
| on Go's poller (kept) | 77,700 | 78,800 | 0.99 (0.82 to 1.08) |
| blocking, outside the poller | 86,700 | 90,800 | 0.99 (0.81 to 1.08) |

That is parity, not a win. System calls are 88% of the serving goroutine's time and `sendmmsg` alone
80%, since on loopback it also delivers the packet. User space could gain 12% at most.

I guessed that Go's edge-triggered registration for writability made each send dearer than NSD's.
Blocking sockets changed nothing, so that experiment was not committed. UDP segmentation offload could
merge replies to one peer; [dns-segmentation-offload.md](dns-segmentation-offload.md) has that experiment.

An early run was unfair without my noticing: package testing resets GOMAXPROCS for each sub-benchmark,
so the Go side had four processors. The benchmark now sets it inside each.

## The kernel's side

`perf` on the agent, on one core with 256 dnsperf sockets and one name, has 96.5% of the time in the kernel.

| Part | Share |
|---|---|
| Delivering the response to the client's socket, which loopback does inside `sendmmsg` | 39%, of which the wakeup is 10% |
| The rest of `sendmmsg`: building the packet (13%), the loopback device (9%), the route (6%) and others | 47% |
| `recvmmsg` | 10% |
| The answer itself | 2% |

I tried the two socket options that remove work from that path. Runs of 2 s, in this order, on a shared machine whose
speed fell throughout; thousands of queries a second:

| Socket | Runs |
|---|---|
| Unchanged | 207, 182, 146 |
| `IP_PMTUDISC_PROBE`, which spares the IP identifier | 195, 164, 132 |
| The same with `SO_NO_CHECK` | 194, 150, 143 |

Neither gained, and neither was committed. Four times CoreDNS needs 17% less time for each query. io_uring would replace
only the copying of message headers, about 7%, and was not tried. A connected socket would spare the route, but a stub
resolver has a new port for each query.

## Smaller decisions

- **Local endpoints come first, and remote ones are not hidden**, so a client can fail over without
  another query. SRV priorities say the same.
- **A truncated response keeps the answers that fit.** An empty one, which Consul has sent for SRV,
  is useless to a client that does not retry over TCP. Dropping additional records does not set the flag.
- **Stale data has its own zone, off by default.** Serving stale under the normal name (RFC 8767) would
  break the 5 s promise for clients that never asked for it.
