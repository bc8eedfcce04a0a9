# A resolver's restart added load to a slow server

Only unreleased code had this bug.

**Found by** an independent tester of the [pages](../../paged-transfers.md#names), in virtual time.

**How it showed.** A resolver returned after 20 s to replicas that take 1 s for a reply. With 400 names of 32 endpoints it needed 8 syncs and 8.6 s, against 1 sync and 1.3 s
without the restart. Even 100 names, or 46 kB, restarted. A [saturated relay](region-loss-saturates-relays.md) causes such absences, and refuses a sync that spells out its selection.

**Cause.** The restart presumed the slowest link, and its estimate counted unpacked values, about three times the reply's length.

**Fix.** The resolver packs its values as a server would. If they and their paths fit in 512 KiB, which is 2 s at 2 Mbit/s, it sends an ordinary sync. It restarts only if such syncs
have not restored its base within 30 s, since the link may be slower still.

| Option | Why it lost |
|---|---|
| Restart only after a whole reply has timed out | A partition looks the same. And 4 MB with its hedges would occupy a slow link for 48 s. |
| Use the speed of earlier replies | They are short, so they show the round trip. A link may also return slower than it was. |

**Cost.** A selection just below the limit is fresh again after 2.4 s at 2 Mbit/s, where it took 0.9 s, and after 31 s at 0.5 Mbit/s, where it took 13 s.
A longer one still restarts on any link, and so does one that no server has answered for 45 s. This has not been measured in a fleet.

**Tests.** `TestResolverReturnsToASlowServerInOneSync` and `TestWholeSelectionDoesNotKeepASlowLinkStale` in `internal/names`.
