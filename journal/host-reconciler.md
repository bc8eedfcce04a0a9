# One reconciler keeps a process's endpoints

**Problem.** A host remembered what it had done, in five mechanisms, and guessed the rest.

| Mechanism | For | Bugs that it had |
|---|---|---|
| A redo log of up to 16,384 withdrawals, and a search of the log for later registrations | a recovery that lost a withdrawal | eight, several of them caused by an earlier fix (`bugs/recovery/restore-*withdrawal*`, `restore-redo-*`) |
| `withdrawals.json` and a queue of 64 workers | a restart with pending withdrawals | it knew nothing of an instance that was removed while the agent was down |
| Flags in each `Identity` | its address, and changes of the state version | a program restored a replaced endpoint only with its renewal, hours later |
| A wait before each request that could clear a mark | dead workloads that returned with their host | the first registration waited for a sync |
| A second request without a sender ID | the limit of 1,024 processes | five, of which two stayed open |

None ran in the simulator, since all used goroutines. The bugs had one cause: the host could not read what the log held for it, so each
fix was another rule about which memory was still true.

**How I knew.** I first wrote nine tests on real processes (`workloads.TestIncarnations`), and all failed on the earlier programs. An unchanged
restart logged one entry per endpoint, and a removed instance, a dead program's ports, a dead clone's address and a killed relay each
still resolved after two minutes. The test of pending releases passed at first, after a delay of about 90 s with 226 of them. With 452 it failed.

**Decision.** `internal/host/reconcile` holds the desired state in memory, reads the committed state of its [incarnation](incarnations.md) with
a proof, and sends the difference. A start, a down mark, a recovery, a new host key and a change by somebody else all take the same path: read again.
It stores nothing.

## Where the committed state comes from

| Option | Cost | Why it lost |
|---|---|---|
| A file with the incarnation and its registrations | a write per change | A crash between the commit and the write, a read-only disk, a clone and a recovery each make it wrong. A controller that fails over has no file. |
| A digest of the set in the adoption | nothing to read | It says that one of 50,000 instances differs, and not which. |
| Register everything again, then sweep the rest | one entry per instance and restart | 160,000 entries when a fleet's agents are upgraded. |
| A second leaf per registration in the name trie, watched like any name | no new call | It doubles every mirror, which fails at 2²⁰ nodes, and every delta. |
| **A range proof in the state trie, and one watched leaf per incarnation** | two reads per start; none while idle | |

All but the last were rejected on paper. The leaf's revision changes only with requests of others, so a process's own change costs no read.

## Decisions

- **Who sends heartbeats.** Every `Identity` does, because its program is long-running by definition. A bare `Register` does not, unless
  `SendHeartbeats` is set: nothing renews its lease, so its usual caller is a tool that exits, and whose endpoint must stay.
- **A Go program has no predecessor.** It declares its identities one by one, so no moment says that a missing one was removed, and two
  programs on a host have no name that tells them apart. Its restart costs one entry more than its certificates. The agent declares a complete set, and adopts.
- **Withdraw first, adopt second.** Adopting a marked incarnation restores all its endpoints at once. Listing the exceptions in the
  adoption would bound them by the size of a request, so a marked incarnation may still change its existing registrations instead.
  The wait is bounded at 5 s, or a rate limit would keep the healthy endpoints out too.
- **A grace period of 6 s for what a live predecessor held.** Without it, a clone with other instance IDs would remove
  the original's instances for the second that the original needs to notice and register again.
- **The first Issue carries the registration,** so a cold start still costs one entry per instance, and one per process.
  If the process gets no incarnation, the Issue goes without one: the limit on processes must not stop certificates.
- **A program's own call counts if it commits.** While its outcome is unknown the record has no target, and the reconciler submits the
  same signed request. See [desired-state.md](desired-state.md), also for the extension of leases.
- **`Close` withdraws nothing.** Closing the incarnation would give a service with one instance NXDOMAIN during each restart.

## Deferrable work

After 4,400 removals, rate-limited releases held all 64 workers for 30 s each, and the next withdrawal took 141 s. I guessed that separate
queues would end that. They do not: the calling policy takes a refusal as `overloaded` for a statement about the replica, delays every request
there and shrinks its window to one. So one pending release would still have slowed every renewal of the host, and so would one instance that renews too often.

Quotas that concern a single request now have their own code, `quota exceeded`, which ends the call like any rejection. Withdrawals,
registrations and releases have separate limits, and after such a refusal one release is sent per `RetryAfter`. A program's own call
still waits for the quota, with the same signed request, so that it cannot commit twice.

## What tests and reading found

`TestRandomHistoriesConverge` mixes changes, restarts, marks, removals by others, outages, lost receipts and recoveries against a model. In
history 224, a release committed while an Issue of the same instance was in flight, and the instance was never released again after a recovery. A release now waits for that call.

A call that lost its incarnation was retried at once, also when the process had stopped, which overflowed the stack (`TestCallOfAStoppedProcessEnds`).

Porting the tests of lost withdrawals showed that the listing alone would bring back an old bug. If a command registers an instance that the process
has dropped, the process finds its own registration, releases it, and so removes the command's endpoint. The state machine therefore deletes the registration
that a command replaces, and a request of an incarnation without a registration leaves a command's endpoint alone.

My first heartbeat timer returned to the preferred replica after each success. Two silent liars would then have cost two timeouts in every round, and a
pause of 13 s a mark. It now stays with the replica that delivers, for ten minutes.

## Two wrong answers found by reading

- A process without instances opened no incarnation, to save heartbeats. After a mark, its running host therefore stayed down, and another host could take and
  revoke the instances of its commands. An agent, and a program that has ever opened one, now always does (`TestRunningProcessWithoutInstancesEndsItsMark`).
- `SetAddress("")` on a stored credential left a command's endpoint: without an Issue the process had no registration, and the state took the request for that of
  a process which gives the instance up. Sending it as a command would also have cleared the address of another live process for a second.
  So `Deregister.KeepsInstance` says which is meant (`TestProcessThatKeepsAnInstanceRemovesACommandsEndpoint`).

## Limits

- A recovery undoes a `Deregister` or `Release` of an endpoint that the process did not hold, as it does a command's. The redo log repeated those.
