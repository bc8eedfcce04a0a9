# Two liars held the download of a long CRL without a bound

Only unreleased code had this bug.

**Found by** an independent tester of the [pages](../../paged-transfers.md), with a real host on a virtual link. It was not shown on real processes.

**How it showed.** At 2 Mbit/s, a CRL of 13 MB takes 68 s. With two liars it was missing after 10 minutes. On a fast link they turned 1.6 s into 43 s.

**Causes.** The download from a correct server pauses for one that is shorter and half as fast.

- A liar failed its own download before that became long, and its next attempt was short again.
- Speeds were averages since the start, so a burst paid for minutes of 22 bytes a second.
- The correct download kept the speed of its first page. That shows only the round trip, or the queue of a liar's pages, which could exceed the requested length.

**Fix.** A server's length includes its failed downloads until a list verifies. Speeds weigh recent pages. A download pauses only once its
pages have stopped growing, and measures another after 10 s. A page above the requested length is invalid. The same liars now take up to 193 s, and 5.2 s on the fast link.

**Cost.** Each paused download fetches a page every 10 s: 16.8 MB take 89 s and 18.3 MB at 2 Mbit/s, where they took 86 s and 17.0 MB.
Each lying relay still gets one turn, and any server can fill a host's link with frames that nobody asked for.

**Test.** `TestLiarsGainNothingByABurstOrByStartingAgain` in `internal/host/revocation`.
