# One deterministic core for every host

## Problem

At 846c52b0 package `client` had 7,200 lines, 129 methods on `Client` and 17 mutexes. It had taken many of the bug fixes as special
cases: dating a request, confirming a rejection, authenticating a replica in an unknown epoch, applying a recovery, following the CRL.
The simulator ran none of that. It had a second client of 550 lines that shared only the calling policy, the resolver and `verify`,
and that copied the recovery logic by hand. So the most intricate code was tested only against a mock cluster and on real processes,
where a failure does not repeat. The agent and the relay reached the rest through 12 function variables that took `any`.

## Options

None of the losing options was built, so their rows are arguments and not measurements.

| Option | Result |
|---|---|
| Keep goroutines, and test under `testing/synctest` | Virtual time, but `select` and the run queue stay random, and the simulator has its own clock. |
| Coroutines (`iter.Pull`) on the scheduler | The code could have kept its blocking style. Each call needs a stack, and a simulated crash would have to unwind them all. |
| A `Step`/`Ready` machine | Needs an input and an output type for each asynchronous step, and two drivers. |
| **Callbacks on `sched.Scheduler`, with a `Scope` for cancellation** | The style of the replica. Longer to read than blocking code. |

For the public package, aliases of all types would have been the least code, but `go doc` shows no fields of an alias. So `client` declares
the structures that a program fills in, and converts them, which stops compiling if the two copies differ. Errors and credentials must be
one type in both packages. They are aliases whose comments list their fields, and a test keeps those complete.

## Decisions within it

- **A `Scope` instead of a cancel function from each operation.** A request has several stages, and each would have had to swap the
  function. A scope also carries the deadline, which the probe for a lost quorum needs.
- **A callback runs exactly once, also after a cancellation.** `Close` cancels the root scope and lets the loop run until every call has
  returned. So a request that `Close` interrupts still reports whether it was sent.
- **One verification at a time for each call, and the call does not end during it.** A request has three replies, and only the first is checked.
  A verification that outlived its call would write to variables that the caller already reads.
- **A chain is verified off the loop, and again if the held one has changed meanwhile.** The old code had a comment at each place where a
  stale result could undo a recovery. Now one function rules that out.
- **An exchange reports its end in a later callback.** The calling policy cancels exchanges from inside its own loops, and must not be re-entered there.
- **Other goroutines read immutable snapshots.** A TLS handshake or a cached lookup never waits for the loop.
- **An idle identity has no timer.** `Scheduler.After` cannot be cancelled, so a timer of three hours would have kept a closed client in memory.
  The scan that already ran every 5 s sets a timer only for a renewal before the next scan.
- **The relay shares the host's loop, but not its connections.** A replica keeps one resolver's selection for each connection.

## Cost

One client with 2,000 goroutines obtained 10,000 certificates from a development cluster, three times alternately. Other work kept the
machine's load above 100, so only processor time and memory mean anything.

| | Goroutines | Scheduler |
|---|---|---|
| Processor time of the client per certificate | 458, 439, 436 µs | 417, 423, 415 µs |
| Of that, on the loop (one profile) | not measured | 33 µs |
| A client that has made no call, with its stack | 5.4 to 5.7 KB | 7.2 to 7.5 KB |
| Whole heap with 2,000 idle identities (one run) | 2.3 MB | 2.9 MB |
| Processor time of the simulator's tests (one run) | 1,078 s | 1,129 s |

The loop therefore bounds one client at about 30,000 requests a second. My first figure for memory per identity, a difference of two heap
sizes, ranged from 0.2 to 2.7 KB, because both included the timers of recent requests.

## What the simulator showed

I expected the real host to fail somewhere under faults that it had never met. It did not: 400 random histories passed, with a host that
restarts, loses its connections and has its certificates revoked. Its checks do find faults: they catch a host that ignores the CRL when it decides
to renew, and one that takes any held CRL for current. Two existing tests had relied on the simple client:

- One lowered the clock skew bound below the real skew, which the real host refuses to send. It now checks that refusal, and sends the request past the host.
- One allowed 10 s for a refusal after three crashes, but made its call with a timeout of 1 s. With the new timing the refusal took 3.2 s. That is
  the silence timeout, for which an announcement that arrives after its sender's crash still counts. The call now has no timeout of its own.

The simulated network still has no TLS, and never declines a dial. Work in `Scheduler.Go` is atomic there, so only the race detector on real
processes finds a data race between it and the loop.
