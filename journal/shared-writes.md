# What redundancy costs at 270 requests a second

Watched requests, relayed proposals and three entry replicas raised the healthy p50/p99 from 68/91 ms to 77/101 ms,
with 1.4 times the processor time. System time exceeded user time.

Figures are in ms, from seven 4-core virtual machines in three sites 20 ms apart, with 1,000 hosts and 200,000 lookups a
second. Each is one run, of about 12 s unless stated. Steal time varies widely, so compare only within a series.

## Finding the cause

Each variant also has the nonce reserve off.

| Variant, on slower machines | p50 | p99 |
|---|---|---|
| Unchanged; without the nonce reserve | 98; 98 | 130; 136 |
| Almost no garbage collection | 96 | 141 |
| No `Watch` | 89 | 121 |
| Second and third entries refuse | 89 | 171 |
| Proposals 14 ms apart instead of 8 | 88 | 114 |

What helped had removed socket writes and the wake-ups that they cause.

## Changes

- **Deferred messages.** `Watch`, a watcher's `Forward`, relayed proposals, early signing requests and announcements wait up
  to 6 ms for the next message to the same peer. Interactive signing moved to the control lane to share its writes. Nothing waits
  unless slots are in flight. A censored request is timed by the other members up to 6 ms later.
- **A table for each member's key.** Checks of votes and cosignatures took 0.86 s of the event loop's 2.25 s. One now takes 14 µs
  instead of 56, and a table takes 0.4 ms to build (`go test -bench MemberSignature ./internal/crypto/edsig`).
- **The timeout of an early session** was a round trip, on the wrong guess that it takes half of one. The leader's site executes
  a message delay before the others and waits 18 ms for their shares, so it repeated 6 to 11% of its sessions. The timeout now
  follows the measured latency, and 1 to 2% are repeated.
- **No predictions for 32 slots after waste.** A refused request shifts all later indexes. With ten hostile hosts, a coordinator
  started 1,870 interactive sessions in 6 s, and now starts 370.

| Series | Variant | p50 | p99 |
|---|---|---|---|
| 1 | Neither deferral nor tables; 3,400 to 4,500 control writes a second per replica | 76.0 | 101.2 |
| 1 | Both; 2,500 to 3,200 writes | 72.4 | 91.8 |
| 2 | Deferral, also of published heads | 68.7 | 86.5 |
| 2 | Also of cosignatures; 1,650 to 2,200 writes | 68.7 | 84.9 |
| 2 | The same, with proposals 11 ms apart | 69.2 | 84.9 |
| 3 | Tables alone | 81.8 | 115.3 |
| 3 | Tables and deferral | 80.7 | 112.2 |
| 3 | The same, with proposals 14 ms apart (not adopted on one run) | 75.5 | 101.2 |

Deferring cosignatures and published heads landed in 5eae74e and was removed in c091ace. The first gained nothing measurable and can
lengthen the leader's deadline. The second let a receipt leave before the checkpoint that covers it.

## What remains

Median time since a request's arrival at an entry replica, in series 1 with both changes. The client measured 72.

| Entry | Forwarded | Proposed | Decided | Executed | Committed | Answered |
|---|---|---|---|---|---|---|
| The leader | 0.5 | 5.5 | 39 | 42 | 58 | 59 |
| In another site | 0.3 | 21 | 45 | 47 | 57 | 61 |

Each of the four consecutive fsyncs is kept; one of the write-ahead log takes 1 to 2 ms, and 3 to 8 at p99. Not tried: the
leader as one of the entries, less work at the second and third entry, and fewer goroutine hand-offs.

| Case of `tools/fleet/cases/latency.cases` | Seconds | p50 | p99 | p99.9 | Stall |
|---|---|---|---|---|---|
| `killed`* | 18 | 88 | 136 | 165 | 142 |
| `killed` | 40 | 84 | 285 | 409 | 223 |
| `slow-leader`* | 18 | 69 | 331 | 497 | 354 |
| `slow-leader` | 40 | 74 | 144 | 487 | 489 |
| `slightly-slow`* | 18 | 111 | 156 | 181 | 145 |
| `flap-pause`* | 18 | 75 | 331 | 491 | 403 |
| `contention`* | 18 | 83 | 149 | 224 | 174 |
| `slightly-slow`, series 3 | 11 | 160 | 319 | 365 | 249 |
| `invalid`, series 3 | 11 | 141 | 451 | 550 | 463 |
| `discard`, series 3 | 11 | 97 | 179 | 202 | 129 |
| `everything`, series 3 | 11 | 194 | 373 | 476 | 381 |
| `equivocate-starve`, series 3 | 11 | 123 | 255 | 315 | 183 |
| Healthy, `--hostile-hosts 10`*, profiled | 18 | 103 | 173 | 211 | 121 |
| Healthy, `--hostile-hosts 10` | 17 | 97 | 145 | 190 | 122 |

Rows with * precede the last two changes. In a short run, one stall exceeds 1% of the requests and sets p99. In the long `killed`
run, one survivor's fsync had a p99 of 33 to 37 ms for 18 s, and every survivor is needed. In its last 6 s the entry replicas
measured a p99 of 82 to 90 ms.
The high medians of the fault cases in series 3 are unexplained.
