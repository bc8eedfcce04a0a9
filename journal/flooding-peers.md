# A peer that floods

## Problem

Two lying replicas each sent 22,000 messages a second to every peer: invalid messages, and the valid requests
that cost most to answer. One of them also equivocated as the leader. At 270 requests a second on
4-core machines, nothing was wrong and nothing failed, but p50 rose from 80 to 155 ms and p99 to 2.2 s.
Each peer already had a bounded share of the event loop and one fetch at a time. That bounds memory
and not bandwidth: the liars fetched 3 MB replies without pause.

## What was done (7633b8e)

- A peer that sends over 100 invalid messages in 100 ms is ignored for 2 s. The threshold leaves room
  for a newer version's unknown messages during an upgrade.
- A peer is served 128 MiB at full speed, which covers a snapshot, and then 8 MiB/s.
- Urgent requests no longer bypass the pacing of proposals, which invalid requests had used to fill the pipeline.

Together, in one run: p50 131 ms, p99 1.0 s. They were not measured apart. That is still far from
200 ms. The flood has to be received before it can be dropped, and the test network spends a
replica's own cores on that. Closing a muted peer's connection is the next thing to try.

## Badly signed requests

On 2 cores, `TestCertificatesAreIssuedThroughEveryBehaviour` refused a lookup while two liars forwarded full
windows of badly signed requests. The leader charged a sender only when its requests had executed, and by then
the pipeline was full: the simulator counts 17,500 such requests before the throttle, and each costs all seven
replicas a failed batch check and a single one. Each row ran two copies of the test at once on 2 cores, on a
machine whose load average was 65 to 95 for the first three rows and about 40 for the last two.

| Variant | Passed | How the others failed |
|---|---|---|
| Unchanged | 1 of 4 | a lookup was refused |
| At most 8 verification jobs at once | 2 of 4 | a lookup was refused |
| One job per processor but one (a2330eb, removed in 8738e3b) | 0 of 4 | three times a certificate expired, with renewals taking up to 16 s |
| The leader checks one forwarded signature in 128, and throttles at the first bad one | 4 of 4 | |
| That, and one job per processor but one | 4 of 4 | |

I first blamed the event loop, which took turns with up to 128 verification goroutines. Limiting them mostly
saved the lookups and exposed the real fault, which was the backlog itself. An honest replica has verified
everything that it forwards, so one bad signature is proof, and a sample finds it within 256 requests. The
sample's position is random, or a liar would put its valid requests there. Validly signed waste still gets its burst.
