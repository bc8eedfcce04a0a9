# Idle replicas with a high latency granted dials as in a backlog

**Found by.** An independent tester of overload, with the script `fix7-latency-counts-as-backlog`. The [single fallback](../../fallback-design.md) caused it, and no release has it.

**How it showed.** All relays and two replicas were paused, with sites 400 ms apart. 800 renewals from 400 hosts took 40 s, against 16 s at 717bba9d. Slow disks did the same at 70 ms.

**Cause.** The grants took `Frontend.IsBusy` for a backlog. That compares an estimate of the wait with a constant, and one pending request makes the estimate 1.5 times the latency.
So the granted calls kept every replica at one grant a second.

**Fix.** A backlog also needs 256 unanswered requests, at this replica or at over f peers, which already announce that number. Fewer fit in the window of an idle replica, and a relay
with a backlog keeps at least 512 at each replica that it uses. The script now takes 8.2 s.

| Not built | Why |
|---|---|
| The time in the replica's own queue | Behind relays the backlog waits at the relays, and that queue can be empty. |
| The latency minus its recent minimum | A long backlog raises a minimum with a short memory, and one with a long memory takes a slow disk or two paused members for a queue. |

**Cost.** A replica that is slow for another reason than requests grants at its idle rate, until 256 requests have collected. With a high latency, granted calls can reach that number
themselves, and the grants then pause until a second after it has fallen.

**Test.** `ingress.TestLatencyWithoutQueuedRequestsIsNoClusterBacklog`.
`keepBusy`, with which the simulator's tests forge a backlog, now announces its length too.
