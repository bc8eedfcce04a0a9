# One host's refused requests made idle replicas grant dials as in a backlog

**Found by.** An independent tester of the [fix for high latencies](latency-counts-as-backlog.md), which left this case. No release has it.

**How it showed.** All relays and two replicas were paused, with sites 400 ms apart. One host kept 3,000 requests pending for a service that its grant omitted.
800 renewals from 400 other hosts took 51 s, against 9.4 s without that host and 10.9 s at 717bba9d. With two liars that announced a backlog instead of the pause, they took 57 s.

**Cause.** A replica's own load omits the requests that are refused, throttled or await an RSA signature. The load that it announced counted all of them.
So the host held three peers above 256, and the latency alone decided again.

**Fix.** A replica announces the load that it applies to itself, and from which its announced wait follows. The renewals take 8.2 s.
The shares of the unexecuted requests now also compare like with like.

**Cost.** None known. Until it is upgraded, a replica of 717bba9d announces the larger number.

**Test.** `sim.TestAnnouncedLoadOmitsRefusedRequests`.
