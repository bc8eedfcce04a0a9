# DNS: segmentation offload was built, measured and removed

## Problem

The goal was NSD's rate per core and four times CoreDNS's. On a quiet machine the agent gave 1.06 to
1.11 times NSD's, but only 3.1 to 3.2 times CoreDNS's. The goal came from a CoreDNS at 18,000 to 29,000
queries a second. Here, with a cache that holds every name, it reached 37,000 to 50,000, and NSD itself
is only 2.8 to 3.0 times that. `sendmmsg` was 80% of the agent's serving time, so only fewer passes
through the kernel's send path could close the gap.

## Experiment

Commit f80760b joins the responses of a batch that have the same loopback peer and length into one
`UDP_SEGMENT` message. Commit 83b9b52 removes it. `tools/peers/run -parts dns`, one core, the parent and
the change alternately, three runs of 1.5 s each; thousands of queries a second, median (range):

| dnsperf sockets | Parent | With offload | NSD in the offload runs | CoreDNS in the offload runs |
|---|---|---|---|---|
| 16 | 130 (127 to 133) | 161 (160 to 163) | 119 (109 to 124) | 40 (36 to 40) |
| 256 | 151 (144 to 155) | 146 (142 to 149) | 135 (134 to 141) | 48 (45 to 50) |

## Choice

With 16 sockets it gains 23% and reaches 4.1 times CoreDNS, which would have met the goal. With 256 it
gains nothing. An agent's clients are stub resolvers, which open a socket for each query, so a batch
rarely has two responses of one length for one peer. The gain belongs to the benchmark and not to users.
It also cost 70 lines with `unsafe`, and lost a message's answers if the kernel rejected the option.
The goal against CoreDNS stays missed. A larger batch was not tried: 64 already spreads the cost of
entering the kernel thinly, and the rest is paid per packet.
