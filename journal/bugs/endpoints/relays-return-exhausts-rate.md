# A host that returns from a mark is refused every operation for minutes

Fixed in state version 5. An independent tester found it, with the script `relays-return-exhausts-rate`.

**How it showed.** An agent with 995 instances of 64 tags was paused until it was marked down. After its return a failed instance stayed in DNS for 105 s, and `cert issue` was refused.

**Cause.** The first restored endpoint of each service changed its layout. Each rewritten leaf took 1 ms from the bucket of all the host's operations, whatever its grant, and the debts of the services added up.

**Fix.** A return is free, since each one needs a mark and so 21 s of silence. That includes the rate of openings: once the queue counted leaves, it would have refused the host's next return in the same way.
Layouts that requests change have [their own bucket](../../work-per-batch.md#who-pays), which delays no withdrawal and no renewal.

**Tests.** `TestReturnFromAMarkUsesNoQuota` and `TestRepeatedChangesOfALayoutDelayOnlyNewEndpointsOfTheirHost` in `internal/state`.
