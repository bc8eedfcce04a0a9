# A program from before state version 3 was no standby

**Found by** an independent tester of upgrades. It began with [sender IDs](../names/names-shared-host-heartbeats.md).

**Symptom.** A Go program registered under version 2. After the upgrade a second process registered the same instance and exited.
The first process's endpoint left DNS at 33 s, and returned with its next renewal.

**Cause.** `chooseEndpointSender` kept sender 0 for the life of the process, and `chooseStandbys` cannot store that ID.

**Fix.** Each `Identity` of a program registers again, with a sender ID, within 5 s of seeing version 3. The program's heartbeats then have
`heartbeat.HostFlag` and count for the host too, and it clears both marks. So endpoints that still follow the host stay in DNS.

| Option that lost, on paper | Reason |
|---|---|
| Only switch the ID | Endpoints of `Client.Register`, and those that the rate limit delays, would lose their heartbeats. |
| Alternate two heartbeats | With a sync every 15 s, each would miss the timeout of 21 s. |

**Cost.** One `Register` for each such identity when the version is raised. Sender IDs have 63 random bits instead of 64.

**Second fix.** That left out programs of 17dd522 and direct calls of `Register` or `Issue`, so [the host is now a standby](senders-dropped-standbys.md) for one lease.
The first fix is still needed. All processes without an ID share that standby, so an unhealthy registration by any of them drops it.
A program that has not registered with its own ID then loses its endpoint when the next process that registers it ends.

**Tests.** `client.TestProgramTakesASenderIDAndStillMaintainsItsHostAfterTheUpgrade`, `liveness.TestHeartbeatWithHostFlagCountsForItsSenderAndItsHost`.
