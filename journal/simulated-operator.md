# An operator and invariants in the simulator

## Problem

100,000 [random histories](random-simulation.md) had missed faults that readers then found: replacing members by the
runbook destroyed the log, and a member without shares counted as healthy. No history acted on what status said,
and nothing checked more than the five promises.

## Design

| Choice | Alternative | Why |
|---|---|---|
| The operator polls `doctor.Survey.CheckStop` during the fault phase | a scripted phase that waits for each step (not built) | a liar can stall a step for ever, and steps should overlap faults |
| Its seeds enable a tenth of the fault kinds, for 12 s | the usual half, for 6 s | `safe-to-stop` needs a nearly healthy cluster |
| Tiles are withheld for 1 to 3 s after a snapshot | a long log | one bundle is enough to open the same window |
| A new member's log is read when its epoch begins | wait until no member holds an entry | that takes four or more changes in one history |
| Members are stopped for the health check, and return afterwards | destroy them for good | the same history still reaches the liveness and convergence phases |
| The check often waits for the instant at which the margin becomes full | a uniform moment only | a premature report lasts only until the cluster repairs itself |

The margin tested is the largest that `septet status` or a healthy honest member reports, less one for each faulty member.
A restore is an old key directory with empty data. Old data may be a rollback that no peer can prove, so it counts against f.

## What the checks find

Each bug was applied alone, and seeds were run from 1:

| Bug | First failing history | `TestOperatorHistories` |
|---|---|---|
| a ceremony does not wait for the backfill | 3 | 3 of 3 seeds |
| a member without shares counts as healthy | none of 18 | 3 of 3: no issuance after the destruction |
| a member without the log counts as healthy | not run | fails |
| a retired key's transport certificates stay accepted | 6 | |
| a batch's step of log age has no cap | 1 | |
| the name trie announces an old CRL | 2 | |

With all six runbooks, a restore after a resharing seldom comes just before the health check. The test therefore gives
the operator one or two runbooks and no faults, so that it does not depend on one seed's history.

## Wrong guesses

- Delaying the backfill after a restore too was meant to find both health bugs at once. It hid the missing shares in
  3 of 3 seeds, since the member was then unhealthy for lack of the log.
- The two failures of the sweep looked like halts, and were the simulator's. A power loss had hit a write whose failure is
  not fatal, such as the health probe's, so the process ran on with a dead disk and stopped after the faults had ended.
  The simulator now ends such a process. Both seeds pass with that change alone.

## Sweeps

| Seeds | Commit | Failures |
|---|---|---|
| 851 from 2,000 | 0cd2e5f | the two above |
| 554 from 5,000 | e13e799 | none |

The last took 204 s on six workers. Neither found a fault in the system. No history changes parameters, groups or
grants, and all run at state version 2.
