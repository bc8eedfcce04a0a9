# View changes: who complains, and who holds the payload

## Problem

The target is a stall of at most 1 s for one dead leader and 2 s for two, with no cascade, on
machines that may be overloaded. Payloads reach 1 MiB, so view changes can carry only digests.

## Leaving a view

In the PBFT paper a replica leaves a view on its own timer, and a lone one then waits outside until
the others change views too. We leave only on f+1 signed complaints and relay them as a certificate.
A complaint rides in the status message, so it lapses by itself. A liar can still store f complaints
from different times and end the view once; f liars could do that with one anyway.

A member that hears no quorum does not complain. Otherwise four replicas waiting for a fifth would
back off to the maximum timeout and make the first real failure slow.

Backoff starts only with the f+1-th view change in a row. Doubling at once would make the second of
two dead leaders cost 1 s of silence instead of 0.5 s. Resetting on the first decision would
oscillate on a slow machine, so the timeout halves only while the leader meets the halved value with margin.

Stalls in virtual time, 7 members 10 ms apart: 0.21 s with a connection-down hint, 0.59 s without,
0.67 s for two dead at once, 1.13 s when the second dies as it takes over.

**Missed at first:** a leader whose disk hangs, or that receives nothing, keeps sending status, and
the backups see nothing pending. Only the leader knows, so backups now follow a leader that complains
about itself (1.22 s and 1.65 s). That change caused a regression, which a test caught: three
backups paused for a minute resumed, read the leader's outdated complaint from their queues and
changed the view. A member now treats its own pause as a partition and waits 200 ms before complaining.

## Payloads

A certificate prepared in view 0 and seen only by a liar can reappear in view 9. Options (argued):

1. Keep every payload ever prepared for a slot. Memory and log grow with each failed view.
2. Put payloads in view changes. Up to 32 MiB each.
3. Keep only the payloads of the latest prepare and the latest certificate, and let the new leader
   use only view changes whose payloads it has fetched. Correct members can always serve theirs, so a
   quorum is always usable. It costs one round trip when the leader lacks a payload. Chosen.

For the same reason retransmission sends the leader's vote without the payload. On an ordered
connection it arrives behind the original proposal, so a slow link does not get each payload twice.

Backups verify only the checkpoint and the certificates that the new view selects. A forged one that
loses has the effect of an omitted one. The leader verifies everything, since it must not relay a
forgery that wins.
