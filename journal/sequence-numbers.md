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

## The rules as built

A request can commit until the age passes its expiry, which is at most 1 hour ahead, or 30 days for
admins. Until then a retry returns the original entry. If that is pruned, and was a certificate or had other approvals, the retry
is refused as a `conflict` that names its index. The certificate of a retired root is not signed again, so its retry gets only the receipt.
A client draws the low bits of the sequence number and of the expiry at random, so that no new request passes for a retry.

A request's sequence number must exceed the last one on its object: an instance, group, operator,
revoked host name, member address, member rotation or member certificate, or the admins, parameters, membership or
share refresh. The upper 44 bits are a log size that the author has seen, and cannot exceed the
current size. An instance's number is kept for an hour of age after its last request, which outlasts
every request that it blocks. A host's is set anew by each enrolment, and the others are kept forever.

A request that replaces a record or changes an endpoint also needs an author who has seen the latest entry on its
object. So a request that awaited signatures, or that a replica withheld, overwrites nothing that committed meanwhile.
The activation of a membership supersedes earlier changes of the membership, and earlier requests that name a member that it adds.

Enrolling the same host key again, with the same name, datacenter and group, succeeds without using
the token, even a token that is used up. A token leaves the state an hour after it expires, is used up
or is revoked, once the request that created it has expired. A host can then repeat only its latest enrolment, with the same token.
