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

## A leader that keeps its window full

A review found that two timers each left one case to the other. The replica charges the leader for a request's
wait only while the window has room, and consensus timed only the gap between two decisions. A leader can send its
proposals at once to three honest members, which with one member down is a vote short, and to the other two one
at a time. Only those two complain.

Whole nodes in the simulator, 14 requests/s for 60 s, one member stopped and the leader lying:

| One slot released every | Before: replaced, slowest certificate | After |
|---|---|---|
| 900 ms | after 53 s, 52 s | after 2.3 s, 2.2 s |
| 300 ms | never, 15.5 s | after 2.7 s, 2.2 s |
| 110 ms | never, 2.0 s | unchanged |

A backup now also complains when one proposal has waited four timeouts. The last row is the remaining limit.
Relaying the leader's vote to the members that lack it was considered and not built: two liars get the same effect
with a batch time at the edge of the skew bound, which some members refuse, so a deadline is needed anyway.

The risk was more view changes on slow disks. Over five seeds of 60 s under load, with all members running, there
were 0, 7, 80, 147 and 126 before and 0, 7, 77, 128 and 111 after, for fsyncs of up to 0.2, 0.4, 0.6, 0.8 and 1.2 s.
They do not rise, probably because the same age now also keeps the timeout from being halved.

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

## The rules as built

A member that hears from a quorum complains about the leader when:

| Condition | Delay |
|---|---|
| The leader's connection is down, or it has equivocated in this epoch | none |
| The leader is silent | 500 ms; if its view has not started, 5/4 of the [longest recent silence](view-change-latency.md#noisy-machines) of any peer, at least 125 ms |
| No pending proposal is decided, or the view does not start | 1 s |
| The leader sends an invalid message or signature | none |
| The [leader monitor](leader-monitor.md#the-rules-as-built) finds it slow or censoring | a deadline and the budget; about 110 ms or more |
| The leader complains about itself: its slots stall, or it hears no quorum | none |

A complaint travels in each status message and lapses with its cause. `f+1` simultaneous complaints
end the view. They form a certificate that every member relays, so no correct member changes views alone.

Each member then sends the next leader a view change: its stable checkpoint and, as digests, its
prepared certificates above that, and the highest slot in which it has voted. The leader fetches any payload that it lacks, picks a quorum of
view changes whose payloads it holds, and sends them as the new view. Every member derives the same
result from them: the highest proven checkpoint, then for each slot the certificate of the highest
view, with null batches in the gaps and below the highest slot with a vote. These batches are not validated
again. No proposal can therefore be decided behind one that was validated after it. Members forward their requests
as soon as the old view ends, and the leader's proposals follow the new view at once: carried-over slots take none of its window, up to 32 slots in all.

From the `f+1`-th view change in a row, each one doubles the timeouts, up to 32 times. They halve
again while the leader stays well within the halved value.

Time from the fault to the first slot that every running member executes in the new view, for
7 members 10 ms apart, in virtual time (`go test -v -run LeaderFailureStall ./internal/consensus/pbft`):

| Fault | Stall |
|---|---|
| Leader dies and its connections close | 0.15 s |
| Leader dies silently, or is paused | 0.67 s, 0.57 s |
| Leader and its successor die together | 0.67 s |
| The successor dies as it takes over | 0.77 s |
| Leader's disk hangs | 1.17 s |
| Leader sends but receives nothing | 1.64 s |

### Retransmission

Every 100 ms, idle or not, each member sends each peer its view, its checkpoint and which of that
peer's votes it holds. The peer replies with what is missing: the new view or complaint certificate,
the checkpoint, commit certificates and its own votes. Payloads are not retransmitted; a member
requests a missing one from one holder at a time. Nothing here depends on the leader.

### Limits

| Limit | Value |
|---|---|
| Members | 4 to 16 |
| Payload | 1 MiB |
| Checkpoint proof | 16 KiB |
| Leader's proposals above its checkpoint | 16 |
| Slots that a member holds above its checkpoint | 32 |
| Replies to one peer per 100 ms | 2 status replies, 16 payloads |
| After an invalid message | the sender is ignored for 100 ms |
