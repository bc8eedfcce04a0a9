# RSA requests made a replica busy, which halved its RSA signers

Found by reading, after `tools/fleet/measure-floors rsa` had shown latencies of seconds.

An RSA request counted toward the load and the window, but its answer was no progress for the wait estimate. While only such requests were
unanswered, the estimate grew by 1.5 s each second. From 500 ms on the replica was busy: it left one of its two RSA workers idle, so the backlog
grew, and it deferred snapshots and scrubs. It announced that wait to its peers. A full RSA backlog also ended hedges and early signatures for other requests, and could fill a reduced window.

A request now joins the RSA backlog when it enters the window, and is then no part of the load or of the window's size.

Test: `ingress.TestRSABacklogIsNoLoadForOtherRequests`. Before the fix it got an estimate of 15 s for one new request.
