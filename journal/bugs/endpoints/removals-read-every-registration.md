# One host stalls execution with removals that remove nothing

**Found by.** Listing, for each request, the records that it reads and what limits its rate.

**How it showed.** A host opened 1,024 incarnations and registered one instance with each, which the default grant allows. 2,000 further requests to deregister it took 8.3 s in
the test harness, against 0.11 s for another instance. The harness executes each batch three times, and the machine was busy. The default grant allows a burst of 6,000, every minute.

**Cause.** Each change of a registration reads the incarnations of all the others. A Register pays for that with a token of the host's allowance, but a Deregister or a Release could be repeated without one.

**Fix.** A removal that finds nothing of its author counts each registration as a rewritten leaf, so those beyond 192 take a millisecond each from the host's rate limit.

| Option, on paper | Why it lost |
|---|---|
| At most 32 registrations of an instance | A server with more worker processes would be refused. |
| Charge every request that reads many | 1,024 workers would need six minutes to start, and block their host meanwhile. |

**Test.** `TestIneffectiveRemovalIsChargedForTheRegistrationsThatItReads` in `internal/state`.
