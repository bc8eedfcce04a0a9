# Stopping a replica on purpose

**Problem.** An upgrade restarts all seven replicas. The gate between restarts has to ask replicas, two of
which may lie, and the leader's exit should not stall the cluster for its 500 ms timeout.

**The gate.** These rules were compared on paper. The last is tested with forged reports.

| Rule | What breaks it |
|---|---|
| The local replica's quorum margin | That replica is the only source. A peer counts from its first vote, while it still has no certificate. |
| Five others say that they serve | One that answers the operator and is cut off from its peers counts. |
| Also, four others hear each of them vote | A liar announces votes to everyone and casts none, which leaves four. |
| Also, one spare beyond the quorum | Two liars who both pretend. Nothing can cover that: seven minus one stopped minus two is four. |

Four witnesses is the most that two liars cannot veto. A liar can still block the restart by calling itself
unhealthy; the output names it, and `--spare 0` overrides. Checking cosignatures instead of reports looks
stronger, but a head carries only the first five, so an honest slow member would rarely appear.

A member must also have reached a verified head. That is the head of the previous survey, 250 ms earlier,
since a distant member under load may never have the very latest.

**The leader's exit.** The plan was a handover on SIGTERM: complain, drain, then exit. Measuring first showed
that it was not needed. The exit closes the sockets, each backup treats a closed channel as silence at once,
and f+1 complaints follow in one round.

| Signal to the leader | Until `septet name register` returns, ms | Simulator, ms |
|---|---|---|
| SIGTERM (simulator: crash) | 71, 75, 58, 51, 54 | 120 |
| SIGSTOP | 492, 479, 524, 435, 523 | 525 |

The real runs alternated, on loopback with a load average above 100 on 32 cores, and include a 10 ms sleep and
the command's start. The simulated times end at the new leader's first batch, with one request every 200 ms;
the first was 245 ms after later changes to the replica.

Three gated rolling restarts in a row, 21 restarts in 15 s, failed none of 575
`septet cert issue` commands from four closed loops: median 100 ms, maximum 263 ms.

My first measurement gave 10 s for both signals. It waited for the log to grow on an idle cluster, and so
timed the heartbeat. The test of this property uses simulated time, since a real clock would assert a speed.

**Cost.** Restarting in member order makes each new leader the next to stop, so seven view changes instead of
one. At about 60 ms each, ordering the restarts is not worth a flag.

## The rules as built

`safe-to-stop` waits until a quorum and one spare would remain, which is all six others of seven. A
member counts if it admits requests, is [healthy](../docs/operations.md#health), knows the deadlines of the [hosts' heartbeats](../docs/names.md#dead-hosts), and is heard to vote by four
others. The spare covers one member that lies about itself or fails meanwhile. To proceed while a member is
down, pass `--spare 0`. The command takes no lock, so two scripts at once can each be told to proceed.

On SIGTERM a replica finishes its disk writes, closes its connections and exits with 0. Its clients move to another replica.
If it was the leader, the others replace it at once: `septet name register` returned 51 to 75 ms after the signal, in five
runs on the loopback of a busy 32-core machine.
