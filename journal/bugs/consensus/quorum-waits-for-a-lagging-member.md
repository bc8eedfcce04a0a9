# A quorum that needed a lagging member replaced leaders and fetched slowly

**Found by** a run of the large fleet on separate machines, as a stall of 46 s. `STALL=450000 tools/fleet/measure-storm 520000` shows it.

**Symptom.** With two members 450,000 entries behind and two others paused, the log stood for 16 s and four leaders were replaced. In the simulator, lying leaders used the doubled timeouts for over 5 s after the catch-up.

**Cause.** The lagging members did not vote, which looked like a fault of each leader. The sources served at their lowest rate because clients waited, and the lookahead left gaps between a storm's long batches.

**Fix.** [They vote without verifying, the timers stop, and the fetches are exact and faster](../../catch-up-in-a-storm.md#when-the-quorum-waits). My first plan was the votes alone. A restarted member may not vote yet, so its return also undoes the backoff.

**Cost.** A lagging member writes each proposal to its WAL, and holds up to 72 MiB of fetched entries.

**Tests.** `sim.TestQuorumThatWaitsForLaggingMembersKeepsItsLeader`, `sim.TestLiarsKeepNoBackoffFromTheWaitForRestartedMembers`, `statesync.TestLongGapIsFetchedFromSeveralSourcesAtOnce` and `statesync.TestBusySourceServesFasterWhileNoHeadCommits`.
