# A repeated command reported the commit of an earlier one

**Found by** an independent tester of authorization.

**How it showed.** A host's nearest replica was cut off from its peers, and the user could not write the state file.
`name register` with the addresses A, B and A exited with 0 at indexes 70, 72 and 70, and the name stayed at B.

**Cause.** A request's sequence number and expiry were functions of one head. The third process got the same stale head as
the first, signed the same bytes, and took the original entry's receipt for its own. Request files were built the same way.

**Fix.** `schema.DrawSequenceAndExpiry` makes both partly random, for the client and for request files: 19 bits of the
counter, and up to a sixteenth of the validity in milliseconds, which is 15 more bits by default. The third request is
now a new one. It is refused as superseded, and signed again with a later head.

Under state version 1 only the expiry is random. There, equal sequence numbers are all that keeps a withheld request from
undoing a later one by another process with the same head. Two such requests still collide once in 37,500 times.

**Options that lost.**
- A nonce field would change the format of every entry and request file, and would protect no cluster before its upgrade.
- A head from all members does not suffice: a member can cosign a head before it knows that it is committed. It also costs every new client seven dials.

**Cost.** A request's validity is up to a sixteenth shorter, by at most a minute. About 4 bytes of each entry no longer compress.

**Tests.** `TestClientsWithOneHeadDoNotShareAReceipt` in `client`, and the `outcomes` check of the history checker.
