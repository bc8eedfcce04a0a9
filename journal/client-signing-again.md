# When a client signs a request again

## Problem

A request's sequence number and expiry come from the last head that the client saw, so that no wall
clock is needed. With an old head the request is superseded or expired, and the client must sign a
new one. A liar can commit the first request, call it superseded, and get a second entry.

## Options

None was measured; the question is safety.

- **Sign again on the first refusal.** One liar duplicates every request sent to it.
- **Fetch a fresh head from a quorum for each request.** Safe, but a renewal then needs five
  connections instead of one.
- **Sign again after f+1 members give the same code.** One of them is honest, has looked for the
  original entry first, and knows that the request can never commit. The rare stale client pays
  three refusals and a poll of all members.

## Choice

The third, with at most five signatures per call. Refusals count per member, and only from a
connection authenticated by a key of the latest epoch, so aliases and retired keys add nothing. A
head that the client has not seen confirmed for a quarter of the validity is refreshed from one
replica before signing, so a renewal after three idle hours is normally not refused at all.

One hole appeared on reading the state machine. The log forgets a request at its expiry. A liar
that supplies the head can put the expiry milliseconds ahead, commit the request and stay silent.
Honest replicas then truthfully say "expired". An instance always remembers its latest request and
enrolment is idempotent, so only the other operations are exposed. Those take their head from a
poll of all members.

A test once showed a duplicate that none of this explained. The likely cause was the mock: its
clusters have the same keys, and a stopped replica released its port to another test's cluster.
Mock replicas now keep their ports, and it has not recurred.
