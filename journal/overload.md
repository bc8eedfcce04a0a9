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

## What the window cannot fix

I expected both goals to follow from a shorter time in the window. Four fleets ran side by side, each with its replicas on two cores of a 32-core machine, so the figures are worse than those above.
The quiet hosts' latency is the longest of any request.

| Target of the base; queueing time | Commits | Reached a caller | Quiet host, first 7 s | Afterwards |
|---|---|---|---|---|
| 1.5 s; 0.5 s | 42,100; 36,600 | 86%; 84% | 7.1; 4.8 s | 3.6; 3.6 s |
| 0.5 s; 0.5 s | 30,900; 34,600 | 85%; 87% | 7.9; 8.4 s | 3.0; 3.1 s |
| 0.3 s; 0.3 s | 28,600 | 89% | 6.4 s | 1.8 s |
| With the throttle: 1.5 s; 0.5 s | 31,500; 47,300 | 83%; 85% | 7.4; 3.9 s | 5.1; 3.5 s |
| With the throttle: 0.7 s; 0.5 s | 42,000 | 89% | 3.3 s | 3.7 s |
| With the throttle: 0.3 s; 0.3 s | 26,400; 24,800 | 87%; 84% | 3.4; 3.3 s | 2.2; 2.1 s |

A fifth of the window loses a third of the commits and meets neither goal, so the window is unchanged.

**The throttle.** A profile of the first seconds had a quarter in the log's compression. The previous burst had deferred it, and a snapshot, to the idle second before the overload, and both then ran on at full speed.
They now sleep nine times as long as each step took while a backlog would keep them from starting. Eight runs with it had longest waits of 3.3 to 7.4 s, with a median of 3.9. Twelve without had 4.8 to 8.4 s, with a median of 7.2, in an earlier build.

**What remains.** In a profile of a whole overload, commits have under half of the processor. Handshakes have 12%, since nearly every host dials every replica, the sockets' reads and writes 17%, and the calls on the loop 13%.
Each cancellation is a frame of its own. With 50 requests in the window, one still takes 0.7 s: every step waits for a processor behind that work.

## The shortest round trip

The window's time counted six measured round trips, and an overload lengthens those to their cap of 150 ms. So it allowed 1.4 s in place of 0.62, which is the time in the window that I had found above and not explained.
[Larger windows for a burst](burst-windows.md) doubled that term, and an overload then collapsed. The window now counts the shortest recent round trip, which load does not change.

`septet-fleet large --hosts 1000 --instances 130000 --resolvers 0 --relays 0 --round-trip 20ms --replica-cpus 26,27 overload`, side by side on different pairs of cores, at a load average of 80 to 140.
Other work shared those cores, so these compare the variants with each other, and not with the figures above.

| | Commits that reached a caller | Their number | Quiet host, longest wait |
|---|---|---|---|
| Six measured round trips (4487f70d) | 53%; 47% | 16,750; 19,181 | 20.6; 14.4 s |
| Twelve (02a136bb) | 2% | 814 | 29.5 s |
| 18 of the shortest | 77%; 64% | 26,057; 14,557 | 14.1; 11.7 s |

On an otherwise idle machine I ran three fleets of `tools/fleet/measure-hosts h10` at once, each on ten cores of its own, first with one commit and then with the other. Both goals are still missed.
The second commit also has other work's cheaper certificates, and was offered half as much again, so the difference is not this change's alone.

| | Commits that reached a caller | Quiet host, longest wait |
|---|---|---|
| 4487f70d | 69, 70, 74% | 13.4, 12.9, 11.2 s |
| 53fc06a8 | 85, 85, 85% | 7.1, 7.5, 9.5 s |

With sites really 70 ms apart the window allows 1.76 s, and at 150 ms 3.2 s, so a distant overload loses more commits than this one. That was not measured.

## Where a quiet host waited

Temporary traces at the hosts and replicas showed that the connection and the acknowledgement took under 0.6 s, and the window 1 to 4 s. The rest, up to 11.8 s, was the entry replica's queue.

