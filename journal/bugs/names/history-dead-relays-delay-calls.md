# Dead relays delayed calls by 25 s

**Found by.** An independent tester of recorded histories, with the script `history-dead-relays-delay-calls`.

**How it showed.** With six killed relays and no UDP, three of four commands got their certificates after 21 to 27 s. They now take about 3 s.

**Cause.** A call left the relays only once each had failed that very call, and all calls shared one dial a second.

**Fix.** Once no relay is connected and the first three have failed, [all calls](../../fallback-design.md) go to the replicas. A host without UDP has no delay of its own any more.

**Cost.** A host whose fourth relay works may dial a replica before it finds that one.

**Test.** `sim.TestFailedRelaysCostACommandOneWait`.
