# Sequence numbers come from the log size

## Problem

A lying replica can keep a signed `register` and submit it after the host's later `deregister`. A
per-instance sequence number stops that, but the author has to choose one, and `septet name
register` is a new process each time, possibly on a host whose state was lost.

## Options

1. **Wall-clock nanoseconds.** A clock that was a year ahead once locks the instance for a year.
2. **A counter on the client's disk.** Needs a lock and an fsync per request, and fails after a
   restore.
3. **Ask a replica for the current number.** One more round trip, and a liar answers 2^64-1.
4. **`size of the newest verified head << 20`, plus a counter in memory.** Any request that
   committed has an index below the size of every later head, so a newer head always gives a larger
   number. A liar can only offer an older head, which makes the request `superseded`; the client
   then asks others.

## Choice

Option 4, in `schema.NextSequence`. The state machine refuses a number that claims a log size beyond
the current one, so an author cannot lock an object with a huge number. The same field orders admin
and member requests, and makes two otherwise equal requests distinct.