| Cause | Change |
|---|---|
| The first answers of an overload take seconds, in which a host with one request a second collects five, and then nine. It then had the turns of a host with a hundred. | One turn in three goes to the shortest backlog, by the binary logarithm of an account's peak. The reserve is open to one that is two such classes below the next in turn. |
| The reserve looked only at the first sparse account of the sweep, which could be one that may not use it. | Accounts that have had no backlog come first. The other sparse ones then keep their own turns, without which a second reader showed that they starve. |
| Late answers lowered the window's limit to 20 with 300 in it, and the reserve was 16 above the limit. | The reserve has its own count. |
| The window held three times what is in transit, although the replicas had no idle time for that to fill. | That factor grows from 1 to 3 with the replica's rate, up to 2,000 answers a second. A burst at the full size has about 7,000. |
| A second before its first timeout, each host probed every replica for a quorum: 4,400 handshakes. | A host does not probe if it has verified a commit during the call and in the last 5 s. |

`tools/fleet/measure-hosts h10` with traces, on an idle 32-core machine, three fleets at once and the two builds alternately. Both builds had the second and third change, and an earlier form of the last. Neither had the first, which follows from their traces.

| Factor | Round trip | Commits that reached a caller, % | Quiet host, longest wait in s |
|---|---|---|---|
| 3 | 20 ms | 82, 79, 80, 83, 73, 76 | 6.0, 4.1, 8.0, 8.1, 5.5, 12.6 |
| 1 | 20 ms | 90, 87, 88, 88, 88, 82 | 5.3, 7.7, 6.4, 3.0, 10.0, 12.3 |
| 3 | 70 ms | 56, 70, 55 | 11.1, 11.8, 13.9 |
| 1 | 70 ms | 89, 87, 89 | 6.6, 4.3, 5.1 |

With the factor 1, the longest waits all began in the first five seconds, and later ones were mostly 1 to 2 s. The earlier form skipped the probe unless a replica had failed, and lost the explanation of an outage whose survivors accept requests.
A burst at the full size, whose window now starts smaller, has not been measured. Cost: a burst of hosts with different numbers of requests sweeps the trie once for each class.

The final code ran only at half the size, with 500 hosts, five quiet ones and all replicas on one core, side by side with a build from before these changes. Each cell is old; new.
**It committed about 40% less in each pair, and I did not find why.** The factor 1 had raised the commits on two cores, so the order by classes is a suspect. The first issuance was equally fast in the first pair, and 22% slower in the others, which had the cores swapped.

| Round trip | Commits | Reached a caller | Quiet host, longest wait |
|---|---|---|---|
| 20 ms | 24,934; 15,343 | 83%; 76% | 6.8; 5.9 s |
| 20 ms | 36,771; 21,431 | 85%; 83% | 5.8; 5.1 s |
| 70 ms | 30,981; 19,521 | 74%; 83% | 12.6; 4.4 s |

That loss did not show at the full size. f6240dd66 and its parent alternated on a 32-core machine, with `h10` at both round trips and half of `h12` side by side,
each on two cores of its own. Other tenants slowed the first two pairs, the old build most. Each cell is old; new.

| Case | Commits | Reached a caller, % | Quiet host, longest wait, s |
|---|---|---|---|
| 20 ms | 17,853, 26,112, 44,453; 21,617, 37,013, 45,989 | 72, 73, 82; 80, 84, 87 | 25.2, 12.5, 5.3; 11.1, 9.9, 5.0 |
| 70 ms | 22,924, 24,671, 50,326; 23,205, 37,430, 50,550 | 30, 40, 69; 74, 83, 87 | 22.6, 15.4, 8.6; 10.4, 9.9, 5.5 |

The burst of `h12` took 28.9, 28.8 and 20.1 s, against 20.7, 21.3 and 20.5. In the quiet pair, the first issuance of `h10` was 6 and 12% slower. So the change stays.

## The rules as built

A replica drops a queued request once every call for it is cancelled or its connection has closed. A connection can cancel only its own calls.
Removals and control requests are never dropped. The caller's outcome is unknown, since another replica may have forwarded the request.
After a drop, the newest of that account's equally urgent requests go first, because the oldest would also be too late.

Clients' calls hold the event loop for about 0.5 ms at a time, and their reads, writes and key exchanges use a few workers.
Refreshes of cached names come first, then other queries, requests and new connections; each gets three times
the resource of the next. A relay does the same by source address. Votes have no priority on the network link.

## Open

- A host should not dial further replicas while the one that has accepted its requests reports a backlog, and should send its cancellations together.
- At the start of an overload every host looks quiet and takes the reserve, so a quiet one waits for the first answers. The newest requests go first only after the first drop.
- A quiet host's request cannot overtake those that are already forwarded.
