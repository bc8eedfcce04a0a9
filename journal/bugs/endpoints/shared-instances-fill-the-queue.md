# One host's processes delay the withdrawals of all others

Fixed before the release of state version 4. It kept a dead host in DNS past the 30 s. A second reader found it, when asked whether one host can keep 256 incarnations queued.

**Execution.** A host with the default quotas opens 1,024 incarnations, which all register the same six instances, and adopts them all. A visit of an instance
reads all its registrations, so each turn uses the whole budget of a batch. A mark that follows waits for 1,024 batches, which is a minute at 17 a second. The quota of openings lets the host repeat that without a pause.

**Cause.** Turns were fair among incarnations and counted instances, but the cost of a host's turns grows with the square of its processes.

**Fix.** In each scan of 512 turns, a host may read 256 registrations of other incarnations. Its further turns only go to the end of the queue. So it delays others by about one batch.
A host whose processes share no instance is not affected.

| Option, on paper | Why it lost |
|---|---|
| End a turn by its cost | One instance still costs 1,024, so a mark would wait for 195 batches. |
| Charge the cost to the host's openings | The first 1,024 precede the charge, and marks need no request. |
| Limit the registrations of an instance | It would refuse short programs that share an instance. |

**Test.** `TestProcessesThatShareInstancesDelayNoOtherHost` in `internal/state` failed before.

## The queue never emptied

That fix left such a host able to use the budget of every batch. State version 5 ends it with two rules.

- A visit selects among all registrations of its instance, so a second one in the same batch changes nothing. It is now skipped, and the backlog of 600 processes with nine instances
  ends in 7 batches. At first only the turns within the host's 256 reads skipped, and that took 1,296.
- That alone was not enough: one process with many endpoints can be adopted in every batch. So the turns of live incarnations are charged to the host's openings, one for each 64 of their cost.
  The default rate then buys 6,400 a second, of about 90,000 that 17 batches have. [A return from a mark is free](relays-return-exhausts-rate.md).

The expected-failure test of this was wrong: it ran its batches with an empty list of requests, which executed none. So it would have passed after any fix.

**Tests.** `TestBacklogOfSharedInstancesIsLinearInTheirRegistrations` and `TestOneHostCannotKeepTheEndpointQueueBusy` in `internal/state`.
