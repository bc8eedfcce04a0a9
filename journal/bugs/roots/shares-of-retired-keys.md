# Retired host keys and replayed tickets got shares of a replica

Both were found by reading the code, and were not shown on separate processes.

**Keys.** Requests, syncs and connections were already accounted by host name. The queue of long CRL replies had one place for each key that was ever
enrolled, so a host that rotated often could fill it. A retired key now has the account of its owner. Relays have
[a fix of their own](../names/relay-admits-retired-keys.md). Test: `TestRotationsGiveAHostNoFurtherAccount`.

**Tickets.** A peer's handshake ticket was constant, so an eavesdropper could use that member's handshake slots for ever. A ticket now has a random
nonce, and an acceptor remembers each member's last 4,096. A replay counts as a handshake without a ticket. A recorded ticket works once more
after the acceptor has restarted or forgotten it. A time in the ticket was not chosen, since a cold restart must work with wrong clocks.
The format between replicas changes. Test: `TestReplayedTicketGetsNoShareOfItsMember`.
