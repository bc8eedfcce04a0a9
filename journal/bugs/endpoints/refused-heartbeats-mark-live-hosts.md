# Replicas refused the heartbeats of live hosts, and then marked them down

**Found by** the second reader of [the fallback's design](../../fallback-design.md). It was never released: at 717bba9d a heartbeat needed no grant.

**Symptom.** UDP is blocked, all relays drop heartbeats, and two replicas are stopped.

| Live hosts marked down | 717bba9d | With grants | With this fix |
|---|---|---|---|
| Simulator, 1,500 hosts, busy replicas | 0 | 228 | 0 |
| The same with 1,200, after a cut of 12 s | 0 | 212 | 0 |
| Real processes, 4,500 hosts, all on three saturated cores | 247 | over 570 | 0 |

Each figure is one run. The last row is `septet-fleet large --hosts 4500 --instances 4500 --resolvers 0 --relays 3 --faulty-relays 3 --relay-fault drop-heartbeats faulty-churn`, with the replicas' UDP ports blocked.

**Cause.** Such a host needs a grant for its heartbeat's connection. Five busy replicas have about 1,250 within one timeout. The detector took the silence of the others for their death.

**Fix.** A replica that has refused such a connection adds 2 minutes to its timeout, for the next 2 minutes. It counts only a refusal that one attacker cannot arrange:
a ticket with a proven key while the reserve for keys is empty, or a host without a connection while 352 others have one each.

| Option, on paper | Why it lost |
|---|---|
| No grants for heartbeats | A backlog then feeds itself again. |
| Extend only the refused host's timeout | A host asks nobody while f+1 refuse, and two liars can be among those. Too few correct members would know of it. |
| The heartbeat's rows in the ticket | It is a new format, and needs a TCP connection to each of five members in every round. |

**Cost.** In that state a dead host stays in DNS for up to 2 minutes more. About 150 hostile hosts can cause it at a busy replica, and 353 at an idle one.

**What remains.** Five busy replicas admit about 5,000 hosts in those 2 minutes, so a larger fleet in this state still gets marks.

**Tests.** `sim.RefusedHeartbeatsMarkNoLiveHost`, `node.OnlyADeclinedTicketOfAProvenKeyCountsAsARefusedHeartbeat` and `node.OneHostCannotFillAReplicaToCauseARefusedHeartbeat`.
