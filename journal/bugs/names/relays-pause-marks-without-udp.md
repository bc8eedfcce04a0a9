# Without UDP, a pause of 15 s marked live hosts

**Found by.** An independent tester of the relays, with the script `relays-pause-marks-without-udp`.

**How it showed.** With two paused replicas and no UDP, up to 7 of 16 agents were marked down after a pause of 14.8 s.

**Cause.** One round is left after such a pause, and over TCP a round tried one member.

**Fix.** From 15 to 21 s after the last delivery a round sends its datagrams at once, and 300 ms later goes through f+1 of the members that have not answered. A host with relays needs their [grants](../../fallback-design.md).

**Cost.** Six more calls from each host at the start of an outage, to the silent members. `TestSilentClusterGetsOneCallInEachRound` now allows those, and the model of package reconcile no longer forbids them without relays.

**Test.** `heartbeat.TestPausedHostWithoutDatagramsIsHeardInItsLastRound`.
