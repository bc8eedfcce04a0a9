# A `max_clock_skew` below the real skew prevented its own reversal

**Found by** reading the code; it had not been run.

**How it showed.** In the simulator, with clocks 4 s apart from one replica to the next, the admins set `max_clock_skew` to 1 s. No request
committed afterwards, and the request that set it back timed out after a minute and 22 views. The Go client checks the clocks before it
lowers the value, but clocks can drift later. With clocks only 1.5 s apart a few entries a minute still got through.

**Cause.** A backup judged the time of every batch by the value in force, including the batch that raises the value.

**Fix.** A batch that directly follows the log is judged by the new value if it holds a `SetParameters` that the state accepts. A backup validates
a proposal whose time it has refused again after each execution, so the batches behind the raise need no view change. Only the admins can sign
such a request and it commits once, so a faulty leader gains at most one step of log age from it. Execution does not change.

**Options that lost.** A backup could refuse a batch that lowers the value below its own offset. Such a request would then depose every leader until it
expired, and later drift would still be irreversible. A check at the entry replica binds no faulty entry, and does not cover drift either.

**Cost.** None. Writes still stop while fewer than five clocks agree, as the parameter demands, until the admins raise it or the clocks are set.

**Tests.** `sim.TestMaxClockSkewBelowTheRealSkewCanBeRaisedAgain` fails without the fix. `ordering.TestOnlyAnAcceptedRaiseOfTheMaxClockSkewAdmitsItsBatch`
covers the limits of the exception.
