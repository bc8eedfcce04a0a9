# A peer that floods

## Problem

Two lying replicas each sent 22,000 messages a second to every peer: junk, and the valid requests
that cost most to answer. One of them also equivocated as the leader. At 270 requests a second on
4-core machines, nothing was wrong and nothing failed, but p50 rose from 80 to 155 ms and p99 to 2.2 s.
Each peer already had a bounded share of the event loop and one fetch at a time. That bounds memory
and not bandwidth: the liars fetched 3 MB replies without pause.

## What was done (7633b8e)

- A peer that sends over 100 invalid messages in 100 ms is ignored for 2 s. The threshold leaves room
  for a newer version's unknown messages during an upgrade.
- A peer is served 128 MiB at full speed, which covers a snapshot, and then 8 MiB/s.
- Urgent requests no longer bypass the pacing of proposals, which junk had used to fill the pipeline.

Together, in one run: p50 131 ms, p99 1.0 s. They were not measured apart. That is still far from
200 ms. The flood has to be received before it can be dropped, and the test network spends a
replica's own cores on that. Closing a muted peer's connection is the next thing to try.
