# Overload: serve the callers that still wait

## Problem

1,000 hosts offer five times the capacity, and give up after 5 s. A cancelled request was dropped only when it left the queue, and each host's queue was
first in, first out. So the request that left was about 5 s old, and then spent seconds in the window. Most commits reached nobody.

## Steps

`septet-fleet large --hosts 1000 --instances 60000 --relays 0 --round-trip 20ms --replica-cpus 30,31 --duration 15s overload`, one run each, on a machine with
a load average above 100. All seven replicas share two cores. In this small fleet a request is also cancelled by its instance's next one, after about 4 s.

| Each row adds to the last | Commits | Reached a caller | Quiet host, p99 |
|---|---|---|---|
| Drop at the cancellation, and then serve that account's newest first | 40,500 | 28% | 7.6 s |
| A target of 0.7 s for the window; runs of 8, not 32, while the newest go first; no signature for an abandoned request | 48,400; 46,000 | 71%; 76% | 5.0 s; 3.8 s |
| The window follows the rate of answers | 22,700 | 53% | 10.5 s |
| Checks wait until a request leaves the queue; a reserve for quiet hosts; 0.5 s of queueing in place of 0.4 | 54,200 | 82% | 4.0 s |

**The window.** It quadrupled in each round trip while answers were timely, and also grew while the accounts' limits, not the window, held requests back. Logs of each second showed it
at 2,900 with 300 in use, then 2,900 in use at a latency of 3.3 s, then 16. It is now a base plus the answers of the last half second, which by Little's law cannot overshoot.
By itself that run was worse, and the view changed. Checking arrivals, most of which were then dropped, took 15% of a replica, and probably starved consensus.

With 120,000 instances and 20 s, 83% of commits then reached a caller. Large batches answered a whole window at once, so it replaced itself at any size, and reached 1,185.
Counting a late answer by the fraction of it that was timely gave 87%, and lowered the median from 3.0 to 2.4 s. A quiet host's p99 stayed at 5 s. The window's latency peaks in the first seconds, while the hosts make 4,000 handshakes with
replicas that have 0.3 of a core each; afterwards a request spends about 1.4 s in the window. The last seconds lose commits too, when only old requests are left and the capacity has no better use.

**Late checks.** Behind a backlog a request is only parsed, for its priority and deadline. A false priority gains one turn and lowers the account's limit.
Control requests and those of unenrolled keys are checked at once, since their queue or account depends on the result.

| Not built | Why |
|---|---|
| Callers send their deadline | It needs an estimate of the time in the window, and a relay must pass it on. The first cancellation says the same. |
| Newest first always | Without overload it only lengthens the slowest requests, and gives up the [sweep](backlog-sweep.md). |
| Drop before parsing | A removal must not be dropped. |

## Result

`tools/fleet/measure-hosts h10` on an idle machine, one run: 87% of 48,000 commits reached a caller, and a quiet host's p99 was 3.8 s. The goals of 90% and 2 s are missed.
A target of 0.6 s for the window's base, in place of 1.5, gave 84% against 72% and the same 4.7 s, in one pair of runs whose generators were starved. That decides nothing, and it was not taken.
A quiet host's request cannot overtake those that are already forwarded, so the next step is priority in the leader's pool and in execution.
